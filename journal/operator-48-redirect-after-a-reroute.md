# operator-48: a redirect missed its emitter's retired segment

An independent test of the operator's tools moved an emitter, let it deliver, and rerouted it behind a paused junction. The check bounds a retired segment by the
cursor of its successor, which did not exist yet.

Behind a junction's log, a later segment that has closed or retired now counts as having sent. The cost is that of [operator-47](operator-47-redirect-after-an-idle-release.md).

Test: `MovedBacklogTest.refusesARedirectAfterARerouteBehindAPausedJunction`.
