# J27: a guard passed a change whose effect only the live state showed

**Found by** a review of the documented limits.

**Symptom.** A filter on a long-lived count dropped every live record, and an edit upstream of state made records fail as a key's first record does. Both guards passed.

**Cause.** The guard judged by temporary state, and took only the steps from a `state` to the failing step as relevant.

**Fix.** One rule replaces that range: `StateDependencies` finds the steps that decide a result, and whether state reaches it. A failure of both versions is ambiguous only if it depends on state and those steps differ. If they differ for a filter, `LiveDropCheck` compares the live junction's share of outputs with that of the samples. The facts for a revert are missing, because the former logic never ran on the live state, so the guard ends as `failed`.

**Test.** `GuardTest.reportsADropThatOnlyLongLivedStateCauses` and `reportsAnEditUpstreamOfStateThatFailsLikeAFirstRecord`, the former expected failures.

**Cost.** A junction's status lists up to eight revision starts.

Routes, and filters in a junction with a `window` or `sort`, needed [a later fix](J27-drops-on-temporary-state.md).
