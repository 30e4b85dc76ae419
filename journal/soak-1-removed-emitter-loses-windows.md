# soak-1: a removed emitter loses its open windows if another has its address

The soak test reported missing windows, and an independent test reduced it: deleting one of two emitters at one address behind a `window` lost 1,000
of 1,000 acknowledged readings.

**Cause.** `WindowSplits` compared the sets of addresses behind the junction. The remaining emitter kept the address in both, so the plan said `keep`.

**Fix.** Each emitter is compared with itself. It stays if its node key is still behind the junction with the same sink. Only an emitter that joins in
the same change, with equal inputs and sink, replaces it, and at a native or S3 sink it also needs the same id. `Destinations` now has all comparisons
of the planner: the hash for sinks that can be one system, and keys for those that are one system or share an order.

**Test.** `SinkIdentityTest.splitsWindowsThatOneOfTwoEmittersOfAnAddressLeaves` and `keepsWindowsOnlyForAReplacementWithTheSameInputsAndStream`.

**Cost.** Those changes split the windows, so with `correctFor` they need `resetState`, as for any other emitter that leaves.

**Why no generator reached it.** The oracle `StreamRules` had the rule of the planner, and accepted the loss as an effect of `keep`. It now requires
the split.
