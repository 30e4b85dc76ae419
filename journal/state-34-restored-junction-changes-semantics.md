# state-34: a rollback past the deletion of a junction from 0.2.0 made `in` fail on null

An independent test of upgrades found it. The planner took the restored junction for a new one, and gave it the current expression version.

The history now keeps the version of each replaced definition, and a junction that gets such a definition again takes that version (`Restoration`).
A stored change without the field counts as version 0. Cost: each plan scans the retained history once.

Test: `RestoredJunctionTest`.
