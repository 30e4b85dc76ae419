# history-52: a sink that was rewired around a shared `sort` lost or repeated the held records

An independent test of recorded histories found it. Two emitters read one `sort`. A change connected one to the ingestor instead, and it never received the held records. In reverse, it received them twice under different ids.

The `sort` was split only if all its destinations ended ([K30](K30-state-and-windows-across-a-change.md)).

From feature level 2, the plan also splits a `sort` if a destination joins or leaves it while the ingestor reaches that destination in both revisions (`StateEffects`). The `sort` remembers what it has released, so the other sinks stay sorted.

Cost: the other sinks get the held records early, and wait for a lagging input at the barrier. A later record that is older than a released one is a dead letter, as after an edit upstream.
That was preferred to a silent gap in a sink that continues. A `window` is not split, because its outputs are new records.

Test: `StateChangeTest.deliversEachRecordOnceToASinkThatIsRewiredAroundASharedSort`.
