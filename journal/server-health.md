# One model of health and capacity

## The problem

Placement compared costs. A slow server achieves little, so it looked cheap and attracted work. Three separate rules covered parts of this, and independent tests broke each:

| Fault | Former rule | Result |
| --- | --- | --- |
| 15% of a core | Cost × 1.5 after 60 s of overload | Delays of 35 and 48 s |
| 15% packet loss | Quarantine by the links that are broken now, the suspect before the reporter | 25 to 36 s; a healthy server was blamed in 3 of 5 runs |
| Syncs of 2 s | Each log resigns by itself | Primaries returned every 8 s |

## What to measure

| Option | Outcome |
| --- | --- |
| Commit latency and sync time of real traffic | Not built. A busy server looks slow, and one that has lost its primaries looks healthy, which is the cycle of 8 s. |
| The same probes on every server | Chosen. They cost two syncs and 12 pings a second. A write of the logs still counts once it has taken 2 s, because a full disk accepts the probe. |
| The machine's CPU use | Removed. It ignores affinity and stops. |
| The process's CPU time over the shard's demand | Failed on several cores: a server that ran 15% of the time measured 34%, against a limit of 35%. |
| The shard's CPU time over its demand, with credit for the process's own use of all its cores and for collections | Chosen. The same fault measures 19%. |
| Late pings as packet loss | Not built. The next ping triggers a fast retransmission, so the threshold would be within a busy machine's scheduling delay. |
| Both ends' TCP retransmission counters, read at each ping | Chosen. A server's value is that of its best link, so a healthy peer of a lossy server reports 0. |

A quota does not show on an idle server, so a measured shortage stays until a spin of 0.3 s disproves it.

The leader compares a server's current value with its peers' recent worst, and an idle peer contributes its share although that is too noisy to blame it by. Both make
a uniformly loaded machine fail towards no move. The price is that a server with 15% is not blamed while its peers get under 38%.

## Wrong guesses

- Counting the process's CPU as load made every starting server overloaded by its compiler. One server then got 37 of 40 new primaries.
- The first loss detector missed 5 s in about one simulated run of 15, and blamed a server when all links lost 2%. A session's reset discarded the counters, and peers that had seen no loss of their own still pinged five times more slowly. A reset now counts as two losses, and any retransmission speeds up both ends.
- The first link that loss breaks precedes any measurement. In 3 of about 100 simulated runs its healthy end was blamed. A link whose ends tie now waits 1 s instead of 0.35 s, which a clean cut between two servers pays for.
- Moving the primaries was not enough. The Java client kept its former primary as its gateway, and latency 5 s after the start of packet loss was still 0.6 s, and 8 s with 2,000 producers. Layouts now omit a slow replica, which gave 86 ms in the smaller run.

## Capacity

A server shows its capacity only when it is saturated, as the cost that it achieves. Utilization is no substitute, because batching keeps it nearly flat: 0.63 cores at 1.1M readings/s and 0.64 at 1.5M on one of four servers.

After a fault, an overloaded successor hands its own small pipelines to their followers, and the returning server gets its primaries after 2 s instead of 12. A first version left the relief in place: one server kept 55 of 124 primaries,
and undoing that cost a further 0.7 s of latency. Those moves are now reverted with the return.

`FailoverPlanner` replaces followers instead of reserving capacity, since that moves no primary. It has run only in the simulator.

## Temporary replicas

A rebuild used to wait for the lost zone, so that no log kept two replicas in one zone for good. `ZoneDiversity` already restores that, so the exception was deleted and no new state is needed.
The cost is that two replicas in one zone can commit alone during the outage. Trusting restarted replicas instead would lose records after a restored disk.

## Faults in the benchmark

A slow disk needs a preloaded library, a device mapper or a hook. The hook in `SyncDelay` needs no compiler and no root, and is enabled only for local clusters. Packet loss uses nftables, because a proxy causes no retransmissions.
