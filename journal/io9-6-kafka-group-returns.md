# io9-6: a Kafka group that returned from a once-restored cluster repeated messages

**Found by** an independent test of the connectors.

**Symptom.** A pipeline moved from cluster A to B and back, and A read again what B had read, under new ids.

**Cause.** A followed its own older finish. Following every later finish would be wrong, because a restored copy of A may have read in a drill.

**Fix.** A start records whether it continued another cluster's finish. Only then does that cluster follow the later finish.

**Test.** `GroupHistoryTest`.
