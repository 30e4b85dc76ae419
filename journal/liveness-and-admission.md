# Liveness and admission

**Problem.** One thread ran heartbeats and data. A busy server fell silent after 700 ms and was failed over, and its load
then silenced its successor: on 80 machines one paused server spread overload for 105 s. Requests were admitted by one memory
budget for all pipelines, after decoding, and a full budget refused them, which made producers send them again.

## Liveness

| Option | Outcome |
| --- | --- |
| Longer timeouts | Rejected: a real failure must be detected within 1.5 s. |
| Only heartbeats on another thread | Rejected: a server with both roles would still run consensus and planning behind data. |
| Two event loops, each with its own mesh | Chosen. The protocol code is unchanged, and only the wiring crosses threads. |

Both meshes share the peer port, so configurations stay valid: one byte ahead of the TLS handshake selects the thread. The
first version read that byte with a one-byte receive buffer. Netty caches the buffer's allocator for the channel, so half of
all connections then read 20 MB one byte at a time.

A data session must still end when its peer is gone, and must not when the peer is busy, since a reset costs a handshake and a
new seal of every log. So a session that has been silent for 350 ms asks the peer's supervisor, and an answer extends it, for
10 s at most. A real failure is detected as early as before.

The watchdog counts its own checks instead of time, so a paused process is not hung. After 5 s in one task it closes the
control connections instead of halting: a local cluster has no supervisor that would restart the process, and the server can
join again when the task ends.

## Admission

Each pipeline has a window of bytes that are admitted and unanswered. A request outside it waits undecoded, and its socket is
not read. The window follows the lowest latency of each 50 ms above the lowest of the last 10 to 20 s, with a target of 20 ms.
Decoding and encoding are shared by deficit round robin over their time.

| Attempt | Result |
| --- | --- |
| One window for the server | Rejected on paper: a log without a quorum would hold it for good. |
| A minimum of 256 KiB | The busiest pipeline of an eighth of `redwater` throttled itself whenever its machine was slow for other reasons: its worst latency was 1.0, 1.9 and 1.4 s in three runs, against 0.2 to 0.5 s with 1 MiB. |
| The base latency as a plain minimum over time | In a model the queue never drained, so the base rose by the target in every period. Each period now starts with one interval at a quarter of the window. |
| Adjusting on every answer of an interval | On an 80 ms path the queue reached 216 ms, because answers to earlier requests hid the last adjustment. Ignoring those gave 112 ms, and smaller steps lowered it further. |

Twelve times the load of an eighth of `redwater` for 20 s, on ten servers: every reading was delivered, no server was declared
down and no session between servers was reset. The load machines were saturated too, so this gives no figure for goodput.
