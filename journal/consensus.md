# Consensus: Ratis over the server mesh, behind an admission filter

## Problem

Raft assumes that a disk never forgets. Ours may come back empty, corrupt or restored from a backup, and the last case
cannot be detected locally. Ratis lets such a member vote.

## Options

| Option | Verdict |
| --- | --- |
| Ratis's gRPC transport; a restarted member rejoins under a new id; a full restart copies the best log | Not built. It needs a second port and TLS stack, two recovery paths, a membership change per restart and edits to Ratis's files. |
| Our own Ratis transport on the mesh, which filters calls | Chosen. One rule covers a single and a full restart, and Ratis's files stay untouched. |

The restarted member surveys `n/2 + 1` others, then acts as if it had voted in their highest term and held their most
advanced log. With three members the survey reaches everybody. With five, the one who is missed may still hold a vote
or an acknowledgement from before the restart, so the others ignore it up to the term that it reports later. That fence
rests on an argument and on one test of a 4-of-5 restart; no test constructs the race that it closes.

With the survey reduced to one member and no fence, `keepsWritesThatARestoredMemberHasForgotten` fails.

The cost: member names are fixed, and a restart while another of three is down waits for it or for an empty replacement.
[Planned restarts](planned-restarts.md) no longer wait.

## Bugs found

- **A Ratis linearizable read succeeds on a leader with no followers.** In 3.3.1, `ReadIndexHeartbeats` skips the
  heartbeat round when the commit index has been confirmed once before. `reportsAnUnknownOutcomeWithoutAMajority` found
  it on its first run. `confirmLeadership` now asks a majority for its term itself.
- The first fix kept the Ratis read to wait for the applied index. Its p99 was 210 ms, one heartbeat interval. Without
  the read it is 8.5 ms.
- From reading the source: a leader never lowers a follower's match index, so a wiped follower does not catch up. The
  transport restarts that follower's appender. And an appender can miss its signal between its check and its wait, so
  pending proposals wake the appenders every 5 ms. That showed no measurable gain in the runs below.
- **Ratis syncs neither a received snapshot nor any directory.** On an ext4 image, a follower's snapshot was empty after a
  power loss, and its log had been purged. From reading the source, a vote, a truncation and the checksum file that makes
  a snapshot the newest were not durable either. A crash during an installation could also leave no snapshot directory, or
  a last segment that refuses every next entry. `RaftFiles` syncs from Ratis's `pause` and `flush` callbacks and before a
  vote leaves the server, and repairs an interrupted installation at the next start.

## Measurements

Three members in one JVM on loopback, 1,500 sequential commands and 6 leader stops per run. The 32-core machine had a
load average of 34 in the first run and 45 in the second, so these are upper bounds and do not compare with each other.

| Run | Commit p50 / p99 / max | Confirmation p50 / p99 | Stopped leader to confirmed successor |
| --- | --- | --- | --- |
| With the Ratis read | 4.7 / 33 / 146 ms | 2.2 / 210 ms | 41–94 ms |
| Final | 7.9 / 34 / 226 ms | 0.9 / 8.5 ms | 106–160 ms |

Failover is shorter than the election timeout of 400–700 ms because a follower starts an election as soon as the
leader's host refuses a connection.
