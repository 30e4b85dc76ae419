# J6: beyond 4 MiB of one key's windows, the oldest could not be corrected

A review of the documented limits found it. With records of 100 KB, a correction of the 50th latest window left on the route `late`, although it was within `correctFor`.

**Cause.** A repartitioning and a replay's installation copied a key's retained windows inside its entry, so `RetainedWindows` deleted those beyond 4 MiB.

**Fix.** A scan copies them as entries of their own, before their key's entry. A key that has its entry therefore has all of them. A lookup still inlines up to 4 MiB, and a larger key waits for the scan.

**Tests.** `StepKnownBugsTest.correctsAWindowWithinCorrectFor` and `correctsAWindowDuringARepartitioning`. The generators' keys have a few KiB.

**Cost.** Only `correctFor` bounds a key's state. After an edit of `partitions`, a record of a large key delays its partition until the scan has copied that key.
The entry lists each run of consecutive windows, so those are limited to 262,144.
