# storage-6: the commands of release 0.1.0 replayed to another state

Found by an independent test of storage and membership.

**Symptom.** After the upgrade, a decommissioned server was back and an emitter's generation had fallen.

**Cause.** Since 0.2.0, a resume of a running node restarts its tasks, also when the command is replayed. That raised the
version of an assignment, so all its later moves were ignored as stale.

**Fix.** The command does not name its release, and a cluster that ran 0.2.0 has built on the wrong state. So from the first
pause or resume of 0.1.0, `FirstReleaseReplay` computes both states. The first registration of a later release selects one,
by a field that 0.2.0 does not write.

**Cost.** A second copy of the control state during that replay. Release 0.2.0 itself still has the fault, so the upgrade
from 0.1.0 should skip it.

**Test.** `FirstReleaseReplayTest`.
