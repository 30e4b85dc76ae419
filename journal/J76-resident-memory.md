# J76: a server's resident memory exceeded what its limits explained

**Found by** independent tests of held-back sources and of spilled state.

**Cause.** A server with `-Xmx256m` took 400,000 keys of 2 KB, and then had 819 MiB resident. Native memory tracking showed 256 MiB of heap, 286 MiB of state pages and direct buffers, and about 190 MiB that the JVM had
committed for itself. A trim of the C library's heap returned 139 MiB, which had been freed. The manual named only the heap and the state.

**Fix.** The JVM trims that heap every 30 s, and the manual names the rest. With trims every 5 s, the same load peaked at 748 MiB and ended at 685 MiB, one run each.
The run with 150 held-back sources and the one with 100M keys were not repeated.

**Test.** `OversizedInputTest.returnsFreedNativeMemoryToTheSystem` shows that the trims run. It asserts no size.

**Cost.** A trim took 3 to 54 ms on its own thread on an overloaded machine, and can delay a native allocation meanwhile. Its effect on latency was not measured.

**Why no generator reached it.** The soak test checks that memory stops growing, and not its level.
