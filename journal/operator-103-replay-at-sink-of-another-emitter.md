# operator-103: a replay reused the ids that another emitter had at the sink

An independent test of the operator's tools found it, after an emitter had moved to a sink that another one had left, and with a
rejected record of an emitter that had moved beside another one.

**Cause.** A replay considered only its own emitter's suffixes, and an emitter's letter kept its stored id at any sink.

**Fix.** The replay appends the emitter's id if, in the record's revision, an emitter with other inputs could deliver the record there
with a plain id. An emitter's letters get the same suffix. The cost is that of [operator-102](operator-102-replay-after-restored-emitter.md).

**Open.** The history does not show where a repair has delivered, and replays store nothing. A fix needs a stored claim for each repair
that outlives its segment and emitter. That has not been attempted.

**Tests.** `RepairDestinationTest.replaysWithASuffixAtTheSinkOfAnotherEmitter`; `replaysWithASuffixWhereAnotherEmitterHasReplayed` is the expected failure.
