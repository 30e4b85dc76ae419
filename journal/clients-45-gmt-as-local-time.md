# clients-45: `12:00 GMT` was read as a local time

**Found by** an independent test of the fix of clients-23.

**How it showed.** With `timeZone=Europe/Istanbul` and a `z` in `timeFormat`, times were three hours early.

**Cause.** The JDK calls that zone `GMT+03:00`, and only the letters of a name were compared.

**Fix.** A name with digits never identifies the configured zone.

**Cost.** None.

**Test.** `AmbiguousInputTest.readsOffsetsAndZones`.
