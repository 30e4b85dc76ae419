# repair-9: a guard passes a change that drops most of a window's records

An independent test of the repairs combined a bad filter before a window with an edit of `partitions`, another name, or a step that drops
`recordCount`. All three guards passed.

**Cause.** Windows were paired by node key and counted by `recordCount`. One without either was skipped.

**Fix.** `NodePairs` also pairs windows by the emitters that they reach. Without `recordCount`, `FlowTally` counts the records that reach the step. A
window without a single successor, whose emitters remain, ends the guard as `failed`.

**Test.** `GuardTest.comparesTheWindowsOfAReplacedJunction` and `failsIfNoJunctionContinuesAWindow`.

**Cost.** A sample evaluates the steps before a window twice. A guarded removal of a window ends as `failed`.

**Why no generator reached it.** No random run had a guard.
