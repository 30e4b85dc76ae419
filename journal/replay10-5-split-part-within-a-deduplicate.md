# replay10-5: a replay dropped a window as the duplicate of a split part

An independent test of the replay fixes split a window long after its last record. The replay dated the part at the change, dropped the next window at a `deduplicate`, and ended with `exact: true`.

Cause: `ExpiryCheck` read only `expireAfter`. No log stores the time of such a part.

Fix: It also compares rows with equal `fields` against `within`, and refuses the replay if the unknown time decides. It does not check a `deduplicate` in the junction of the window itself.

Test: None in the repository. An attempt in `ReplayHistoryTest` ended in the same way with and without the fix, and was dropped.

Cost: The verification stores one entry for each value of the last `within`.

Generator: The generators use no `within` as short as their idle periods.
