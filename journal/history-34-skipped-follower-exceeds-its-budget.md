# history-34: a restart copied a whole backlog past a follower's disk budget

Found by an independent test of recorded histories.

**Symptom.** A server with a budget of 300 MiB used 579 MiB, and its other pipelines got 429. `admin move` to that server did the same.

**Cause.** A follower without space is skipped until commits depend on it. It then got everything that it lacked. While it was skipped, it still counted as caught up.

**Fix.** Near its limit, such a follower defers the committed entries, which a quorum without it holds, and stores only later ones. So the log still commits cursors
and barriers, and can release. The repair of missing entries fetches them when there is space. A skipped or deferring follower is not caught up, so no move chooses it.

**Cost.** While the third replica is down, the backlog has one reachable copy. A follower that restarts stays `recovering` until it has the entries or they are released.
Safety precedes the budget where the copy is needed: if the follower becomes the primary, during a joint generation, if a peer asks it for such an entry, and after a declared loss.
The random test lost entries in a first version, which counted such a follower for the next replica set.
If both other replicas are lost, its log ends before the first deferred entry.

**Tests.** Three tests of a skipped follower in `DegradedDiskTest`, and the seeds of `RandomFaultTest` that have a small budget.
