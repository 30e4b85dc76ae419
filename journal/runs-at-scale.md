# Release 0.4.0 on 80 machines

## Questions

One machine cannot offer `redwater`, and has neither 80 disks nor a network, so these need its 80 servers and 41 load machines. All runs share one set of machines.

1. What does the floor reach there? That bounds the latency, and so the stall of a new consumer.
2. How do the change stall, the latency and the efficiency compare with 0.3.0, in three alternating pairs? The earlier figures of the two came from different machines.
3. What do a killed server, a paused one and a lost zone cost at full load?
4. What rate does `burst` reach, and is every reading delivered?

`thousand` is not run. Its condition is that the leader's load passes on one machine first, and the leader still renders every slice after an election.
