# Record numbers that survive a restore

## Problem

An id is a partition id and a record number. After every replica was restored from one cold backup, the partition counted
on from the backup. Five new readings got the ids of five lost ones, and PostgreSQL skipped them without an error. No
server can detect this, because the disks are consistent with each other. A log with one replica needs only one restored
disk.

## Options

The native clients of version 0.1.0 compute an id from the partition id that they sent and one 64-bit number. So whatever
distinguishes two histories has to be in that number, and a new prefix for each generation is ruled out.

1. **A random epoch in the high bits, the count in the low bits.** Counts stay differences modulo 2^36, so no format changes.
   But 27 random bits make even one history unique only with a probability, which it is by construction today.
2. **A random jump forward.** One history stays increasing. Jumps of 2^46 allow only 130,000 generations, and a lost history
   of 10^9 records overlaps with a probability of about 3e-5.
3. **Continue at the wall clock in nanoseconds.** A partition accepts less than one record per nanosecond, so all lost
   numbers are below the clock. If the clock is behind the numbers, option 2 with 2^40 is the fallback. Chosen.

Every generation but the first jumps. Jumping only after a restart would keep more ids short, but the first primary after
a restore can fail before its jump commits, and its successor cannot tell. The price is 19 digits in each id after a
partition's first failover or move. Two clusters that are started from one backup at the same instant can still overlap:
a difference of one second separates them for 10^9 records.

Backlogs were differences of record numbers. Each log now derives the size of the gaps from its own entries, and keeps it
in the mark, which needed a second version of the entry header.

Partition ids have 53 random bits, so independent clusters do not share ids.
