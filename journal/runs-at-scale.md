# Release 0.4.0 on 80 machines

## Questions

One machine cannot offer `redwater`, and has neither 80 disks nor a network, so these need its 80 servers and 41 load machines. All runs share one set of machines.

1. What does the floor reach there? That bounds the latency, and so the stall of a new consumer.
2. How do the change stall, the latency and the efficiency compare with 0.3.0, in three alternating pairs? The earlier figures of the two came from different machines.
3. What do a killed server, a paused one and a lost zone cost at full load?
4. What rate does `burst` reach, and is every reading delivered?

`thousand` is not run. Its condition is that the leader's load passes on one machine first, and the leader still renders every slice after an election.

## Results

The build was `cf3be7ac`, and [the manual](../docs/performance.md#80-machines) has the figures. The machines were held for 39 minutes, about 190 core-hours.

- **The floor itself has a tail.** 38 of 40 load machines reported. Their p99 was 17 to 373 ms, with a median near 29. The floor puts two servers on each, so a slow one can be a server or the load machine.
- **The stall is lower than that of 0.3.0 in each pair, and within the spread between pairs.** Each release ran its own `bench`, and the newer one excuses fewer changes.
- **Efficiency fell by 4 to 9%.** Retention's compression is the likely cause, and is not confirmed.
- **Two of the three runs of 0.3.0 had a flow that lagged by 44 and 128 s.** The largest latencies of this release were 4 to 8 s. The worst change of 7.6 s coincided with 5.3 s of syncs on one server.
- **A lost zone costs more than the 10 s that 0.3.0 had on other machines.** The median pipeline was 1 s late, 99 of 350 over 2 s, and ten over 10 s. The machines have 0.6 idle cores before
  they take half as much work again, and the leader then moved dozens of primaries within 15 s. Whether those moves helped is not known.

## Why no speed change landed

Independent tests kept finding wrong answers, mostly in replays, and speed work waits for those. The next steps, with what is known of each:

| Step | Evidence |
| --- | --- |
| A longer cycle below four cores | 10% more readings per CPU-second in [three pairs](tail-latency.md#question-5-for-ten-servers); its cost under overload is not measured |
| One of two followers syncs with its own cycle, unless the other is late | The log writer has 15 to 17% of the process, and two of three syncs are a follower's |
| Compress retained entries once, not on three replicas | 4 to 7% of the process |
| Leave a junction's short-lived spill files uncompressed | Writing them takes 27% of `keyed-state` in one profile |
