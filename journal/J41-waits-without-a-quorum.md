# J41: a partition without a quorum keeps a change waiting

**Found by** a review of the documented limits. Nothing inside the fault model showed, so the product is unchanged.

**Inside the fault model.** The time bounds hold with one faulted server or zone, and then every partition of three replicas in three zones has a quorum. Safety holds under any number of crashes, and both waits exist to keep it.

**Why a change waits.** The leader cannot tell a stopped partition from one that is only cut off from it, and still accepts records under the old revision. If it activated the change without that partition's barrier, the change would be
in effect for a part of its scope (P6). Only an operator can know that the servers are stopped, and `admin force-activation` takes that statement (`ForcedActivationTest`).

**Why a replica set waits for all its members.** A commit is on two of three disks, and one disk may be an older copy. If A and B restart while C is down, two histories look the same to them: nothing more was committed, or a record
was committed on A and C before A's disk was restored. Serving would lose that record in the second. `admin declare-lost` accepts that risk (`DeclaredLossTest`).
