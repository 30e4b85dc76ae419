# operator-61: a replay used the id suffixes of the current revision

An independent test of the repairs found two cases. One is fixed.

An emitter that had a suffix at a shared sink left it, and returned once it was alone there. Its replay then used the plain ids,
which were those of the other emitter's outputs. From feature level 2, a change now notes where an emitter's suffix starts and ends
at a destination, in the ranges of operator-50. For a suffix from before level 2, the range starts at the flow's last change.

Open: an edit that adds or removes a merge changes the suffixes of its inputs, and a replay or reprocess uses the new ones. The same
holds if the emitter returns to a sink with a suffix that it lacked there, and for a reprocess if it returns without its suffix.
Retired node versions are not stored, and the history
has only definitions, so a fix must plan the earlier graph again to find where copies overlapped. That has not been attempted.

Tests: `ConfirmedCommandTest.replaysWithTheSuffixOfAnEarlierPeriodAtTheSink`, and the expected failure
`replaysWithTheIdsFromBeforeASecondInput`.
