# operator-76: records passed a paused junction that an edit had given state

An independent test of the repairs found it. The edit replaces the node, and a discard retired the former one with its pause, although its consumers still had a backlog.
They now obey the pause of the junction that has taken its place.

Test: `JunctionRepairTest.keepsThePauseOfAJunctionThatAnEditHasGivenState`.

**Cost.** None is known, and none was measured.
