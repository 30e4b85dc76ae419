# leads12-4: after `declare-lost`, a window repeats its id with other content

**Found.** An independent test of the operator's tools saw it once. It repeats in the simulator: a window arrives with `recordCount: 2`, and again with 1, both with `partial: false`. That breaks P4.

**Cause.** The junction's log continues from a lagging replica, in whose state the window is open. Its input has released the later records, so they are not counted again.

**Not fixed, and not tried.** No remaining replica knows which windows were emitted. A new id for each open window would keep P4, but a sink would then count
the records of an emitted one twice. An exact fix reads the lost range again from the ingestor's retention, in the same order.

**Test.** `DeclaredLossTest.repeatsNoWindowIdWithOtherContent`, an expected failure.
