# K16: a large cluster was slow after an election, and declared healthy servers down

Benchmarks with 1,000 servers [found it](control-plane-scale.md). These causes come from reading the code and from the simulator. No fix has run
on many machines, so their shares of the measured delays are unknown.

| Cause | Fix | Test |
| --- | --- | --- |
| A server that waited for its first update could not answer a probe, and its repeated hellos did not count | It answers with a hello, which clears the deadline | `JoiningServerTest`, for the leader's part |
| When most of many stalled servers had recovered, the rest no longer counted as many, and failed over at once | The longer delay applies for 2 s more | `ScaleTest.movesNothingFromTheLastServersToRecoverFromAStall` |
| Each connecting server made a new leader check all unsettled assignments again | Above 40 servers, only the periodic check does | None |
| A change waited behind the whole slices of all other servers | Above 40 servers, its servers and the control servers go first | None |

The deletion of 1,000 ingestors had collapsed because every server got every barrier and contacted every other one, which was fixed earlier. On six
real processes, deleting 1,000 pipelines in one change took 1.2 and 1.6 s, with no election, and delayed other changes by under 1 s.

## Sending only what has changed

| Option | Outcome |
| --- | --- |
| One digest for a slice | Not built. A pending change or one moved log would resend everything. |
| A digest for each item in the hello | Not built. Hellos go to every control server and are repeated, and a slice can have 100,000 items. |
| 64 buckets, whose digests the agent computes | Not built. It would encode every item again, on the thread that sends heartbeats. |
| 64 buckets, whose digests the leader sends with each update | Chosen. It already encodes each item for the size of a part. |

A new leader still renders and encodes every slice, and renders a differing bucket twice. Each sent item costs it about 40 more bytes. An update names the digests that it assumes,
so an agent that another leader has updated since its hello starts a new session. The gain on many machines has not been measured.

Test: `LargeSliceTest.sendsNoUnchangedItemAfterALeaderChange`.
