# replay10-4: a bad route or a bad filter behind explode left a second row

An independent test of the replay fixes found `ID/1` beside the replayed `ID/0`, with `exact: true`.

Cause: `SurplusOutputs` compared only the number of a record's outputs.

Fix: It also compares their id suffixes. A first version did so only for a path with the same nodes and inputs, but a node that has left the path finds its stored suffixes by its name.
A junction with keyed state that only the bad change had runs on empty temporary state. If the former path cannot be evaluated, the replay says so and is not exact.

Tests: `ReplayOutputsTest.countsAnOutputWithAnotherIdSuffix`, `countsAnOutputOfAnInputThatOnlyTheBadChangeHad`, `countsTheOutputsOfAJunctionThatOnlyTheBadChangeHad` and `isInexactIfOnlyTheBadChangeHadAWindow`.

Cost: One lookup of suffixes for each former version, and a multiset entry for each output. A replay of a range whose `state` step has since been removed ends with `exact: false`, whatever the sink has.

Generator: `ReplayRun` requires a count of 0, and has no bad change that adds outputs.
