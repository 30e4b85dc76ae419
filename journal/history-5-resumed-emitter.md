# history-5: a resumed server sent a redirected backlog behind newer records

**Found by** an independent check of client histories, and simulator seed 33710. K2, two tasks that deliver one segment after a redirect
during a pause, has the same cause.

**How it showed.** A server was paused with records 1 to 5 queued for a failing sink. The emitter failed over, moved away with its backlog,
and moved back. The sink received 6 to 10, and 1 to 5 when the server resumed.

**Cause.** A retry timer fired before the server had a new slice, and nothing checked the task's generation before a request.

**Fix.** The [lease](history-3-unfenced-emitter.md) has expired on the process's own clock by then. The paused server is often also the former
primary of the input log, and would renew its own lease from stale state. So a primary answers only after a quorum has shown that it
has no newer seal.

**Cost.** That of the lease.

**Test.** `ReplacedEmitterTest.sendsNoRedirectedBacklogAfterItsServerResumes`, with the emitter on the log's primary and elsewhere.
