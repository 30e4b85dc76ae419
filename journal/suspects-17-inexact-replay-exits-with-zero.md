# suspects-17: an inexact replay exited with 0

An independent test replayed while a kept window was open. The command exited with 0, and the sink later got 2,001 instead of 3.

Cause: The replay ended as `done`, and the command read only its failures.

Fix: Without `--allow-partial` such a replay fails before any effect ([new4-8](new4-8-idle-key-before-a-window.md)), so the command exits with 1.

Test: `RebuiltStateTest.isRefusedUntilASortHasReleasedTheRange`.

Cost: None.

Generator: The simulator does not run the command.
