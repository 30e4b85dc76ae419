# repair-3: a guard reverts a change for the effects of a later one

An independent test of the repairs added a consumer with a rejecting sink during the watch of a correct edit, and the edit was reverted. A later
filter or failing expression had the same effect.

**Cause.** The guard judged every node of the current flows, and all rejections since its revision.

**Fix.** `GuardScope` holds the nodes in the change's scope, and the next revision that has each in scope. Other nodes are ignored. Rejections after
that revision, and a loss that appears only behind a junction with a later edit, are an ambiguous `Finding`, which ends the guard as `failed`.

**Test.** `GuardTest.ignoresTheNodesOfALaterChange` and `revertsOnlyForWhatALaterEditCannotHaveCaused`.

**Cost.** A bad change can stay, with a failed guard, if a later change has edited the same path.

**Why no generator reached it.** No random run had a guard.
