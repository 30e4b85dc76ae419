# repair-8: a replay ignored a reset that had left the history

An independent test of the repair commands evicted a reset from the history. The installed total was 1,003 instead of 3.

Cause: The search for the state's start ended silently at the oldest change.

Fix: The oldest change carries an `ExpiredHistory`: the start of each state that no expired change has affected since, and the expired backlog repairs. The first attempt refused every state that is older than the history. That [remains](open-replay-warm-up.md) after an expired edit of its path.

Test: `ReplayHistoryTest.rebuildsAStateThatIsOlderThanTheHistoryUnlessAnEditHasExpired`.

Cost: Each expiry copies one entry for each such junction.

Generator: The history's limits are constants, which no simulated run reaches. That gap remains.
