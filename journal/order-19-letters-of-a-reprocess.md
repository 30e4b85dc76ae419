# order-19: a renamed junction's letters from a reprocess could not be replayed

An independent test of the later fixes found it. The fix of order-11 caused it. Such letters have no node key, and the node's own rename looked like one that gave its name away.

The refusal now needs an earlier holder of the name.

Test: `NodeIdentityTest.replaysTheLettersOfAReprocessAfterARename`.

**Cost.** None is known, and none was measured.
