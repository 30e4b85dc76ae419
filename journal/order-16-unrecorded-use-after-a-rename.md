# order-16: order-4 remained if the ingestor had been renamed

An independent test of the fixes for order and renames found it. The search of the history matched the ingestor's name. It now matches its pipeline, through renames.

Test: `RedirectOrderTest.remembersAnEmitterThatLeftBeforeTheUpgradeWasFinalized`.

**Cost.** More redirects need `--allow-reorder`.
