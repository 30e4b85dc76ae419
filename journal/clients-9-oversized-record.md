# clients-9: `send` sent part of a file with a record above 2 MiB

Found by an independent test of the clients. The corrected file could not resume.

**Cause and fix.** The check did not apply the ingestor's limits. `BatchReader` now decodes through the same method as the server.

**Test.** `SenderTest.sendsNothingIfARecordIsTooLarge`.

**Cost.** None is known, and none was measured.
