# The rest of sorts10-3: a sort waited for a keyed relay that release 0.4.0 had removed

**Found by** the test of [sorts10-3](sorts10-3-restored-barrier-awaits-a-later-input.md).

**Symptom.** After the upgrade, the sort delivered its backlog from before the removal, and held all later records.

**Cause.** A key waits for each source that has sent it, until a `SourceChange` names the successor. A barrier of 0.4.0 has none, so the ingestor behind the relay stayed a source until `idleTimeout` or `maxHoldTime`.

**Fix.** Once a window or sort reads only ingestors, a re-keyed source without a stored change has that ingestor as its successor (`SliceLineage`).

**Test.** The pipeline `removed-relay` of `StoredFormatTest.continuesThePipelinesThatASwapHasStopped`, which was an expected failure.

**Cost.** None. If the junction also reads another stream, a key that such a relay has sent still waits once for those timeouts.
