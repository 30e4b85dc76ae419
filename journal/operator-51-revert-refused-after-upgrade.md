# operator-51: undoing a change of 0.2.0 that added state needed `resetState`

An independent test of the operator's tools found this regression from the fix of K29. The exemption for a revert relied on a hash that 0.2.0 did not store.
Without that hash, a definition that the node has had earlier in the retained history now counts as undoing the addition.

Test: `StateRemovalTest.allowsTheRestorationOfANodeThatHasNoPriorLogicHash`.

**Cost.** None is known, and none was measured.
