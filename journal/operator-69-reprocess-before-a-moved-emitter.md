# operator-69: a reprocess sent new values to an emitter's former sink

An independent test of the repairs changed a stateful junction's unit and its emitter's sink together. A reprocess of the junction sent all new values to the
former sink. The check for edits behind the junction ignored emitters. It now compares their destination, format and headers, and notices a removal.

Cost: the command needs a redirect first, or `allowMixedRevisions`.

Test: `RevisionMixTest.refusesNewStepsInFrontOfAFormerSink`.
