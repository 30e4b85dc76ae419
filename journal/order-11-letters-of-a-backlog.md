# order-11: a replay ran dead letters through the former owner of their name

An independent test of the fixes for order and renames found it. A letter has the name of its node at the time of writing, but the fix of leads-7 resolved that name at the record's revision.

A letter now stores its node's key, in about 10 bytes. The name decides only if that key has left the graph, and then a name that a rename has given to another node is refused.

Test: `NodeIdentityTest.replaysTheLettersOfABacklogUnderANameThatAnotherNodeHad` and `replaysNoLetterOfARemovedNodeThroughOneThatTookItsName`.

**Cost.** About 10 bytes in each dead letter.
