# clients-49: small requests with distinct options exhausted the heap

**Found.** An independent test of the clients, with 3,900 values of `constant.meter` and a schema of 1,000 fields.

**Cause.** The server cached 4,096 decoders, whatever their size.

**Fix.** The cache also counts their fields, up to about a sixteenth of the heap. Beyond that, decoders are created again.

**Test.** `CodecsTest`.

**Cost.** Beyond the cache's size, a request creates its decoder again.
