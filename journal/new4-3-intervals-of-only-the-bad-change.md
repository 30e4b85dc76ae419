# new4-3: a replay installed state that lacked intervals of the bad change

A review of the known issues found that the stale rows of shifted intervals were only reported, after the installation.

Cause: The comparison ran in the pass that delivers.

Fix: It runs in the first pass, before the installation ([new4-8](new4-8-idle-key-before-a-window.md)).

Test: `RebuiltStateTest.isRefusedWhileTheSinkHasIntervalsThatOnlyTheBadChangeProduced`, `isRefusedIfTheBadChangeEmittedIntervalsBeforeTheFirstRead`.

Cost: One such key blocks the exact repair of all.

Generator: `ReplayRun` shifts no times. That gap remains.
