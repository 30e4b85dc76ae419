# Open bugs of stateful steps

The tests are expected failures in `StepKnownBugsTest`. The designs below come from reading the code, and none was built.

| Bug | Test | What a fix needs |
| --- | --- | --- |
| resample-1: after a gap of 1,000 intervals, every read of 20 KB is a dead letter. Each interval copies the read, and a failed read changes no state, so the next one has the same gap | `continuesAResampleAfterALongGap` | Outputs of one read in several entries, as `ReleasedRecords` has for a `sort`. Storing the read without its intervals would lose them silently |
| [J17](J17-clock-step-splits-windows.md): a forward step expires `within` and `expireAfter` | `dropsADuplicateAcrossAForwardClockStep` | Only a junction with a window or sort stores the steps. Reads, eviction, horizons, the buckets of `PassHistory` and a replay's `ExpiryCheck` would all have to skip them. A step while every replica is down leaves no fact, because no monotonic clock spans it |
| [values5-2](values5-2-garbled-read-breaks-a-sum.md): an overflow in a later junction drops a version's `change` | `keepsASumOfChangesRightIfAVersionOverflowsInALaterJunction` | State for each interval in the failing junction, which can be stateless. Refusing all integer arithmetic on corrected fields would refuse valid graphs |
| [J6](J6-large-key-loses-corrections.md): beyond 262,144 runs, a key's oldest windows are final | None. Those records exceed a simulated log's budget, and a test of the junction alone did not end within 200 s on a busy machine | A paged directory of runs, because each batch rewrites the key's entry |
