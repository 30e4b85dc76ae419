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
