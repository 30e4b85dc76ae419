# repair-10: a paused server delivered a cancelled replay's rows after their corrections

An independent test of the repair commands sent SIGSTOP to a replay's server, cancelled, and replayed under the right logic. After SIGCONT, 100 of 3,000 rows were wrong.

Cause: Replays sent with an unconditional permit.

Fix: `DeliveryLease` reads the clock of the emitter's server, and then confirms the replay's generation and revision with the leader. That server starts requests for 3 s from the time read, so a request that was delayed anywhere has expired. `FormerLeases` makes a successor wait for that. A check of the revision at the emitter was rejected: a paused server has a stale slice.

Test: `ReplayLeaseTest`.

Cost: One round trip to the emitter's server and two calls to the leader for each 500 ms of deliveries. A replay can start up to 3 s later. A request that the sink has already received is not fenced.

Generator: `ReplayRun` never changes the logic while a replay is unfinished. That gap remains.
