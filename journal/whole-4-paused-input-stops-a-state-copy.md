# whole-4: beside a paused input, another instance count stopped a junction's other inputs

An independent test of repartitioning paused one input of a stateful junction, and connected an ingestor with another partition count. The healthy input delivered nothing until the resume.

**Cause.** The junction's new logs copy their state from the old ones, which answered only after their last record.

**Fix.** The rule of [state-36](state-36-paused-input-stops-others.md) applies to the copy too. A lookup names the keys of its records, and an old log answers it as soon as its remaining
backlog is known to lack them. Until the old logs have finished, the new one looks up every table and no keys ahead, because the backlog can create a table or have those keys.

**Test.** `PausedInputTest.continuesOtherKeysThroughAnotherInstanceCount` and `looksUpATableThatOnlyTheBacklogCreates`.

**Cost.** During the pause, each batch with a new key costs a round trip. A second change of the count during the same pause waits for the resume.

**Why no generator reached it.** The simulated runs check results, and no delay inside the scope of a change.
