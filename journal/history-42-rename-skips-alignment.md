# history-42: after a rename, a backlog saw state that later logic had written

An independent test of recorded histories found this gap in the fix of state-36. Two flows were compared by node names, so an edited and renamed node seemed not to be shared.

A segment now also waits if it passes a node that the lagging flow has gained since its backlog. Cost: it waits too if that node is new and not renamed.

Test: `BarrierAlignmentTest.hidesTheLaterLogicOfARenamedNodeFromItsBacklog`.
