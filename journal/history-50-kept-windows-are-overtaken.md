# history-50: with `keepWindows`, a rerouted key overtook its own held records

An independent test of recorded histories found it. A router sent some keys through a `sort` and the others around it. After a change with `keepWindows` had taken a key off that route,
the sink received `4 5 6 1 2 3`.

Kept windows were split only if their whole flow ended, but an edited filter or route also ends it for some keys.

The plan now splits them if the selection of their records changes (`RecordSelections`, which has moved to `graph`) and the ingestor has another path to one of their stateful junctions or destinations (`WindowBypasses`).

Cost: such a change gives partial windows despite `keepWindows`, also if it only adds keys, because conditions are compared by their text. The plan shows `split`.

The simulator's model (`Revisions.getWindowEffect`) refused every split under `keepWindows`. It now requires one if it finds the other path, and its own evaluation shows that other records enter the window (`InputSelection`).
For an edit upstream that selects the same records, it allows one only if there is a condition upstream and the plan announces the split.

Tests: `StateChangeTest.keepsTheOrderOfAKeyThatIsRoutedAroundKeptWindows` and `WindowEffectsTest.splitsKeptWindowsOnlyIfTheirKeysCanMoveToAnotherPath`.
