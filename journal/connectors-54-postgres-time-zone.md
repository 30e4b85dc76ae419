# connectors-54: a PostgreSQL row depended on the time zone of the server that wrote it

**Found.** An independent test of the connectors, by reading the code.

**Cause.** The driver starts a session in the JVM's zone. It applied to strings without an offset, and to defaults and triggers.

**Fix.** Each session sets UTC, in which the checks for rounding already ran.

**Cost.** A table that relied on the servers' zone needs strings with an offset, or `AT TIME ZONE` in its defaults and triggers.

**Test.** `PostgresSinkTest.readsAStringWithoutAnOffsetInUtcWhateverTheZoneOfTheJvm`.
