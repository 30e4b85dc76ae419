# Limits on partitions

The limits on nodes and flows did not count partitions, although each partition multiplies the logs, tasks and cursors. One
valid change with 60 ingestors of 1,024 partitions, or with one such ingestor and 500 emitters, occupied the leader's
supervisor thread for longer than the election timeout. The change then went to the next leader, the term rose from 1 to
68, and no other change was answered.

`SlicePublisher` bounded a loop task by its number of sources, but one flow of 1,024 partitions has thousands of needs. It
now counts the needs too, and invalidates a node's flows once per update instead of once per instance. That alone cannot be
enough: placing, encoding and applying a change's assignments are single tasks, and data servers open their logs at once.

| Limit | Outcome |
| --- | --- |
| New logs and cursors per change | Not built. A series of changes passes it, it must be high enough for 5,000 ordinary pipelines, and it refuses the revert of a large deletion. |
| Partitions beyond each ingestor's first, in the whole graph | Chosen. Ordinary pipelines count nothing, and a revert returns to a count that was allowed, unless other partitions were added meanwhile. |

The values, 4,096 partitions and 32,768 cursors, were tried once each on three data servers of one shared, busy machine,
with 4,018 partitions and with 31 emitters below 1,024 partitions. Both changes and their deletions became active. Other
pipelines paused for longer than P12 allows while the logs and tasks were created, so that work still needs to be divided.
