# operator-17: a replayed dead letter had another key

An independent test replayed and purged 100 letters behind a junction that overwrites the key field. InfluxDB kept one point,
because the series of all 100 were now equal. A letter did not store the record's key, so the replay took the field's value, or
an empty text.

Letters of junctions and emitters now store the key. It is an added field, so it works at both feature levels.

Cost: a letter grows by its key. Letters that 0.2.0 has stored or copied have none, and it cannot be recomputed from
the overwritten field. If such a letter can reach line protocol, its record's id stands in for the key, which costs a series
per letter and merges none.

Test: `RepairTest.replaysDeadLettersWithTheirKeys`. `LetterKeysTest` checks which letters get that substitute.
