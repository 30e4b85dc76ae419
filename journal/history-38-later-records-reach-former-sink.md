# history-38: a late flush sent records of a later revision to the former sink

An independent test of recorded histories found it. One input lagged behind its own edit, while the other passed a later change downstream. The first one's flush
then emitted the windows of both under the earlier revision.

The barrier of a change downstream now addresses a junction that has a closed segment, and the partition waits there until the other ingestors have passed their earlier
barriers (`BarrierAlignment.admitsRecords`). It needs feature level 2.

Cost: those records stay in their log during the lag. Their windows waited for it before too; now their `late` outputs do as well.

Test: `BarrierAlignmentTest.deliversALaterRecordToTheNewSinkDespiteAnEditedInput`.
