# operator-31: `revert` undid half of a change whose new node had been renamed

An independent test reverted a change that had edited a junction and added an emitter, after that emitter's rename. The emitter
stayed, and the command succeeded. The draft took the absence of the old id to mean that the node was already removed.

It now searches the later changes for a rename of such a node, and answers 409 as for any other edit.

Test: `RepairTest.refusesToRevertTheAdditionOfARenamedNode`.

**Cost.** None is known, and none was measured.
