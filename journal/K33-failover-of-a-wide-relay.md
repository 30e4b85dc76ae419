# K33: the failover of a wide relay stalled its consumers, and healthy sinks were disconnected

Found by an independent load test, as a regression from `595df4b`.

**How it showed.** Three data servers had two CPUs each, about 65% busy. Eight ingestors with 100 requests a second each fed a relay with
400 filtered consumers, some slow or stalled, during edits. After a kill of the relay's server, the latency of healthy consumers rose
for 9 s, to 5.6 s.

**Causes.**

- An entry costs each consumer one step, whatever its size. The shard accepts input after every few milliseconds of steps, so an
  overloaded server kept receiving small entries, and its lanes fell further behind.
- All consumers beside the relay followed it to one successor, which then had 272 of the 400.
- Balancing moved emitters off any server that cost 15% more than the others, which closes their connections. The report's log had such moves.
  The simulator shows that, but none of the loads built for this bug started a move or reset a connection, also not on 0.2.0.

**Fix.** `CongestionMonitor` asks a partition to space its entries while many of its lanes wait for the shard, and `EntryPacer` does so.
Only 32 consumers follow a node off a vacating server. Balancing moves a log without its emitters, unless the server has been overloaded for 30 s.
The same load then peaked at 2.0 s, with a wide edit in progress and a busier machine, and was below 1 s three seconds later. With fewer edits it peaked at 1.2 s.

**Cost.** During congestion a small request waits up to 100 ms for each partition. Pacing needs feature level 2, and does not apply to Kafka and MQTT sources.
A log that has moved without its emitters sends them its entries over the network.

**Tests.** `CongestedConsumersTest` (9 s without the fix), `BalanceTest.spreadsAFailedServersConsumersOfOneRelay` and
`restartsNoEmitterOfAServerWithSpareCapacity`. Two older cases of `BalanceTest` expected an emitter to move with its log, and now expect it to stay.
