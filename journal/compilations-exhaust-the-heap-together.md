# Two compilations exhausted a small heap together

**Found by** a run of CI, in `CompilationOutOfMemoryTest`.

**Symptom.** The server with 64 MiB exited in one of six runs. Its log was not kept.

**Cause.** `RegisterCache` bounded the expressions that are kept, but not those that threads are compiling or using after an eviction. The server itself needs about 26 MiB, and one pattern with its matcher 25, so a second compilation does not fit. With heaps of 56 and 60 MiB, 6 of 9 runs failed without the fix, and 0 of 6 with it. With 52 MiB, one pattern alone does not fit.

**Fix.** `CompilationMemory` reserves a pattern's estimated size before it is compiled, until its batch is evaluated. A thread waits for that memory, and one on an event loop is stopped instead.

**Test.** `CompilationMemoryTest`, and the test that found it.

**Cost.** With a heap below 384 MiB, an expression above an eighth of it delays other large compilations on its server while it is evaluated.
