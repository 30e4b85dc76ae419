# suspects-14: a new identifying field merges InfluxDB points

An independent test of suspected bugs added `channel: int` before an emitter with `tags: [phase]`. InfluxDB kept 20 of 60 readings.

**Cause.** Any `tags` counted as the decision for all later fields.

**Fix.** An emitter's first `tags` decides on the fields that it has then. Each later one must be in `tags` or in the new property `valueFields`.

**Test.** `EmitterDeclarationsTest.requiresADecisionForEachFieldThatAnEmitterWithTagsGains`.

**Cost.** A change that adds such a field must also edit the emitter.

**Why no generator reached it.** No checker compares points.
