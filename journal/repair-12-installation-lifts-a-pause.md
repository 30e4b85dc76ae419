# repair-12: an installation lifted an operator's pause

An independent test of the repair commands paused a junction in the phase `installing`. It ran again after the replay.

Cause: The installer paused and resumed with the operator's command, so both shared one flag.

Fix: The leader holds the junctions exactly while the replay's part is in that phase (`ReplayEditor`), and stores which of them an operator has paused. A revoked runner can therefore neither pause nor resume them.

Test: `InstallationLockTest.endsOnlyItsOwnHold`.

Cost: The audit log no longer has the installation's pause and resumption.

Generator: `ReplayRun` has no pauses by an operator. That gap remains.
