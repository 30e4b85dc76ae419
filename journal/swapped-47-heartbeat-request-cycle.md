# swapped-47: heartbeat requests multiplied without end between swapped keyed relays

The simulator found it. Seed 47 of `swappedStreams` did not finish in 16 min, in two development builds.

**Cause.** While two keyed relays are swapped, one still reads the other in its old segment, and the other already reads the first in its new segment.
So they pass heartbeat requests to each other until they have the barrier of the swap. Requests that release held rows had no rate limit, and each one
went to all lanes of a relay, so their number grew with each pass through the cycle. Simulated time then advanced by only microseconds for each event.
Every request also published the relay's statuses and woke the lanes at the barrier, which is why thread dumps showed `RelayStream.admitsBarrier`.

**Fix.** The rate limit of [core5-6](core5-6-heartbeat-request-flood.md), which both builds lacked, removes the cause: what a node passes on no longer
depends on how many requests it receives. The cycle itself remains until the swap completes, because either input can be the one that delays held rows.

**Test.** `HeartbeatCycleTest` swaps two keyed relays behind a paused junction while a `sort` holds a record of an older revision. With the limit, 10 s take
65,928 events, and the requests end after the swap. Without it, the test reaches its bound of 500,000 events in about 0.1 s, and fails.
Seed 47 is no regression test: it also passed in a build without the limit, because any change of timing alters its run.

**Cost.** None beyond that of core5-6. While the test's swap is delayed, its three servers exchange about 300 `TimeRequest` messages each second.

**Failed attempt.** A delayed swap alone starts no requests. A `sort` must already be requesting heartbeats.

**Generator gap.** The cycle needs swapped keyed relays, held rows of an older revision and a delayed barrier at once. Only the odd seeds of `swappedStreams` always have both swaps and keyed relays.
Random runs bound simulated time and not events, so a livelock still shows as a run that does not end.
