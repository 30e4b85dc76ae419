# suspects-15: two installations at once left a junction paused

An independent test started two installing replays that share a junction. In 3 of 5 trials one failed and left its other junction paused.

Cause: Each paused and resumed its junctions one by one, and the other's lock refused a resumption.

Fix: A replay is refused while another installs one of its junctions, and the hold starts and ends in one command ([repair-12](repair-12-installation-lifts-a-pause.md)).

Test: `InstallationLockTest.runsOneInstallationForAJunction`.

Cost: The replays of a billing job's emitters cannot overlap.

Generator: `ReplayRun` runs one replay at a time. That gap remains.
