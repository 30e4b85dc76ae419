# simulator-2: a row from a `sort` let other emitters overtake a record

The whole-cluster simulator found it, once it generated `sort` and checked the order at shared sinks in graphs with windows. No release has it.
Two emitters that were behind no window reordered a key, while a third emitter of their sink finished a segment behind a `sort`.

A released row has the number of the record that releases it. The partition's primary took it for a copy of that record, so its
acknowledgement ended the wait for the record itself.

A member's ranges now include their closing revision, and a row outside them has its own position in the key's queue, before that record. It costs one field per range in a slice.

Test: `SharedSinkTest.countsNoReleasedRowAsACopyOfTheReleasingRecord`.
