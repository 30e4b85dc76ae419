# steps7-4: an unedited sum of `change` refused harmless edits upstream

An independent test of the fix of values5-2 found it before any release. With a stored graph that the new rule refuses, a rename or a new step upstream got a 400 for the unedited window.
`wh / version` and `split` were refused although they cannot fail.

**Cause.** A stored node's problems were recognized by their text, which names the source and the failing step.

**Fix.** Those of a step are recognized by their node and property. `version` and `split` are no causes of a failure.

**Tests.** `CorrectionCheckTest.acceptsAnEditUpstreamOfAStoredSumThatHasTheProblem` and `refusesAStepThatFailsOnSomeVersionsInALaterJunction`. No generator starts from a graph of an earlier release.

**Cost.** While a stored sum has the problem, a second cause upstream is not reported.
