# connectors-68: one MQTT message of millions of rows halted servers

**Found.** An independent test of the connectors, with 3.5 million CSV rows in 7 MB.

**Cause.** The log entry had 16 bytes of identity for each row, and exceeded 64 MiB.

**Fix.** It has only the last 131,072, which are all that the ring keeps. That costs nothing.

**Test.** `IdentityFilterTest.storesAtMostOneWindowOfALargeSubmission`.
