# operator-74: a control server copied no table after one that did not fit

An independent test of the tables left 6 of 20 small ones missing. The repair gave up on a source after any failure. It now continues as long as the source answers.

Test: `TableServiceTest.repairContinuesAfterATableThatCannotBeCopied`.

**Cost.** None is known, and none was measured.
