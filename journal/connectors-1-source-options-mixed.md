# connectors-1: an edit of `source.options` mixed two revisions in one record

**Found.** An independent test of the connectors changed a column mapping and a junction's factor together, and got 2 and
2,000,000 where both revisions give 2,000.

**Cause.** Partition 0 decodes a source's messages and forwards shares to the other partitions. Only a change of the schema
kept those shares from crossing a barrier.

**Fix.** A barrier carries every property of the source except those of the connection (`SourceLogic`). If they differ from
the previous barrier's, the partitions drain their shares first, and a draining partition holds a share of a later revision.
An MQTT `identity` and topics that fill fields now have the scope of a schema. An edit of only the address, group or plain
topics still has no scope, since it alters no message's outputs and would otherwise split open windows; the next barrier
drains for it.

**Cost.** The drain needs feature level 2. A barrier after an edit of a source waits for one round of shares, and so does a
source's first barrier after the upgrade. An edit of `identity` or of such topics splits open windows.

**Test.** `SourceChangeTest.readsAndFiltersEachMessageUnderOneRevision` and `ConnectorScopeTest`.
