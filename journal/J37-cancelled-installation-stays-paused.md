# J37: cancelling a failed `replay --install-state` left its junctions paused

A review of the manual found it. After the failure, `replays --cancel` only lifted the locks.

**Cause.** A cancellation did not distinguish an installation that had changed nothing from one that had reset the live state.

**Fix.** Before the reset, it ends the hold, and the commit of a reset that is still being prepared is refused. After the reset the former state is gone, so the replay runs again until the
rebuilt state is installed, and then ends as cancelled without a delivery. That run waits for unavailable servers instead of failing; a first version failed after 30 s. Only if the state cannot be rebuilt, as when its records have been deleted, does a second cancellation abandon it; the junctions then stay paused, so that no wrong total leaves unasked.

**Tests.** `ReplayLeaseTest.continuesWithTheWholeStateAfterAFailedInstallationIsCancelled`, `finishesACancelledInstallationOnceItsServersReturn`, and `InstallationLockTest.keepsTheLockAfterAFailureUntilTheReplayIsCancelled`.

**Cost.** One stored flag. Such a cancellation takes as long as the warm-up and any outage, and the junctions stay locked meanwhile.

**Why no generator reached it.** `ReplayRun` resumes every failed replay.
