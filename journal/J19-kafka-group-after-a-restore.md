# J19: after a restore, a Kafka source read again what another ingestor had read

**Found by** a review of the documented limits.

**Symptom.** A source that was absent at the cut, or that was to take over a group, appended the messages of the group's previous ingestor under new ids.

**Cause.** A restored source ignored the group's offset, because that might be from after the cut. The offset that was right at the cut had often been overwritten by then.

**Fix.** This was the third bug in the choice of a restored source's offset (suspects-6, ops5-7), so one rule replaces the cases. Each commit lists when ingestors started and finished in the partition, and in which history (`GroupHistory`). A source acts on the latest of those events that its cluster's ancestry contains: it continues at a finish, and waits for another ingestor that has started. That also ends the error of ops5-7 when the original left no final mark.

**Tests.** In `KafkaOffsetsTest`, `skipsWhatAnotherIngestorReadBeforeTheCut`, `skipsWhatAnotherIngestorReadAfterARestore`, `takesOverAGroupFromItsOffsetAtTheCut` and `ignoresItsOwnFinishThatAClockHasDatedBeforeTheCut`.

**Cost.** An offset's metadata has up to about 900 more bytes. Events are compared with the cut by wall clocks. Commits of 0.4.0 have no events, and are treated as before.

**Why no generator reached it.** The simulated source has no consumer group.
