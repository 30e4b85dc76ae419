# The promise check expected no scope for an edit of `source.identity`

**Found by** an independent test of the upgrade, whose run of the scenario `mqtt` reported P10 seven times.

**Cause.** The check's model ignored all of `source`, as the manual of 0.2.0 did. `source.options` and `source.identity` now belong to the revision,
so adding or removing an MQTT source puts the ingestor's flows in scope. The product was right.

**Fix.** The model includes both properties. It still requires the planned and the committed scope to equal its own.
