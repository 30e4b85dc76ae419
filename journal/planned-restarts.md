# Planned restarts while another server is down

## Control servers

A restarted member of three waited for both others, because its disk may be a backup. With one of them down, a clean
restart of the second refused changes although two were running.

| Option | Verdict |
| --- | --- |
| A random value on the disk and in each running peer's memory | Unsafe as it stands. The member redeems it at one peer and commits entries. A backup from its downtime then redeems it at the other peer, which was cut off, and the two form a majority without those entries. |
| Accept it from one peer if the other's host refuses connections | Not built. A firewall can refuse for a running process, and safety would depend on that. |
| The peers keep the member's final term, log position and fences, and one of them is the only witness | Chosen. |

A term and an index identify a Raft log's content, so no random value and no file are needed. A disk that is behind the
final position waits for a full survey, as before. The cost of one witness: if the witness itself fails during the restart,
the member waits for it.

`AdmissionSimulationTest` runs the real rule over a minimal Raft. It passed 30,000 seeds each with three and five members.
Without the single witness it fails at seed 255, and without the single use at seed 957. Its first version had no
pre-vote, and reported a livelock that Ratis's pre-vote prevents.

## Data servers

The same scenario stopped a log for good. The hand-over ended when the move was committed, and the old primary exited
before the new one had sealed it. It came back untrusted, so the seal needed the third replica. The hand-over now waits
for the seals. The new primary then stays trusted, and the returning replica copies what it lacks from it, whatever its
disk holds. So log replicas need no proof of their own. A change of the replica set also starts only when it can be sealed.

## Readiness

`/readyz` stayed 200 after the first slice. Two simpler rules were rejected. Requiring a leader would take every server out
of a load balancer while pipelines still flow. Requiring an answer from a data server would block an orchestrator that
starts one server after another. The probe asks a few data servers, and if none answers, asks the leader whether they are down.

## A rolling upgrade under load

**Method.** `bench eighth` with six changes a second on 13 two-core machines. Each machine follows a fixed schedule: SIGTERM,
start the other build at once, and wait for `up`. All 13 are upgraded, 7 downgraded, all lose power, the 7 are upgraded again and
the upgrade is finalized. For the power loss all processes are frozen within 0.7 s, and then each machine drops its unsynced writes.
The stall is the largest latency of any flow until the next restart, minus the p90 of the quiet seconds' maxima.

| Run | Baseline, ms | Data servers, ms | Control servers, ms |
| --- | --- | --- | --- |
| 1: `4ec9653` with `41a67ef`, every 10 s | 64 | 143, 83, 20, 113, 341, 118, 123, 92, 120, 91, 153, 110, 57, 70, 104, 199, 219, 116, 141, 91 | 126, 51, 2,717, 1,112, 405, 128, 597 |
| 2: the same build, three data servers 35 s apart, with a profiler | 68 | 49, 74, 59 | |
| 3: with the restart time replicated, 35 s apart, ending after the downgrades | 89 | 76, 115, 33, 180, 72, 60, 32, 60, 89, 56, 46, 99, 247, 31, 331 | 28, 51, 73, 111, 108 |
| 4: the same build, every 10 s | 233 | 43, 124, 211, 937, 2,077, 253, 752, 24, 583, 86, 68, 348, 3, 502, 221, 0, 139 | 592, 131, 16, 53, 184, 257 |

No run violated a safety promise. In run 1 the machines were off for 7 to 18 s, and the oldest record was 69 s late. In run 4
they were off for 7 s, and it was 127 s late; the four restarts during that backlog are left out. Run 4 was slow before its first restart, with the
build of run 3, so it does not show what the change gains at the pace of run 1.

**The worst stalls were at the leader's restart,** which moves no records. Only the leader's memory knew which servers had just
restarted. Its successor saw stable servers, and returned every waiting primary to them within seconds.

| Option | Verdict |
| --- | --- |
| Each server reports its uptime | Not built. It cannot tell a restart from a cluster's first start, so a new cluster's moves would wait too. |
| A new leader holds back every pending return | Not built. It delays an operator's move, and each election starts the wait again. |
| The server's record has the time of its restart | Chosen. A skewed clock shortens the wait or starts it again, and nothing else depends on it. |

**The guess that one cold path stalls a returning primary was wrong.** In the profile of one server's returns, class loading and linking
took at most 72 ms of the shard in any 3 s, spread over many call sites, and the interpreter at most 228 ms. There was nothing
specific to add to the warm-up. The optimizing compiler still used a third of a core 35 s after the start.

**What remains,** from the delays of run 3:

- The two largest stalls, and two smaller ones, are of records sent 1.3 s after SIGTERM, when the server closes its connections. Producers that
  still used it, or commits that now depend on a slow follower, would both explain that. Neither is confirmed.
- A returning primary can have a shard that is descheduled or computes for about 100 ms, on the slowest machines.
- While a server is down, its successors are close to saturation, and a commit waits for the only remaining follower.
- One starting server was declared silent. It had no primary yet.
- The background reached 250 and 826 ms with no restart. At the second, one server was descheduled and its syncs took 400 ms.
