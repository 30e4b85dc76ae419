# connectors-112: at `maxBacklog`, an edit of an MQTT source's `topics` did not reach the broker

**Found.** An independent test of the connectors, with a stalled sink. 0 of 100 messages of an added filter arrived, and all 100 of a removed one.

**Cause.** A connection first commits its filters, and the ingestor held back every submission.

**Fix.** Those commits have `ignoresBacklog`. The link also reads nothing after the CONNACK until it has written its requests, since queued messages can block its
I/O thread. Added and removed filters come first.

**Cost.** Each attempt to connect appends a small entry beyond `maxBacklog`, and a held-back source fills its buffer again after an edit or a failover.

**Test.** `HeldBackSourceTest.subscribesToAnAddedFilterAtMaxBacklog`.

**Open.** The client library sends ten requests ahead of their answers, and those follow the queued messages. So further filters still wait for the backlog. The same test shows that.
