# ingress-6: numbers in an ingestor's options lost their digits

**Found by** an independent test of the clients and formats.

**Symptom.** `constant.feeder: 1.10` gave the key `1.1`, and the sentinel `-999.00` was stored as a reading.

**Cause.** Only the options of sources and lookups kept their text, and only in a graph file.

**Fix.** The ingestor's do too, and all three do in the API. A list element with a comma is refused, because it was split.

**Test.** `GraphFileTest.keepsValuesAsWritten` and `keepsTheDigitsOfAnOptionInARequest`.

A stored definition has lost its digits already, so its file must be applied again.
