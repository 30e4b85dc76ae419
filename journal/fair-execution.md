# Fair, preemptible execution

## Problem

Steps ran on the event loop, a whole batch at a time. One regular expression on a 1 MB record silenced a server for
minutes, and the failover handed the record to the next one. `MacroCache` covered only macros, and only between records.

## Decisions

**Count cost, and abort.** Every kernel, interpreter node, allocation and character that a matcher reads adds to a
`WorkMeter`. On the shard, an evaluation stops at a cost of 4 million or after 2 ms, and starts again on a worker. The clock is
first read at a cost of 50,000, so a small batch reads none. A static cost bound was rejected: sizes come from the data.
Running everything on workers was rejected because it adds two hand-offs to every cheap batch. A node stays on the workers until
a batch of it is cheap there. Interpreted nodes start there, which also replaces the warm-up of macros.

**Restart instead of suspending.** A suspended thread keeps up to 100 MiB of intermediate values, and one for each pipeline
would be unbounded. The pool has a fixed number of threads. When a pipeline has none, the longest job is stopped and later
repeated. It may run twice as long as the waiting job has, so runs grow geometrically and every job finishes.

**Nice value 5.** A collection waits for every thread to reach a safepoint, so a starved worker would pause the shard. No
other value was measured.

**State.** Large cheap batches keep their pipelined path on the store worker, under the same cost limit. If one stops, the later
ones are skipped and their lanes start again from the committed cursors. A costly call borrows the store. The checkpointer
waits for it, because revoking it every few milliseconds would starve it.

**Searches.** The JDK's and cel-java's substring searches are quadratic and cannot be stopped. From 17 characters they now
use the Knuth-Morris-Pratt algorithm. RE2/J expands counted repetitions before its size can be read, so `PatternSize`
estimates it from the text.

**Tables.** Evicting compiled programs would have needed every lane to release its program. A lookup step instead holds a
handle, and a missing table looks like a costly step. Soft references were rejected, because they are cleared only when the heap
is full and for all pipelines alike.

**Planning.** A valid change of 100,000 nodes compiles for a long time, so no small time limit is possible. A plan above a
cost of 200 million starts again on the preview worker, and leaves the planning worker to reverts.

**Crashes.** A marker file written before each step would also blame a node for `kill -9` and power losses. Only a server that
halts itself or finds its shard hung reports the running node.

**Case folding.** RE2/J 1.8 mixes its own table of case orbits with the JDK's newer mappings, so `(?i)` over U+1C80 looped for
ever inside the compiler, where no meter runs. Refusing such ranges would refuse `(?i)[\x{100}-\x{10ffff}]`, which is valid.
`CaseOrbits` repairs the table instead, and a test checks every code point, so a JDK that adds such a character fails it.

**Previews.** The first version divided a stopped preview's time by its whole sample, and reported 1.9 ms for steps that took
116 ms. The sample is now evaluated in growing parts, and only the records that were started count.
