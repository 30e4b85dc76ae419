# connectors-4: meters overwrote each other in InfluxDB

**Found by** an independent test of the connectors.

**How it showed.** With the `int` key `meter`, meters 7 and 1 on feeder "7" and phase "1" became one point.

**Cause.** The encoder knew the key's values and not its field, so it omitted the key's tag whenever any tag had the same text. In the same way,
a dropped key was revealed as `_key` if another number happened to equal it.

**Fix.** `KeyTracing` follows the key through `set` and `drop`, and the emitter's node version records the fields that hold it. Only those stand for
the key. Always writing `_key` would have been simpler, but would have started a new series for every existing meter.

**Cost.** One added field. An emitter from before feature level 2 keeps the former rule until its logic or its input schema changes
([state-17](state-17-line-protocol-upgrade.md)). A key that
survives only through a computed field with another name, such as `id: meter.trim()`, now also gets `_series`.

**Test.** `InfluxTest.keepsKeysApartThatEqualTheValueOfAnotherField`.
