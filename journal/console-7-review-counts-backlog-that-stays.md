# console-7: a review counted backlog as redirected that stayed behind

**Found by** an independent test of the console.

**How it showed.** An emitter was moved, moved back, and moved again with `redirectBacklog`. The review promised 1,180 records to the new
sink, and 690 of them stayed. `plan` printed the same count.

**Cause.** The preview had one count for an emitter, but the commit leaves the segments that were overtaken at the new sink.

**Fix.** `PreviewBacklogs` groups a moved emitter's segments by the commit's rule, and names each sink at which records stay. It also finds the
new definition by node key, so an emitter that is renamed and moved at once counts as moved.

**Cost.** One more query of the leader for each moved emitter with a backlog. An emitter can have several entries in `backlogs`.

**Test.** In `accuracy.test.js`: "names the backlog that a redirecting change leaves at an earlier sink".
