# A refused installation of 0.4.0 blocked all backups after the upgrade

**Found by** a lead of an independent test of upgrades, and shown on real processes: an edit raced with `replay --install-state` under 0.4.0, and after the upgrade `backup` exited with 1.

**Cause.** When its reset was refused, 0.4.0 resumed the junctions and left the failed replay in the phase `INSTALLING`. Since admin-9, backups take that phase for incomplete state.

**Fix.** The conversion returns such a replay to the phase in which this release fails it. Its error identifies it, because the refused change can have left the history.
An installation that failed after its reset keeps the locks that it had in 0.4.0. One that the upgrade interrupted finished with the right total in one run.

**Tests.** `StoredInstallationTest`.

**Cost.** None.

**Why no generator reached it.** No stored directory has a failed replay.
