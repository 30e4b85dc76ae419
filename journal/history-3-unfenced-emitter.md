# history-3: a replaced emitter delivered through a pause and a discard

**Found by** an independent check of client histories under network partitions.

**How it showed.** An emitter's server lost only its links to the control servers. The emitter failed over, and the former task kept
reading and sending: every record arrived twice, a pause stopped nothing, and discarded records arrived behind newer ones.

**Cause.** Only a new slice stopped a task. The log ignored a fenced generation's advances, and told nobody.

**Fix.** Each lane of an emitter has a `SendLease` of 1 s, which its input log renews while the lane's earliest open cursor is unfinished and
unfenced. The sink queues ask the lease each time they cut a request. A refusal restarts the lane, which drops its queued deliveries, and
a fenced task cannot open its cursors again. The control plane is not involved, so pipelines still flow without its majority.

Options that were rejected:

| Option | Why not |
| --- | --- |
| Answer a fenced advance with an error | A task with a stalled sink sends no advance, and a resumed process sends before it reads ([history-5](history-5-resumed-emitter.md)). |
| One lease for a whole task | Either one unreachable log stops all its inputs, or one unfenced log permits them all. |
| Drop the queue when the lease expires | Each slow renewal would repeat records. The queue now holds those rows and lets other partitions pass. |
| Confirm the log's primary with an empty entry | A stalled sink would make its logs grow without end. `Ping` writes nothing. |

A request that has left cannot be recalled, and a lease can outlast the fence by up to 1 s. Making the successor wait for that second
would add it to every failover and repair, and would still not recall a request.

**Cost.** Feature level 2. Three small requests a second for each log that a server's emitters read, each with a ping of the followers. The
first record of a lane that was idle for about 2 s waits for two more round trips. An emitter stops sending a partition's records 1 s
after its log has lost its quorum.

**Tests.** `ReplacedEmitterTest.deliversNothingDuringAPause`, `SinkPermitTest`.
