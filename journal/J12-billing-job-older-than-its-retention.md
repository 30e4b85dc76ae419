# J12: a billing job that is older than its retention had no exact repair

A review of the manual found it. A replay with `correctFor` must install its state, and a `resample` needed every record since that state started.

Cause: The warm-up gave a `resample` no horizon, although one with `expireAfter` keeps no older read.

Fix: With `expireAfter`, it needs that time, `correctFor`, `every` and `maxClockSkew`. A `window` already had such a horizon.

Test: `ReplayHistoryTest.installsAResampleFromAWarmUpThatCoversItsExpiry`.

Cost: None.

No fix is possible without `expireAfter`: A key's next interval starts at its last read, which can be older than any retention. The live state had that read until the bad change passed a later one, and no log has it.
That replay is refused before any effect, and so is one without `--install-state`, whose versions the live step would use again.

Generator: The `replays` run retains every record of a `resample`.
