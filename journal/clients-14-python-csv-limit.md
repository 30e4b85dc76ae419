# clients-14: the Python sink refused a CSV value above 128 KiB

Found by an independent test of the clients. Its emitter stalled.

**Cause and fix.** The `csv` module has a default limit per field, which the sink now raises to the size of the body.

**Test.** `test_sink_accepts_a_large_csv_value`.

**Cost.** None is known, and none was measured.
