# operator-15: after a rename, a replay gave known outputs new ids

An independent test renamed the second emitter of a sink and replayed it. All 100 outputs had a new id, so the sink could not
detect the duplicates. An id's suffix holds node ids, and the replay took them from the current graph. The suffixes of a diamond's
inputs had the same fault.

The replay now reads the renames of those nodes from the history, and gives each record the names of its own revision. Storing
the first name in the graph would have needed a new feature level, and would not cover the renames that are already committed.

Cost: each step of a replay with suffixes searches the history.

Test: `RepairTest.replaysWithTheIdSuffixesFromBeforeARename`.
