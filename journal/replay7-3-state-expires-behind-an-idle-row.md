# replay7-3: a replay applied `expireAfter` behind an idle window at the wrong time

An independent test of replays put a total with `expireAfter` behind a `window` or `sort`. A replay without any edit turned 1000, 1100, 10, 11 into 1000, 100, 110, 111, with `exact: true`.

Cause: The live junction emits an idle row at a heartbeat. The replay emitted it with its key's next record, so the row had a later ingest time.

Fix: This is the third bug in the time of idle rows, so `IdleRowEmitter` states the rule: wherever later state depends on that time, an idle row leaves when it did in the live graph.
Before the range, the entries of the log give that time. In the range, the log lacks the heartbeats for corrected rows, so it sweeps at a fixed interval.
`ExpiryCheck` refuses a replay if two rows of a key are so close to `expireAfter` apart that the remaining error decides.

Test: `ReplayHistoryTest.expiresStateFromTheEmissionOfAnIdleRow`, `refusesAnIdleRowNearTheExpiryOfItsKey`.

Cost: That refusal, and a sweep of the held keys for each heartbeat interval of ingest time, at most about 1,024 for each `expireAfter` or `within`. Other paths have neither.

Limit: A `deduplicate` gets the corrected times, but no refusal near its `within`.

Generator: `ReplayGraph` has no idle key before later state. That gap is open.
