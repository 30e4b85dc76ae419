# K12: an error of a whole PostgreSQL table made a valid record a dead letter

**Found.** `PostgresSinkTest.holdsBackRecordsDuringAnErrorOfTheWholeTable` failed now and then.

**Cause.** The writer classifies an error by looking at the table afterwards. If the table had been repaired in between, it
found no fault there and blamed the record.

**Fix.** A record is rejected only if its error recurs after the classification. An earlier attempt compared the columns
again, which misses a repaired sequence or constraint.

**Cost.** One more failed transaction for each rejected record.

**Test.** `PostgresSinkTest.keepsARecordIfTheTableIsRepairedBeforeItsErrorIsClassified`.
