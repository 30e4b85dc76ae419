# stress-6: an edit of a relay with 140,000 flows deposed one leader after another

An independent stress test found it, with 350 ingestors and 400 consumers. Adding 50 consumers often caused an election too. It is
partly fixed.

Preparing, applying and publishing a change take time in proportion to its flows, and ran on the loop that carries Raft's messages and
the heartbeats. The state machine and the leader now have a thread of their own. `ConsensusProxy` connects it to consensus, and drops a
call from a term that has ended meanwhile. That costs two hand-offs between threads for each message and command.

The graph now grows to 400 consumers without an election. What remains:

- With 768 MiB of heap, the edit of the relay fills the leader's heap. A full collection of 1 s causes an election, and the edit gets 503.
- With 2 GiB it causes no election and is active after 31 s, but one unrelated change waited 13.6 s. The machine was overloaded.

In `RatisConsensusTest`, `answersConsensusWhileEveryStateMachineIsBusy` and `dropsAProposalOfAStateMachineThatHasMissedALeaderChange`
show the fix.

An expected failure in `ControlKnownBugsTest` shows the remaining cause on a small graph:
an edit has one item for each pair of an ingestor and a consumer.
