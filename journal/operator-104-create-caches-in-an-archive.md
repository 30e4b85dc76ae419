# operator-104: `create-caches` failed in an unpacked archive

**Found by** an independent test of the operator's tools. The command exited with 1, and wrote no cache.

**Cause.** The retry of a cache's creation truncates its log first, and an archive has no directory `cache` yet. 0.2.0 was not affected.

**Fix.** The command creates the directory. It costs nothing.

**Test.** `bin/test-tutorial` runs the command in the unpacked archive.
