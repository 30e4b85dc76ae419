# replay10-4: a bad route or a bad filter behind explode left a second row

An independent test of the replay fixes found `ID/1` beside the replayed `ID/0`, with `exact: true`.

Cause: `SurplusOutputs` compared only the number of a record's outputs.

Fix: It also compares their id suffixes, if the former path had the same nodes and inputs. For a rewired path it still compares numbers, because the planned former nodes lack the keys of their stored suffixes.

Test: `ReplayOutputsTest.countsAnOutputWithAnotherIdSuffix`.

Cost: One lookup of suffixes for each former version, and a multiset entry for each output.

Generator: The simulator does not check `surplusOutputs`.
