# repair-5: a guard's revert discards the state of a later change

An independent test of the repairs guarded an edit of a relay's key, added running totals behind the relay, and violated the guard. The next total was
10 instead of 210.

**Cause.** The revert had `AllowStateReset`, which covers every junction, and also the split of upserted totals.

**Fix.** It has one `AllowNodeReset` for each node in the change's diff, which never permits that split. `GuardReverts` also refuses a plan that
discards other state, as a definition with `resetState: true` would allow.

**Test.** `GuardTest.discardsOnlyTheStateOfItsOwnChange` and `neverSplitsUpsertedTotals`.

**Cost.** Such a guard ends as `failed`, and the change stays. `Operation` has a new variant.

**Why no generator reached it.** No random run had a guard.
