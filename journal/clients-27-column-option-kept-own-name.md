# clients-27: a field with a `column.` option still matched its own name

**Found by** an independent test of the formats.

**How it showed.** With `column.energy=net`, JSON filled the field from `energy`, or refused a record with both.

**Cause.** The option added a name to the field's own.

**Fix.** It replaces that name, in JSON, Avro, line protocol and `binary`, as it did in CSV.

**Cost.** Input that uses the field's own name needs no such option, and is now refused with it, or under `ignoreUnknown` discarded. Sources keep that name (connectors-52).

**Test.** `AmbiguousInputTest.decodesTheIntendedValues`.
