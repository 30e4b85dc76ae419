# stress-1: a Kafka connector on a port of another protocol halted every data server

**Found.** An independent stress test, with an HTTP port and with a TLS listener.

**Cause.** Kafka's client allocates as many bytes as a response's first four say, and has no setting to limit that.

**Fix.** `ResponseSizeLimit` replaces the client's default memory pool and refuses more than 128 MiB, and the node warns of
the likely cause. A probe before connecting would miss addresses from metadata, and a custom selector would miss the SASL
handshake.

**Cost.** The pool is a constant, so the replacement needs `sun.misc.Unsafe`. A batch above 128 MiB cannot be read.

**Test.** `KafkaWrongPortTest`.
