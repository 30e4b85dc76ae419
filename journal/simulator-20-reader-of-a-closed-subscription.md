# simulator-20: a reader waited on a closed subscription

Found by the random simulator (seed 13446 of commit 671b356d). A removed emitter never read the last entries of a removed `sort`, so the change did not retire.

**Cause.** The flushed entry exceeded the subscription's window, so the reader took a loan. The idle check of an earlier entry ran before it arrived,
and closed the subscription without waking the reader. Nothing else woke that lane, so it never subscribed again.

**Fix.** The idle check wakes the readers if the loan's entry has not arrived. A new subscription has no idle check before its first entry, so this does not repeat.

**Cost.** That entry may be sent twice.

**Test.** `LargeBacklogsTest.fetchesALargeEntryThatIsInFlightAtTheIdleCheck`.
