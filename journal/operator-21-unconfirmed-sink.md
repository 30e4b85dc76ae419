# operator-21: a redirect asked about one sink and delivered to another

An independent test moved an emitter while the question of `backlog redirect` was open. The request named no sink, so the
server took the current one. `reprocess`, `discard` and `replay` were as unbound.

These requests now carry the `revision` that was shown, and get 409 if a later change has had the node in scope. Other changes
do not matter. From feature level 2 the state machine repeats the check for backlog repairs. `destinations` makes the API
refuse one after another operator's redirect.

Cost: a replay stops when its emitter's flows change, and continues with `--resume`.

Test: `ConfirmedCommandTest.redirectsOnlyWhatWasShownAndConfirmsARepetition`.
