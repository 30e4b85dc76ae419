# operator-89: with one paused server, a host rename of 40 emitters took 29 s

An independent test of the control plane found it in the [second fix of K9](K9-another-address.md), before its release. P7 allows 5 s.

**Cause.** `AliasCheck` took one `ClusterSample` for each aliased emitter, serially. Each waited 1 s for the paused server.

**Fix.** It takes one sample for all aliased emitters and their upstream log owners, and none without an alias.

**Test.** `AliasCheckTest.samplesEachServerOnceForAllAliasedEmitters`.

**Cost.** None. Such a change still waits up to 1 s for a server that does not answer.
