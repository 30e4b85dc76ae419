# clients-19: without a control majority, a Java producer refused an added field

Found by an independent test of the clients. HTTP accepted the same record.

**Cause.** The producer rejected a record locally, although no server had confirmed the schema that it checked against.

**Fix.** Without the control leader, a server asks the primaries for the schema (`SchemaProbe`). A producer that gets no
confirmation, or cannot wait for one on an I/O thread, sends the record in a request of its own and lets the partition decide.

**Cost.** Without a leader, a layout takes up to 150 ms longer if no primary answers.

**Tests.** `NativeIngestTest.usesAnAddedFieldWithoutTheControlPlane` and `usesAnAddedFieldOnAnIoThread`.
