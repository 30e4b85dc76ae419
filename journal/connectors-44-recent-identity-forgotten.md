# connectors-44: the MQTT source forgot a recent reading

**Found.** An independent test of the connectors.

**Cause.** When an older equal reading left the ring, the index entry was removed by its value.

**Fix.** Each entry has its sequence number, and is removed only once that has expired.

**Test.** `IdentityFilterTest.keepsARecentContentWhenAnOlderEqualOneExpires`.

**Cost.** A sequence number for each remembered identity.
