# leads-7: dead letters could not be replayed after a rename

An independent test renamed a junction with dead letters, or its ingestor, and no replay delivered them. A replay needed a live
node with the letters' id, and a flow from the ingestor in each letter's id. If the name had passed to another node, the letters
ran through that one, to its sinks.

A replay now follows the renames after each letter's revision. If the letter's ingestor no longer reaches the node, it uses the
flow of an ingestor that was added or replaced since. Each page costs a search of the history. A rename that has left the history
is not followed.

Test: `NodeIdentityTest.replaysLettersThroughTheRenamedNodeThatWroteThem`.
