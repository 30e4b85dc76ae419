# replay5-10: a guard passed a change that made most records late

An independent test of guards lowered `lateness` to 0s. The windows lost 90% of their records, and the guard passed.

**Cause.** `FlowTally` counted the rows of the route `late` as records of windows, in both of its measures.

**Fix.** A record counts only if it enters a window. A second probe, with the steps up to the window, counts late rows also where a later step drops them.

**Test.** `GuardTest.revertsAChangeThatMakesMostRecordsLate`.

**Cost.** A guard keeps a window's temporary state twice.

**Why no generator reached it.** No random run had a guard. `GuardRun` has no windows yet.
