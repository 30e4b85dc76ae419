# repair-4: a cancelled replay kept delivering

An independent test of the repair commands cancelled a replay with `--rate`. It delivered for 29 s more, and overwrote 2,600 of 3,000 corrections of the next replay.

Cause: The runner learned of a cancellation only between log entries, and paced a whole entry.

Fix: Each delivery needs a lease ([repair-10](repair-10-paused-replay-overwrites-corrections.md)), and a resumption raises the replay's generation, which revokes the former runners.

Test: `ReplayHistoryTest.deliversNothingAfterItsCancellation`.

Cost: As for repair-10.

Generator: `ReplayRun` cancels replays, but resumes them under the same logic, and its entries are small. That gap remains.
