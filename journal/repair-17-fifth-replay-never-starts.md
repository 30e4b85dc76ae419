# repair-17: a fifth replay on one server did not start

An independent test of the repair commands started a replay beside four with `--rate`. It showed `running`, and read nothing for 45 s.

Cause: A server had four threads for replays, and the cluster permits 16.

Fix: Each part has a thread.

Test: `ReplayHistoryTest.startsAFifthReplayOnOneServer`.

Cost: More parts can hold temporary state at once, each up to a quarter of the heap.

Generator: The simulator has no limit on threads.
