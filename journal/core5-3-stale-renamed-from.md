# core5-3: an unrelated junction inherits state through a `renamedFrom` that stayed in the file

An independent test of the core renamed `totals`, and later deleted it while adding another `totals` behind a new ingestor. Its first 1 kWh gave a
total of 51.

**Cause.** `Renames` took every such change for the undoing of the rename, so that applying the earlier file keeps the state.

**Fix.** It does so only if the two definitions are equal and have the same inputs. The drafts of `revert` and `rollback` state their renames, and are
not affected.

**Test.** `RenameTest.givesNoStateToAnotherNodeWithTheFormerName`.

**Cost.** An earlier file that undoes both a rename and an edit needs `renamedFrom` to keep the state. Without it, the plan lists the discard.

**Why no generator reached it.** The random runs never give a former name to another node.
