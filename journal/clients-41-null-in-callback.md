# clients-41: a Java producer refused a record with a null and a new field

**Found by** an independent test of the clients' fixes.

**How it showed.** Sent from a callback, it failed with "not in the schema" for the null field.

**Cause.** Without a confirmed layout, the schema is inferred from the record. It omitted null values, which then counted as unknown.

**Fix.** A null gets an optional column, which the server treats as absent.

**Cost.** None.

**Test.** `NativeIngestTest.usesAnAddedFieldOnAnIoThread`.
