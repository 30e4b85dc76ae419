# clients-10: `send` refused short rows of a wide schema

Found by an independent test of the clients. One MiB of input decoded to more than a request may hold.

**Cause and fix.** Each block was one batch. `BatchReader` now halves a block until its batch is within the limits. Blocks that
fit give the same batches as before, so older checkpoints resume.

**Test.** `SenderTest.splitsBlocksThatExceedTheLimitsOfARequest`.

**Cost.** An oversized block is decoded more than once.
