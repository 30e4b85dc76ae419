# J8: a delivered part remained beside the correction of its window

A review of the known issues found that a replay replaced one part of a window that `idleTimeout` had divided, left the other, and then had `exact: false`.

Cause: The parts were counted in the pass that delivers.

Fix: They are counted in the first pass, which refuses the replay ([new4-8](new4-8-idle-key-before-a-window.md)).

Test: `RebuiltStateTest.isRefusedIfADeliveredPartRemainsBesideItsCorrection`.

Cost: That range has no exact replay.

Generator: `ReplayRun` has no short idle timeout with a plain window. That gap remains.
