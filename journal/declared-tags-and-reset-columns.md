# An emitter declares its tags and reset columns (S12)

**Problem.** K6, connectors-49 and connectors-62 each came from a guess: which fields identify a point, and which columns the emitter
owns. Their own entries show that neither types nor history decide that.

**Decision.** `tags` is a part of the emitter's logic, so a backlog keeps its series. `resetColumns` is a sink property, and applies to the
next correction. The planner asks for both (`PointTags`, `RemovedColumns`). The revision ranges of fields, the lists of former tables
and of deleted emitters, and the sampling warning are deleted.

**Counterexamples to the rule as written.**

| Case | Options | Choice |
| --- | --- | --- |
| An ingestor gains `channel: int`, and the change does not edit the emitter. | Exempt it, as an unedited node; or refuse. | Refuse. The exemption is K6 itself. |
| `resetColumns: [a]` exists, and a later change removes `b`. | Accept, because the property is present; or ask again. | Ask again. `keepColumns` is the answer that leaves the list unchanged. |
| A faulty change adds a field, is reverted and replayed. A revert may not be refused, so the wrong column would stay, unreported. | Reset it, which is a guess; or report it. | The stored sink keeps the names without a decision, and a correction counts a failure for a row with such a value. The lists that 0.3.0 stored are read the same way, without a conversion. |
| `tags: []` exists, and a later change adds `channel: int`. | A second list of fields that are not tags; or accept. | Accept. The second list would have to name every counter, and the manual says that `tags` is complete. |

The planner recognizes a revert as a change all of whose definitions are earlier ones, so an `apply` of an earlier file is exempt too.

**Series of windows (public-2).** `_output` now has only the suffix after the last window. The parts of a split window therefore share a
series, and their first records can have one time. So every partial window gets the time offset, and not only one whose time is a bound.
