# replay5-2: a record that a sort held at the bad change was repriced

An independent test of the fixes of replays saw a held record from before the range go from 10,000 to 20,000 at the sink, with `exact: true`.

Cause: The replay selected the steps by the entry that releases a row. The live graph uses the row's revision.

Fix: By [the rule of the warm-up](replay-warm-up-rule.md), a sorted record passes the version of its own entry, up to the emitter. The first attempt only refused such a replay, also after harmless edits.

Test: `ReplayHistoryTest.keepsThePriceOfARecordThatASortHeldAtTheStart`.

Cost: With former versions, released rows are evaluated apart from the batch that released them.

Generator: `ReplayGraph` edited only upstream of all state. `EditedTotal` now edits prices behind a `sort`.
