# The metrics history

**Problem.** The console kept 60 polls in the tab, so a drop of 13 minutes ago was invisible.

| Option | Outcome |
| --- | --- |
| The leader polls the status | Rejected: a status is one shard task over all tasks and logs, and the history would end with the leader. |
| Each data server keeps its own history | Rejected: it is lost with the server whose failure the operator investigates. |
| One ring file for each node | Rejected by calculation: 14,000 nodes dirty 56 MB of pages every 10 s, on the disk of consensus. |
| Shards send samples to all control servers, which write one sorted file for each step | Chosen: 36 bytes for each active node and step, no sync, and a binary search for each step of a read. |

Only the last was built. A sample is taken in steps of 0.1 ms, 1 ms apart; one log's cursors are the smallest unit. The steps
have not been timed with thousands of pipelines.

A log knows its consumers only by node key, which changes with the partition count. Keying the series by it would have cut a
chart at the very change that it should show, so the store maps node keys to hashes of node ids.
