# simulator-25: a sort released records before a lagging input's earlier one

Found by the random simulator (`-Dsimulation.sharedKeys=true`, seed 1428, with the fix of simulator-9). Open, with no scripted test, and no fix was tried.

Three ingestors feed a `sort`. While the key's owner was paused, revision 14 edited a second input, revision 15 the third, and revision 16 a later node. After the resume,
the owner's barrier 16 released records of the third ingestor, and an older, punctual record of the second became a dead letter.

The probable cause, from the outputs alone: the owner emits every window of an earlier epoch before its barrier (`WindowEpochs.mayOwnSplitWindows`), although a partition
in the scope of revision 14 has yet to scan the key and move the windows outside that scope into the new epoch.
