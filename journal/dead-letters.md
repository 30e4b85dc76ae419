# Quotas and compaction for dead letters

## Problem

All nodes share four dead-letter logs. One node's flood filled a log's share of the disk and stopped an unrelated junction.
Purging it freed nothing, because one older letter of a third node pinned the log: the disk kept 306 MiB instead of 40.

## Options

1. **A log for each pipeline.** Each pipeline would cost three more replicas, though most never fail, and a log created at
   the first failure would make the data plane wait for the control plane.
2. **Let the storage drop entries in the middle of a log.** Repair, adoption and the standby all rely on a log without holes.
3. **Copy the oldest letters to the end,** as a log-structured file system does. Chosen.

A copy keeps its first offset as its position, so order and page tokens survive. The state lists each node's entries in
extents of up to 64, with a count. Ranges of offsets would be smaller, but moving or reading one sparse node would scan
everything between its letters. Copying starts when the garbage exceeds half of the letters, so it writes at most two bytes
for each byte that it frees.

## Quota

A fixed 1 GiB was more than a small disk has, and the storage's equal share for each log cannot tell the pipelines in one
log apart. A log now gets an eighth of the disk, and a pipeline may use as much as is still free of that. The equal share
does not apply to these logs, because the backlog behind a blocked flood would otherwise close them to everyone.
