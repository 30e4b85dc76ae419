# J5: two replicas in one zone can commit alone

**Found by** a review of [temporary replicas](server-health.md#temporary-replicas). No loss inside the fault model showed, so the product is unchanged.

**Inside the fault model.** Safety counts disks, not zones: a commit is on two disks, and at most one of a replica set is bad. `SharedZoneTest.deliversTheRecordAfterTheLossOfOneDisk` commits a record in one zone,
cuts that zone's power, empties either disk, and starts the only replica with the record last. The record is delivered.

**Outside it.** With both disks gone, no copy of the record exists. The log then waits for a declared loss and names both servers (`waitsForADeclaredLossAfterTheLossOfBothDisks`), so the loss is not silent.

**Why that remains.** To survive it, every commit needs the one replica in the other zone. A crash of that server would then stop the log, which is the outage that the temporary replica exists to prevent.
Waiting for that replica only while it is healthy guarantees nothing. Without a temporary replica, two bad disks lose the same records.
