# J15: a window was complete without a delayed part of the same upload

A review suspected the fixed wait of 3 s. The simulator showed it in 5 of 20 seeds: the second partition of a feeder's first upload was cut off for 10 s.
Both windows left with `partial: false` and one of two readings, and the others were late rows.

**Cause.** The first partition stores the request and forwards the other partitions' shares. After the fault, the second partition's heartbeat overtook the share, so the 3 s had passed in ingest time.

**Fix.** While a share is older than 2 s, and for 1 s after its delivery, the first partition's entries have unknown `HeldTimes`. Windows behind a keyed relay wait for those, as for a `sort` upstream.

**Test.** `DividedUploadTest`. No generator sends a request with shares to a keyed relay.

**Cost.** Entries have a fifth version. All windows behind the relay wait during such a delay, and are partial if it lasts for their `idleTimeout`.
A native client sends each partition its own request, so the server cannot know that two belong together. A part that it sends more than 3 s after a new key's first is late data.

**Open.** `completesTheWindowsWithAPartThatItsClientSendsSeparately` is an expected failure. Two designs were examined, and neither was built. A partition could report unknown `HeldTimes` for 3 s after each failover, so that
retries arrive first. That delays all windows at every move, and misses a cut between the client and a healthy partition, which no server sees. A complete fix needs each request to name the partitions of its siblings, which extends the native protocol.
