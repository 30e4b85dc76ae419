# Id suffixes for diamonds and shared destinations

## Problem

Two outputs of one record at one sink need different ids, but an output that is the only one must keep the source's id.
So a merge adds a suffix exactly where copies of one record can arrive on two inputs.

## Options for diamonds

1. **Enumerate paths.** Exact, and exponential in stacked diamonds. It is the tests' oracle.
2. **Keep, per flow, the routes that every path must have taken.** Linear, but it forgets too much at a merge. With a
   junction K on route `b` of J, the merge of `J:a` and `K:x` excludes `K:y`, although no single junction shows it.
3. **Search pairs of edges.** Step back from the deeper of the two until they leave the same node; they overlap unless
   they leave it by different routes. Memoized, this is exact and at most quadratic in the edges. Chosen.

The suffix is the input's full name, not its index, so reordering `inputs` changes no id.

## Two emitters, one destination

Suffixing the younger emitter fails when the older one is edited to join the younger one's destination: the younger
would enter the scope of a change that does not touch it. Removing the suffix when the other emitter goes has the same
fault. So the emitter whose flow is in scope gets the suffix, and it is stored per ingestor in the node until that flow
ends or the destination changes. A rename in one change never has both emitters in the graph, so it adds no suffix.

## Verification

After each random change, `GeneratedEditsTest` tries every combination of routes and checks that ids are distinct at
each destination, and that a merge has suffixes exactly where two inputs can carry one record. It fails in all four
seeds when the search ignores depth, and when shared destinations get no suffix.

## What that verification missed

It assumed that every output follows its record along one route. Two things do not.

**Windows that no record emits.** A heartbeat or a barrier reaches every junction, so two windows behind different routes
got one id. Treating every path through a window as overlapping would have fixed it, but changes signatures and puts a
suffix on ids that are unique already. Such a window is a new record, so its id now names the junction that made it, and
needs no analysis of paths.

**Repairs.** A redirect kept the suffixes of the old destination. The options were:

1. **Always add the emitter's suffix.** The usual redirect corrects an address, and a sink would then see ids that match no
   receipt, and both ids for what it had already.
2. **Compare with the current graph.** The other emitter may have been removed since, or may have arrived by a redirect
   itself.
3. **Rebuild the old graphs from the history.** It holds no redirects, and expires.
4. **Store a claim for each retired or replaced segment** for as long as an unretired segment shares a revision with it.
   Chosen. At most one emitter has the plain ids of a record at a destination.

A claim has the routes that all its records took, by junction signature. That is option 2 for diamonds: it can miss an
exclusion, which costs a needless suffix, and never invents one. Beyond a bound, claims are merged into wider ones, which
errs the same way.
