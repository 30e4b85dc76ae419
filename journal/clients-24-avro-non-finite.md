# clients-24: Avro input accepted NaN without `allowNonFinite`

**Found by** an independent test of the formats.

**How it showed.** NaN reached emitters whose format cannot write it.

**Cause.** Only the parser of text checked the option.

**Fix.** Avro containers and single objects check it too.

**Cost.** Avro input with such values needs the option.

**Test.** `AmbiguousInputTest.acceptsNonFiniteAvroValuesOnlyWithTheOption`.
