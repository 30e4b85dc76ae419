# order-18: `reprocess` reordered a key at a shared sink

An independent test of the later fixes found it. The check looked only at segments that change their destination, but new logic can add outputs that a sibling has passed.

A reprocess beside an emitter with part of a key now needs `--allow-reorder`.

Test: `RedirectOrderTest.refusesAReprocessBesideAnEmitterWithOtherRecordsOfTheSameKeys`.

**Cost.** More reprocesses need `--allow-reorder`.
