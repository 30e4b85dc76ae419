# storage-4: replacing control disks one at a time lost lookup tables

Found by an independent test of storage and membership.

**Symptom.** After three replacements, each made when all servers were `up`, no control server had 32 of 40 tables.

**Cause.** The state `up` waited for Raft, while tables were copied in the background.

**Fix.** A control server is `recovering` until it has every table that enough peers list: both others of three, or three of
five. One fewer suffices if consensus has admitted it after a clean stop. It still registers at once, so its data role
does not wait. A holder verifies a table before a control server copies it, so that a corrupt last copy cannot block this.

**Cost.** `up` comes later, by the time to verify and copy the tables. A leader of 0.2.0 ignores the new field.

**Tests.** `ControlRecoveryTest.reportsAControlServerAsRecoveringUntilItHasEveryTable`, `TableServiceTest`.
