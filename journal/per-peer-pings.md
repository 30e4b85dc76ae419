# One ping for each peer, and incremental scans

**Problem.** With 3,500 pipelines at one reading a second, lease renewals and their pings are half of all messages, and four
periodic scans each block the shard for 3 to 12 ms.

**Tried, together.** A follower counts the sessions that it has closed for each peer, so one ping confirms all logs while that
count is unchanged. Commit offsets wait up to 20 ms for entries. Leases renew in batches of 64. The cost sample, the producer
budget and standby warming became incremental, and the allocation sampler slowed down without heap pressure.

Three two-core servers on a loaded machine, three alternating runs, figures for one server:

| Version | Cores | p99, ms | Packets/s to peers | MB/s to peers |
| --- | --- | --- | --- | --- |
| Old | 1.02, 1.00, 0.97 | 197, 99, 81 | 804, 810, 835 | 2.58, 2.60, 2.55 |
| New | 1.00, 1.01, 1.03 | 130, 114, 158 | 1,019, 1,066, 995 | 2.25, 2.22, 2.28 |

**Decision.** Not adopted. The guess that fewer messages save processor time was wrong: the pings already shared frames. The
smaller lease batches probably added the packets; the parts were not measured alone. With the new timing, seed 11 of the cluster
simulation also reported a split window that was not `partial`, whose cause is unknown.

**Next.** At the load of `eighth`, one of seven servers exchanges 5,300 segments a second with sources and sinks, and 810 with
peers. So batching between servers can remove at most an eighth of the packets.

The code is commit `74f0c0d7`. Seed 11 was a fault of the main line: a deleted ingestor whose windows were kept was forgotten.
