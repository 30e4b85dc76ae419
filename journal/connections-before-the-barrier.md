# Connections and leases before the barrier

## Problem

`redwater` had a change stall of 158 ms at the p99 on 80 machines, and three local servers never showed it. Reading the change path
found three waits:

- Each participant of a change announced its barrier to every other one. Three servers are always connected by replication. Among 80,
  most pairs are not, so both ends dialed, and computed mutual TLS handshakes on their shards while the gates were closed.
- A new emitter or destination connected to its sink only after the commit: two round trips, or more with TLS.
- A new lane requested its send lease at its first record: one round trip, or two with a remote log.

## Decisions

| Option | Result |
| --- | --- |
| Open sessions during the preparation | Rejected without a run: the handshakes would still be inside the change's window, on two cores. |
| Activate only through the leader | Used for unconnected peers. As the only path, a wide change in the leader would hold other changes' gates. |
| Open sessions at start-up, one each 200 ms | Chosen for up to 128 peers. It costs a heartbeat per peer every 2 s. A session that has carried no message reports no reset, because a resumed server would otherwise probe every peer. |
| Connect to sinks during the preparation | Chosen for HTTP and native sinks. The change does not wait for it. Another type's connection, such as an MQTT session, could give a refused change an effect. |
| Acquire the lease while the cursor opens | Chosen. Before the opening barrier, no generation can have opened the cursor, so the claim is valid. |
| A subscription that waits in the log for its cursor | Not built. It would save one round trip for a new flow from a remote log. |

`FirstRecordTest` checks, with a round trip of 2 ms, that the first record behind the barrier reaches its connection at its commit, with a
lease, and that the connection is two round trips old. A native sink gets its Hello only after the commit, because P6 gives a refused change no effect.

On one machine, the early connection, the early lease and the omitted test entry together gain nothing above the noise. These are alternating runs of one build: `single` at
100,000 readings/s, with 100 changes of six kinds. The third run without them was cut short.

| Median, ms | Without | With |
| --- | --- | --- |
| Submission to active | 16.5, 13.3 | 14.9, 16.3, 14.0 |
| Largest latency in a change's window | 10.5, 10.9 | 10.1, 9.7, 9.8 |

The goal of 12 ms to `active` is missed. These changes save round trips, which are short on one machine. Their gain on real machines, and the cost of the idle sessions, were not measured.

## What failed

Fourteen servers on eight cores of a shared machine had a median latency of 23 ms at 12,000 readings/s, so that run could not separate a change's cost from the noise.
