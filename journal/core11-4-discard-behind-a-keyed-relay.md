# core11-4: a discard behind a keyed relay left a window complete

**Found by** an independent test of the core. A window had 2 of 4 records and `partial: false`.

**Cause.** A gap had the time of the discarded entry. In a keyed relay's stream, that is the time up to which all inputs have been read, which lags behind the rows after a quiet period or beside a paused input.

**Fix.** A gap has the latest ingest time of its rows. The entry that marks it carries that time through further junctions (body tag 4), and so does a relay's frame.

**Rejected.** The clock of the window's server is also an upper bound, but it would mark every window of a lagging junction.

**Test.** `PartitionedWindowTest.windowIsPartialAfterADiscardBehindARelayWhoseTimeLags`, for a discard at the window, before a second junction and before a second relay.
A first version passed without the fix, because the change that delimited its discard made the window partial anyway.

**Cost.** A discard behind a `window`, `sort` or keyed relay decodes the entries that it drops.
