# operator-32: `replay` found no records after their partition had moved

An independent test moved a partition to a server without a replica. A new replica starts at the release offset, and a replay asked
only the primary, although two followers still had the records.

Followers now answer reads of committed entries, and a replay takes what precedes the primary's start from the follower that reaches
back furthest. That costs a request to each follower for each partition of a step.

Tests: `RepairEndpointsTest.replaysFromAFollowerWhatANewPrimaryLacks`, `LogInspectionTest.readsCommittedEntriesFromAFollower`.
