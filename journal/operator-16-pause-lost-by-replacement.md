# operator-16: a paused junction resumed when an edit gave it state

An independent test of the operator's commands found it. Such an edit replaces the node, and the new one started without a pause.

A node now inherits the pause of the one that it replaces. A field of the commit selects that from feature level 2, so stored changes
replay as before.

Test: `JunctionRepairTest.keepsThePauseWhenAnEditAddsState`.

**Cost.** One more field in the commit, from feature level 2.
