# connectors-100, -101, -104, -105: tags from field names stalled emitters, and merged or doubled points

**Found by** independent tests of an attempt to fix [K6](K6-merged-points.md), which caused them.

**How it showed.** With a hash of fields such as `site_id` and `tariff` in `_series`, 40,000 sites exceeded InfluxDB's 100,000 values for a tag, and the
emitter stalled (100). A replay that corrected `tariff` left both points (101). With fewer names and a bounded code in `_output`, codes
collided (104), and their product with the outputs of `explode` exceeded the limit again (105).

**Cause.** A name shows neither how many values a field has, nor whether a record with another value is a correction.

**Fix.** The attempt was undone, so K6 is open.

**Test.** `testing/known-bugs/run.py K6` is the expected failure again.
