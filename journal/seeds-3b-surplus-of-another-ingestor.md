# seeds-3b: a replay counted right outputs of another ingestor as surplus

**Found by** seed 24 of the simulator's `replays` run, at `6e72a4da`. The replay counted 14 intervals, and so would have been reported as inexact.

**Cause.** For an ingestor outside the bad change's scope, the evaluation of the delivered outputs started the range at the commit. The replay starts it at the first entry of the range, and did not register what it had emitted between the two.

**Fix.** Both start at that entry. Before it, no record has passed the bad change.

**Test.** That seed, at that commit. It has no scripted test.
