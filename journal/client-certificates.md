# Client certificates

**Problem.** Each client library has its own way to load a key, and users have keys in every format that OpenSSL writes.

**Decision.** Bouncy Castle, already a dependency, parses the PEM text once, and each library gets a key manager or an `SSLContext`. `ClientCertificateTest`
uses files that OpenSSL writes.

- The key selects its certificate by a test signature. That orders a shuffled chain, and refuses a mismatch before the change commits.
- The key manager ignores the server's list of authorities, as OpenSSL's clients do.
- An HTTP or native sink with a certificate uses the JDK's TLS provider, so that every connector accepts the same keys. Its cost was not measured.
