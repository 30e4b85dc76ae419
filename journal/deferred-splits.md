# Splitting many windows

**Problem.** A change with a window in scope emitted every open window before the barrier, and the gate waited for that. With 1M
open windows on a two-core server it stayed closed for 4.7, 5.4, 4.9 and 6.1 s.

| Option | Verdict |
| --- | --- |
| Emit the old windows after the barrier, under the old revision | Not built. Every node downstream would have to run two revisions of one flow at once. |
| Always emit them later, under the new revision | Wrong if the change also edits what follows the window. Its values would get half of the change. |
| Keep the old parts open until their interval ends | Rejected. Each change would add a part to every key. |
| Emit each old part with its key's next record, where the path from the window on is unedited | Chosen. The values are the same, a key has one old part at most, and it precedes the new one. |

The barrier stores its revision for the partition, and each key's entry has the revision that it was written under. A lower one means
that its windows are split. Epochs could not serve, because a partition that lags uses a lower epoch than it did before. Below 8,192
open keys the windows are emitted at the barrier as before, which keeps the revision and the ids of the previous release.

The same gate was then closed for 15, 0.5, 0.5 and 5 ms. The longer two were the first on their junction. A change that edits
the junction or a node after it, and a window that feeds another, still wait. `keepWindows` avoids that where the step is unchanged.

With the threshold lowered to 2 or 3 keys, 899 of 900 simulator seeds passed. The other one failed on a dead letter, and deferred no split.
When the stored revision was ignored, 29 of 200 seeds failed, with windows that mix logic.
