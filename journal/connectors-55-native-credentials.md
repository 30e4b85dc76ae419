# connectors-55: an open native connection ignored new `trustedCertificates` and tokens

**Found.** An independent test of the connectors, by reading the code.

**Cause.** Only the handshake uses them, so records kept flowing to a sink that was no longer trusted.

**Fix.** A connection with former credentials gets no further delivery, and is replaced once those in flight are acknowledged.

**Cost.** Any edit of a native sink with TLS reconnects. As with HTTP, the sink must accept a token from the time it is rotated.

**Test.** `NativeSinkTest.replacesAnOpenConnectionAfterAnEditOfItsTrustOrToken`.
