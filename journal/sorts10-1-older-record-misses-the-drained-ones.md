# sorts10-1: after a drain, an older record missed the drained ones in a later sort or session

**Found by** an independent test of the fix of [sorts7-3](sorts7-3-sink-joins-after-a-drain.md), of which it is a regression.

**Symptom.** A filter edit drained the first of two sorts with equal timeouts, which needs no option. Every meter then arrived as minutes 5, 3. A session in place of the second sort was split.

**Cause.** Such a drain is harmless only if an older record leaves the first sort at once. It was now held for a full timeout, while the drained one timed out in the later step.

**Fix.** The planner marks a drain that a later step has to make up for (`Release.DRAIN_INTO_HOLDER`). After it, older records leave at once, also in a replay. After any other drain they are sorted.

**Test.** `SortedOrderTest.passesAnOlderRecordBeforeTheDrainedOnesTimeOutInALaterStep` and `refusesANewSinkOfASortThatIsDrainedIntoALaterStep`.

**Cost.** One stored enum value. A sink that joins the first sort in the change with such a drain needs `allowReorder` again. One that joins in a later change, within `lateness`, could get those older records unsorted, until [the rest of sorts7-3](sorts7-3-sink-joins-after-a-drain-into-a-holder.md) was fixed.

**Why no generator reached it.** The checker of `streams` excuses the order behind two sorts if a key can have been idle.
