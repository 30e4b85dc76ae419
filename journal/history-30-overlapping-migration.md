# history-30: a redirect reordered a key that another emitter had gained first

An independent check of the promises widened one emitter's filter, deleted the other emitter in the next change, and redirected its backlog. The order check
took two different filters for disjoint.

Any selection that began after the backlog now conflicts, unless it is another route of the same junction. So emitters behind different filters must move to a common sink in one
change, or with `--allow-reorder`.

Test: `RedirectOrderTest.refusesAChangeAfterAnotherFilterHasGainedItsKeys`.

**Cost.** Some redirects between emitters with different filters now need `--allow-reorder`.
