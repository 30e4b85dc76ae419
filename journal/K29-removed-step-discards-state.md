# K29: removing a stateful step discarded its state without `resetState`

An independent review of 0.2.0 found it. After an edit that dropped a `state` step by mistake, the revert started the totals again, and a
restored `deduplicate` passed duplicates. The planner took the removal as proof of intent, and a client of the API sees no plan.

`StateRemovals` now refuses such an edit without `resetState`, also for the junction's last stateful step. A junction remembers a hash of
its logic from before each added part, so a revert or a rollback of the addition needs no flag. Windows are exempt, because the change emits them.
Only validation changes, so no node version selects it.

Cost: a program that removes a variable or a `deduplicate` must now send `resetState`. So must the revert of an addition that 0.2.0 planned.
The original reproduction expects the totals to survive the revert, and now stops at the refusal.

Test: `StateRemovalTest`. One case each of `StateIdentityTest` and `StateChangeTest` now sends the flag.

A later review found that an edit which turned the junction into a relay escaped the check. It now covers every kind of node, and still allows the
revert to an earlier relay. Test: `StateRemovalTest.refusesARelayOfTheSameNameUnlessItRestoresTheEarlierNode`.
