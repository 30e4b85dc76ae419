# new4-8: a replay delivered before it found an idle key

A review of the known issues found that a replay behind a `window` or `sort` with an idle key delivered, and only then had `exact: false`. A record could count twice.

Cause: The checks that depend on the records ran in the pass that delivers.

Fix: A first pass runs them and has no effect, and no part of the replay delivers or installs before all parts have passed it. The replay then fails with `refused: true`. `ReplayContext.reportGap` is the only way to become inexact.

Test: `RebuiltStateTest.isRefusedIfAKeyWasIdleInASortBeforeAWindow`.

Cost: One more evaluation for a path with a `window`, `sort` or `resample`. It was not timed.

Generator: `ReplayRun` accepted `exact: false`. It now requires that an inexact replay is refused and has delivered nothing.
