# state-2: `sort` before `state` turned valid readings into dead letters

An independent test of the junction steps found it, with the manual's example and 1,500 meters: about 85% of the readings
"exceeded a size limit".

The sweep of [state-1](state-1-sweep-exceeds-entry.md) wrote more than 8 MiB, and `Stage` charged the whole delta of the call to
each record in the steps after `sort`.

The sweep is now bounded. A stage counts only what it has written itself, and no evictions. No node version selects this,
because a stateful junction's outputs and failures are committed together and never recomputed.

Test: `DeltaSizeTest.failsNoSortedRecordForTheStateOfOtherKeys`.

**Cost.** None is known, and none was measured.
