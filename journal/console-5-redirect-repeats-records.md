# console-5: a redirect out of order repeated everything delivered since the move

**Found by** an independent test of the console.

**How it showed.** A dead sink's address was corrected, and the 210 records left behind were redirected 95 s later. The new sink also received
the 9,720 records of those seconds again.

**Cause.** It was in the engine. After the redirected segment, the lane passed the barrier and adopted the next segment's cursors as new,
although the former generation's lane for that destination had advanced them.

**Fix.** An emitter's lane asks the log for the cursors of each segment that existed when the lane started.

**Cost.** One round trip for each such segment, after a failover or a repair.

**Test.** `ReturnedBacklogTest.repeatsNoLaterSegmentAfterARedirectOutOfOrder`.
