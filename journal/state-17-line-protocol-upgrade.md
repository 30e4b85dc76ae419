# state-17: an upgrade changed the lines of an unchanged emitter

**Found by** an independent test of the fix of [connectors-4](connectors-4-key-tag.md), which caused it.

**How it showed.** A record that was delivered before and after an unfinalized upgrade had the tag `_series` only the second time.

**Cause.** The key's fields were traced whenever a flow was built, also when a stored command was replayed.

**Fix.** The leader selects the rule in the emitter's `expressionVersion`, at feature level 2, when its logic or input schema changes.

**Cost.** An existing emitter keeps connectors-4 until then.

**Test.** `KeyTracingTest`.
