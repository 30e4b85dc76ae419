# stress-7: a draft of a large graph file exhausted the heap

**Found by** an independent stress test.

**How it showed.** A viewer's file of 31 MiB halted the server that answered.

**Cause.** The server held two trees of the whole file, and three maps with the path of every value.

**Fix.** Each definition is kept as JSON text, also in a change request, and reading stops at more values than any valid document has. After 100,000
lines of properties, only those of nodes are recorded. A server drafts at most 32 MiB of large files at a time.

**Cost.** Late in a very large file, a problem has the line of its node. Concurrent large drafts can get 429.

**Test.** `GraphFileTest.boundsTheLinesAndValuesThatItKeeps` and `AuthorizationTest.refusesAViewersBodyWithMoreValuesThanAValidOne`.
