# storage-1: full control disks erased the graph, and the data servers then deleted their logs

Found by an independent test of storage and membership.

**Symptom.** An election on full disks left no leader, also after space was freed. Each restart moved the control state
to `control.unreadable-*`, the log advised `--bootstrap`, and after that none of 1,000 acknowledged records arrived.

**Cause.** Ratis replaces its term file even if the write failed, and then stops electing without closing. `RaftMember`
took every start-up failure for unreadable state. A data server deleted whatever its first slice did not name.

**Fix.**

- `RaftRepair` rebuilds the term, membership and checksum files. Only missing entries set the state aside.
- A member halts if it cannot store its term or an entry. The first version compared the terms once, under the division's
  lock. An election does not hold that lock, so `StoredFormatTest` halted a healthy server. A stale term now counts after 30 s.
- The first registration gives the control state a history id. A server records it before its first log, and while it has
  logs it joins no other history. Clusters and directories of 0.2.0 have id 0, which no later bootstrap gets.
- An older backup of the same history has the same id. So a data server also records the latest revision, its commit time and the
  generations of its logs (`ObservedState`), and a leader refuses a server that has seen more than its state holds. The commit time
  keeps the refusal in force when the restored state reaches that revision number again.
- A failed `replaceFile` deletes its temporary file, and tables leave 32 MiB free.

**Cost.** A start reads the Raft log twice more. Data directories with logs must be emptied to join a new cluster. A data
server replaces one small file, in the background, after each change or move that reaches it.

**Tests.** `RatisConsensusTest.keepsTheStateWhenARedundantFileIsEmptyOnEveryMember` and
`haltsAndKeepsTheStateWhenTheTermCannotBeStored`; `ControlRecoveryTest.keepsTheLogsUnderTheControlStateOfAnotherBootstrap`
and `keepsTheLogsUnderAnOlderBackupOfTheControlState`.
