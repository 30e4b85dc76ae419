# K15: a paused server spread overload

Found by `bench redwater` on 80 machines. One defect is [fixed](K15-relief-onto-a-returning-server.md). The delays remain open.

One run of `acceptance` had eight data servers and the load on eight saturated cores, with 200,000 readings/s, 60 changes and a pause of 3 s.
Only the paused server was declared down, no record was lost, and every change was active within 1.5 s. But the slowest flows were about 30 s behind, also
outside the pause, while the median latency was 0.3 s.

## What the flows wait for

They wait for processor time. Three runs had 40 pipelines on three one-core servers at 1.3M readings/s, which nearly saturates them, and a pause of 3 s. They differed in their thread priorities.

- The pause left 4.4 to 5.1M more readings undelivered, and the servers had almost no capacity beyond the live rate to catch up.
- `Scheduler` gives each pipeline an equal share, so a server's whole deficit falls on its busiest pipelines. After 30 s the median latency was 0.1 s, and the largest 23 to 36 s.
  That is the pattern of the lost zone too: a median of 1 s, and ten of 350 pipelines above 10 s.
- No healthy server was declared down in the two runs whose logs were read. The runs in which overload spread that way are from an earlier release.

**No timer explains the 34 s.** The simulator has no processor time. With the same faults in the same order, 60 pipelines and 80 servers, every backlog was delivered 310 to 540 ms
after the zone and the leader were killed, and 1,470 to 1,580 ms after they were paused (three seeds). `FailoverTimeTest` keeps that case with 30 servers.
A lost zone was not run on real processes again.

## Attempts

[Relief of overloaded successors](server-health.md#capacity) needs a peer with spare capacity, and these runs had none.
Other thread priorities [did not remove the delays](scale-7-stall-without-a-fault.md). What remains is less work for each reading, or servers with room for a failure.

**Test.** `testing/known-bugs/run.py K15` is an expected failure. It shows missed time bounds around a pause, and not the spreading itself.
