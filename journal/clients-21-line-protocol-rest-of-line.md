# clients-21: line protocol without line feeds yielded only its first record

**Found by** an independent test of the formats.

**How it showed.** With `ignoreUnknown` and no timestamp field, a body that `curl -d` had joined, or one with CR line ends, got 204 and delivered 1 of
100 records.

**Cause.** All text up to the line feed counted as the timestamp, which was discarded unread. A comment hid CR-terminated lines in the same way.

**Fix.** A carriage return ends a line. Text after the fields that contains `=`, as any further record does, is an error.

**Cost.** None.

**Test.** `AmbiguousInputTest.decodesTheIntendedValues` and `namesTheCause`.
