# order-15: a redirect reordered the former keys of a replaced ingestor

An independent test of the fixes for order and renames found it. The fix of order-6 asked whether a sibling selects whole keys only for the new key. It now also requires the same `key` before and after.

Test: `RedirectOrderTest.refusesToFollowAnEmitterThatSelectsByALaterKey`.

**Cost.** More redirects need `--allow-reorder`.
