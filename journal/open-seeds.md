# Failing seeds that are not explained (seeds-1)

Seeds shift between commits, so each reproduces only at its own. None was traced through the engine, and no checker was changed for them.

| Commit, run, seed | Check | Reading of the history |
| --- | --- | --- |
| `0118ca51`, `streams`, 5272112 | A sorted record follows a newer one | Probably the documented wait of 1 s, at a change of another ingestor. The checker expects it only where the records' own revisions differ. |
| `0118ca51`, `shards`, 5240036 | Two emitters of one sink deliver one id with different content | One was reprocessed after an edit that routes exploded copies differently. The manual lets a reprocess set that promise aside, and the checker does so only within one emitter. |
| `7b2dcad1`, `shards`, 5100084 | A sorted record of revision 10 reaches the new sink after a reprocess from revision 11 | The reprocess may select held records by the revision of their arrival. If so, the product is wrong. |
| `0118ca51`, `sharedKeys`, 5190178 | A complete window behind another takes its id from the higher of two partitions | Unknown. Its values are right. A replay would compute the other id. |
