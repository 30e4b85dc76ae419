# external-15: the S3 sink never tried its endpoint's second address

**Found by** an independent test of the connectors.

**Symptom.** It wrote no object in 70 s.

**Cause.** The JDK's client connects only to the first address. The registry's client had the same fault.

**Fix.** `FailoverHttpClient` selects the address through `HostAddresses`, and keeps the name for `Host` and TLS.

**Test.** `AddressFailoverTest.uploadsToTheSecondAddressUnderTheNameOfTheEndpoint`.

**Cost.** The JVM needs `jdk.httpclient.allowRestrictedHeaders=host`, which the launcher sets.

**Why no generator reached it.** Several addresses were tested only with the HTTP sink.
