# history-39: two routes behind an `explode` reordered a key at their sink

An independent test of the core routed even and odd elements through two emitters to one URL. With no change or fault, they arrived out of order.

The partition took rows with one record number for copies of each other. A row's order now includes its index in each `explode`, and so does a
lane's progress. Where merged inputs make those indexes decrease, a row counts as the highest one before it, so that no two lanes wait for each other.

Cost: each switch between emitters within a record takes a round trip to the sink.

Test: `SharedSinkTest.ordersTheCopiesOfAnExplodedRecord`.
