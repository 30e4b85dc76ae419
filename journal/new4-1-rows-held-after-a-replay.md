# new4-1: a replay delivered although rows of its range were still held

A review of the known issues found that such a replay delivered the rest and had `exact: false`, and the held rows left later with wrong values.

Cause: Held rows were only reported.

Fix: The first pass refuses the replay ([new4-8](new4-8-idle-key-before-a-window.md)). So is an installation before a `sort` or a kept `window`, whose rows it does not release.

Test: `RebuiltStateTest.isRefusedUntilASortHasReleasedTheRange`, `isRefusedWhileALaterWindowHoldsAKeptWindow`.

Cost: The rest of the range waits too, unless the replay has `--allow-partial`.

Generator: As for new4-8.
