# storage-3: after `declare-lost`, new records were acknowledged and skipped

Found by an independent test of storage and membership.

**Symptom.** A log continued from a lagging replica. As many new entries as it had lost never reached a sink, with no error.

**Cause.** Positions, verdict numbers and dead-letter numbers were log offsets, so the shorter log issued them again.
Running tasks also kept their old marks, and nothing replaced a lost barrier.

**Fix.** The declaration names the server's logs that do not serve. For each, `LossEditor` stores a `LogRecovery`, and
starts new generations of the log and its consumers. [Storage](../docs/storage.md#declared-losses) describes its use.

**Cost.** Consumers of such a log repeat records since its remaining cursors. The recovery stays in the control state
until the node is deleted. A node can take about 2,000 such losses. A restored barrier splits windows that the original kept.

**Remaining.**

- The fix needs feature level 2, because a server of 0.2.0 would ignore it.
- The offsets by which operators page through a shortened dead-letter log are used again.

**Test.** `DeclaredLossTest`.
