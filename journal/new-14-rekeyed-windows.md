# new-14: a window behind a keyed relay did not wait for an upstream key

**Problem.** In window, keyed relay, window, an independent test found complete windows with 65 to 147 of 162 records. The first window held one key for a partition that had
stopped sending it, and emitted the other keys. The second tracked progress by the partition of each row's first record, which those other keys advanced.

| Option | Verdict |
| --- | --- |
| Every upstream key is a source of the new key | Each row scans its key's sources, so a region of 10,000 meters is quadratic, and one silent meter delays it by `idleTimeout`. |
| Only upstream keys with several sources are, up to 1,024 | Chosen. Only such a key can wait for a partition. The row carries the key's hash in its provenance flags, so no format changes. |
| The stream's time stays at the oldest window that is due and waits | It would cover all keys, and is the next step. It needs a replicated minimum over all keys, and a second time in each entry: connections and drains wait for the first. Not built. |

**Open.** A key is unknown downstream until its first output with several sources. `ChainedStreamsTest` has that case as an expected failure.
