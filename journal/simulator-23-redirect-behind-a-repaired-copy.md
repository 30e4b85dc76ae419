# simulator-23: a backlog was redirected behind an emitter that had discarded its copies

The simulator found it in seed 14906 at `671b356d`. The check of a redirect trusted an emitter that receives the same records, as the partition did in simulator-6.
It now refuses if a repair of that emitter has affected them. The cost is `allowReorder` in that case.

Seed 26922 of the same run reordered two emitters behind a window that one change had redirected to one sink. That looks like the remainder of K4, and was not traced.

Test: `RedirectOrderTest.refusesToFollowACopyWhoseBacklogWasDiscarded`.
