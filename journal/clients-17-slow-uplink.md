# clients-17: requests never completed on a slow link

Found by an independent test of the clients. At 256 kbit/s, `send` and the Java producer timed out on every attempt.

**Cause.** Their timeouts ran from the start of a request and had a low cap.

**Fix.** `send`, both producers and the native listener measure from the last progress. The clients' timeouts also keep doubling, because bytes in the
socket's buffer show no progress.

**Cost.** Several silent servers in a row take longer to pass.

**Test.** `ApiClientTest.completesAnAppendWhoseEveryAttemptTakesTenSeconds`. The producers and the listener have no test of their own for this.
