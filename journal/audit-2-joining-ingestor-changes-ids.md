# audit-2: connecting an ingestor to a keyed relay changes the ids of another

An independent test of the core connected `south` to a keyed relay with two emitters of one sink. All outputs of `north` at the first emitter got a
suffix, outside the scope. After two renames, 200 outputs had 100 ids.

**Cause.** `SuffixAssigner` chose suffixes for each ingestor alone, and the stream appended their concatenation to all of its records. Nothing checked
that result.

**Fix.** The ingestors that a stream mixes (`IngestorGroups`) get one suffix for each input and emitter, which must be free for each of them. Those
that were in the stream choose first, and `FormerSuffixes` gives them what the stream appended, also where 0.4.0 stored different ones. If a joining
ingestor forces another suffix, the others store it too, and so are in scope. The derivation of flows from stored nodes is unchanged. A suffix for
each stream was rejected, because repairs and replays read those by ingestor.

**Test.** `StreamSuffixTest`.

**Cost.** An ingestor that joins a stream can get another suffix than it had. The first edit of a stream whose suffixes 0.4.0 left unequal has all its
ingestors in scope.

**Why no generator reached it.** `GeneratedEditsTest` compares only flows by ingestor, and has no node that starts a stream. In the stream runs, a
reading reaches each sink once.
`StreamSuffixTest` now has random edits of keyed relays; all 4 seeds fail without the fix.
