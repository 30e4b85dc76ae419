# Ids of a backlog that follows its emitter

A change with `redirectBacklog` keeps the backlog's ids unless another emitter may have used them at the new sink. An independent test found two cases in which
that check saw no other emitter, so a sink that drops duplicates lost an output:

1. One change moves two emitters to the same sink. The check read only the state before the change.
2. One of the emitters was behind a `sort` that has since been deleted. The check looked up a stream's ingestors in the current graph.

Both were guesses that ids cannot collide. Now the moves of one change see each other, and the stream of a `sort` or of a deleted node counts as sharing records with every other.

A wider rule was considered: ask whenever any other emitter has used the sink. It was not taken, because moving one of 350 pipelines to a common sink would then
always need a declaration, although two ingestors never share an id. The narrower rule still asks needlessly for sorts of unrelated ingestors.
