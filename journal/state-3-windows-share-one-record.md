# state-3: the windows of thousands of keys shared one record's limits in the next junction

An independent test of the junction steps found it. An edit split 4,000 windows, and 3,000 became dead letters of the next
stateful junction. K21, a suspended flow when the nodes in between expanded them beyond 32 MiB, had the same cause.

A log has one entry for each position, and a sweep or a flush put all its windows at one position. The next log owner could not
divide them.

- A sweep now has an entry of its own, before the records of the partition's entry. The ids keep their form, but derive from
  the first record of the batch instead of the last.
- Such an entry, and each step of a flush, leaves a free position for each row (`WindowPositions`).
- A log owner divides the rows like a batch and appends each part at the position of its last row (`WindowRows`). Its successor
  computes the remaining rows from the head of the log, so no format changes.

Staging the state of several parts for one entry was considered and dropped, because it leaves the output unbounded.

The feature level selects this, and not the node version. Logged outputs are never recomputed, but a 0.2.0 successor would count a
partly processed entry again, and could repeat a sweep's ids. At level 1 the bug therefore remains.

Costs and what remains:

- A junction with a window makes two calls for each entry of a partition, and appends two entries if the sweep changes anything.
- The parts lie before the undivided entry, so they overtook windows of the same key on another branch of a diamond. The merge now cuts that entry at the
  part's last window, which the ids identify (`WindowCutter`). A node that divides the merged rows again takes them in the same order. A log owner stores the cut with its output. Holding back the cursors instead would have stopped the
  dividing junction at its backlog limit. The order can still change if both branches divide, and one has first lost or gained rows in another log.
- A barrier has about a million positions. Beyond 524,288 windows of a partition, a growing number share one.

Test: `ManyDueKeysTest`, with failovers between the parts. `keepsTheOrderOfAKeyWhoseWindowsPassTwoDividingJunctions` has the rest as an expected failure.
