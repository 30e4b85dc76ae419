# replay10-5: a replay dropped a window as the duplicate of a split part

An independent test of the replay fixes split a window long after its last record. The replay dated the part at the change, dropped the next window at a `deduplicate`, and ended with `exact: true`.

Cause: `ExpiryCheck` read only `expireAfter`. No log stores the time of such a part.

Fix: It also compares rows with equal `fields` against `within`, and refuses the replay if the unknown time decides. For a `deduplicate` in the junction of the window itself, the verification passes the released rows to both that check and `DuplicateOrderCheck`, which had the same gap.

Tests: `ReplayTimingTest.keepsTheWindowBehindASplitPartWhoseTimeDecidesADuplicate`, which also is the expected failure for the refusal, and `refusesDuplicatesAmongThePartsOfASplitInTheJunctionOfTheWindow`.

Cost: The verification stores one entry for each value of the last `within`.

Generator: The generators use no `within` as short as their idle periods.
