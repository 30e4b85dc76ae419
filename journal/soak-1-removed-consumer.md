# soak-1: an emitter removed behind a window missed outputs (open)

`penstock bench soak` ran for an hour at `cf3be7ac`, with the default seed, on a busy machine. It delivered 85,527,989 of 85,529,900 expected outputs, and reported P1, P2 and P10 as violated.

The violations that it printed all belong to `bench21`, whose shape is `windowDiamond`. Three changes of the kind `remove_consumer`, at 908, 2,835 and 2,895 s, left the sibling emitters out of their scope.
The removed emitter lacks the records of up to 90 s before the change, and a sibling has them under the change's revision. So the windows were apparently not split, while the checker expected that.

It is not known whether the planner or the checker is wrong. A destination that leaves a window should split it, unless the windows are kept. The next step is to run the same change sequence on `bench21` alone and read the plan.

The run also had three change stalls of 9 to 13 s. [J46](J46-third-stall-of-the-soak.md) has what is known of them.
