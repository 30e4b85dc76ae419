# held-2: a `sort` rejected records within `lateness` once it held 4,096 of a key

An independent test of the stateful steps found it. With a 60 Hz sensor and `lateness: 2m`, all 60 samples that were 90 s late became dead letters.

**Cause.** A sort shares `WindowCloser` with windows, and so their limit of 4,096. At that limit the oldest left as if complete, and raised the watermark.

**Fix.** A limit proves nothing (`removeExcessWindows`). A window leaves as after `idleTimeout`, and a sorted record as in a drain, so no later record is late for it.
Drained records mark their windows downstream as partial. The sort's limit is now 8 MiB, because what it protects is the budget of one call. The count did not do that either:
4,096 records of 4 KiB exceeded that budget.

**Test.** `KeyLimitTest`. The generators send each key a few hundred records, so none reached the limit.

**Cost.** A key's entry can be 15 times as large as before, and each batch rewrites it. Records above 2 KiB reach the new limit before the old one.
The limit was [lowered for small records](windows5-2-large-key-stalls-a-sort.md) afterwards.
Making the leading input wait at the limit was rejected: one input with a long `lateness` would wait for itself.
