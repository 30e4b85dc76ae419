# repair-18: a repeated `resume` restarted a cancelled replay

An independent test of the repair commands repeated a `resume` request with its `id` after a cancellation. The replay ran again.

Cause: The `id` deduplicated only the audit record.

Fix: One command switches the replay and writes the audit record, under that id.

Test: `InstallationLockTest.appliesARepeatedResumptionOnceAndRevokesTheFormerRunner`.

Cost: None.

Generator: `ReplayRun` repeats no request after a later one.
