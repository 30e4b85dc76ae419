# stress-4: a slice above 96 MiB stopped the control plane at the next election

An independent stress test found it. 100 ingestors with 500 fields fed 100 consumers. Every change succeeded, but after a restart of the
leader none did again, so the graph could not be reduced either.

## Cause

A session's first update was one message, with both schemas for each flow: 124 MB. The network resets a session at 96 MiB, and the leader
encoded the message again after each hello, on the loop that runs consensus.

## Fix

The leader renders and sends an update in parts of about 1 MiB or 4,096 keys, one for each loop task and at most eight unacknowledged.
The server collects them and applies them with the last one. Node versions that differ only upstream share one copy of their logic and
schemas in each part (`ProgramTable`), and in snapshots (`StoredFlows`). One item is never divided.

## Cost

Each item is encoded twice, once to measure it. A server that still runs 0.2.0 gets its updates whole. The snapshot's layout changes at
feature level 2.

## Test

`LargeSliceTest` and `StoredSnapshotTest.storesTheLogicOfManyNodeVersionsOnce`. In the reproduction, changes now resume within 1.2 s.
