# state-5: the copies of an exploded record were reordered where routes merge

An independent test of the junction steps found it: register deltas behind a peak and an off-peak route were wrong. A merge
ordered the rows of one record by input, and restored only the order of windows.

Inputs that have no copy in common are now merged by their copy numbers, also within one window. Inputs that repeat a copy, as
in a diamond without routes, stay in `inputs` order, which the reference evaluators expect.

No node version selects this, so running graphs get it at once. A merge sets no id or content, and a stateful junction logs what
it has computed from an order. Two things do depend on the order within one record, and could differ between releases while both
run: which copies fail beyond a stateless junction's limit of 131,072 outputs or 20 MiB for one record, and which dead letters of one
record were written when a task moves in the middle of them.

Cost: parsing the suffixes of a record whose copies arrive on several inputs.

Test: `CopyOrderTest`.
