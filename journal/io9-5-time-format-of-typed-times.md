# io9-5: `timeFormat` was applied to typed times

**Found by** an independent test of the connectors.

**Symptom.** With a literal `Z` in the pattern and a `timeZone`, an instant moved by the zone's offset. Local times and dates became dead letters.

**Cause.** The parser tried the pattern before RFC 3339, against the manual, and a typed local time had no exempt form.

**Fix.** RFC 3339 comes first. Avro's local times are written with nine fraction digits, which is exempt too.

**Test.** `RegistryDecodingTest.ignoresTheTimeFormatForATypedTime`.

**Cost.** A pattern can no longer read complete RFC 3339 text as a local time.
