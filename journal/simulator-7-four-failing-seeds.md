# simulator-7: four seeds reorder a key between emitters

Seeds 201 to 3200 at `9bd93cc8` gave four violations of P8: 563, 773, 940 and 3108. In each, one emitter's record arrived after a later one
from another emitter. Seed 940 led to simulator-6 at an earlier commit, but here no discard of the overtaking emitter was accepted. In 3108 the
later record was planned for another destination.

The causes are not diagnosed, and no fix was tried. `FailingSeedTest` has the seeds as expected failures.
