# seeds-1d: the checker refused a reprocess that moved a copy to another emitter

Seed 5240036 of `shards` at 0118ca51 reported two outputs with one id. No promise was broken: the run reprocesses with `allowMixedRevisions`, which
accepts that a record which changes sides reaches both emitters. The leader refuses that reprocess without the option.

**Cause.** `ReprocessChecker.isCorrection` compared record keys, which contain the emitter.

**Fix.** It also accepts an output that only a reprocess produces, if the other emitter no longer produces that copy under the reprocess's revision. Two emitters that both produce it still fail,
and each output is still checked against its own emitter. At that commit the seed fails without this edit, and passes with it.
