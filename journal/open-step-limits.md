# Open bugs of stateful steps

The tests are expected failures in `StepKnownBugsTest`. The designs below come from reading the code, and none was built. Smaller [attempts](#failed-attempts) were.

| Bug | Test | What a fix needs |
| --- | --- | --- |
| resample-1: after a gap of 1,000 intervals, every read of 20 KB is a dead letter. Each interval copies the read, and a failed read changes no state, so the next one has the same gap | `continuesAResampleAfterALongGap` | Outputs of one read in several entries, as `ReleasedRecords` has for a `sort`. Storing the read without its intervals would lose them silently |
| [J17](J17-clock-step-splits-windows.md): a forward step expires `within` and `expireAfter` | `dropsADuplicateAcrossAForwardClockStep` | Only a junction with a window or sort stores the steps. Reads, eviction, horizons, the buckets of `PassHistory` and a replay's `ExpiryCheck` would all have to skip them. A step while every replica is down leaves no fact, because no monotonic clock spans it |
| [values5-2](values5-2-garbled-read-breaks-a-sum.md): an overflow in a later junction drops a version's `change` | `keepsASumOfChangesRightIfAVersionOverflowsInALaterJunction` | State for each interval in the failing junction, which can be stateless. Refusing all integer arithmetic on corrected fields would refuse valid graphs |
| [J6](J6-large-key-loses-corrections.md): beyond 262,144 runs, a key's oldest windows are final | None. Those records exceed a simulated log's budget, and a test of the junction alone did not end within 200 s on a busy machine | A paged directory of runs, because each batch rewrites the key's entry |

## Failed attempts

Each was built and run in the simulator, and then discarded.

| Bug | Attempt | Result |
| --- | --- | --- |
| J17 | `deduplicate` stores its partition's steps, and extends `within` by them | Its test passed. With 20 s and 70 batches of other keys after the step, the duplicate passed again. Eviction still counted the step, and so does a replay's warm-up |
| [J18](J18-new-ingestor-behind-passes-duplicate.md) | Behind a keyed relay, any later pass makes a row a duplicate | Its test passed, but a valid record that a pause had delayed by 60 s was dropped under `within: 20s`. The junction sees the same two ingest times in both cases |
| [J15](J15-delayed-part-of-an-upload.md) | A new key waits 15 s instead of 3 s for other partitions | Its test passed, and two of `WindowSourcesTest` failed, because their windows had not left. It only moves the limit: a native request does not name its siblings, so a delayed part equals an independent late request |
| values5-2 | Integer `+`, `-` and `*` on a corrected field count as causes of failure | The plan was refused, but so was the valid `state.t + change` in `CorrectionCheckTest` |
| resample-1 | A record's limits are 256 MiB instead of 16 and 20 MiB | A gap of 1,000 intervals passed. One of 5,000 exceeded the 60 MiB of an entry and suspended the flow, which is worse than a dead letter |
