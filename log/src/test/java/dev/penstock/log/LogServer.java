package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.simulation.SimulatedProcess;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One process of a {@link LogCluster}. It reads every committed entry, as a warm standby does. */
final class LogServer implements LogService.Listener {
  final SimulatedProcess process;
  final long incarnation;
  final ReplicaManager service;
  final Map<Long, ReplicatedLog> serving = new LinkedHashMap<>();
  final Map<Long, LogStatus> statuses = new HashMap<>();
  final Map<Long, LogAssignment> slice = new LinkedHashMap<>();
  boolean isRegistered;
  boolean hasCompleteSlice;
  int diskReadCount;

  private final HistoryChecker checker;
  private final Consumer<LogStatus> statusListener;
  private final Map<Long, Reader> readers = new LinkedHashMap<>();
  private final Map<Long, TreeMap<Long, byte[]>> uncommitted = new HashMap<>();

  LogServer(
      SimulatedProcess process,
      LogConfig config,
      HistoryChecker checker,
      Consumer<LogStatus> statusListener) {
    this.statusListener = statusListener;
    this.process = process;
    this.checker = checker;
    this.incarnation = process.getRandom().nextLong();
    this.service =
        new ReplicaManager(
            process, process.getNetwork(), process.getDisk(), incarnation, config, this);
  }

  long appendEntry(long logId, int byteCount) {
    byte[] payload = new byte[byteCount];
    process.getRandom().nextBytes(payload);
    long offset = serving.get(logId).append(payload, false);
    uncommitted.get(logId).put(offset, payload);
    return offset;
  }

  void releaseBefore(long logId, long offset) {
    checker.recordRelease(logId, OffsetRanges.of(0, offset));
    serving.get(logId).releaseBefore(offset);
  }

  void releaseRanges(long logId, OffsetRanges ranges) {
    checker.recordRelease(logId, ranges);
    serving.get(logId).releaseRanges(ranges);
  }

  ReplicatedLog getLog(long logId) {
    return readers.get(logId).log;
  }

  long getReadOffset(long logId) {
    return readers.containsKey(logId) ? readers.get(logId).offset : 0;
  }

  /** Reads every unreleased entry again. */
  void restartReaders() {
    for (Reader reader : List.copyOf(readers.values())) {
      readers.remove(reader.log.getLogId());
      onCommit(reader.log);
    }
  }

  void removeLog(long logId) {
    slice.remove(logId);
    service.removeLog(logId);
    readers.remove(logId);
    statuses.remove(logId);
  }

  @Override
  public void onServing(ReplicatedLog log) {
    assertThat(serving.put(log.getLogId(), log)).isNull();
    assertThat(log.getCommitOffset()).isEqualTo(log.getEndOffset());
    checker.checkServing(log.getLogId(), log.getGeneration(), log.getCommitOffset());
    checker.recordEntry(log.getLogId(), log.getCommitOffset() - 1, new byte[0]);
    uncommitted.put(log.getLogId(), new TreeMap<>());
  }

  @Override
  public void onDeposed(ReplicatedLog log) {
    assertThat(serving.remove(log.getLogId())).isNotNull();
  }

  @Override
  public void onCommit(ReplicatedLog log) {
    long logId = log.getLogId();
    if (serving.containsKey(logId)) {
      checker.recordCommit(logId, log.getGeneration(), log.getCommitOffset());
      Map<Long, byte[]> committed = uncommitted.get(logId).headMap(log.getCommitOffset());
      committed.forEach((offset, payload) -> checker.recordEntry(logId, offset, payload));
      committed.clear();
    }
    readers.computeIfAbsent(logId, _ -> new Reader(log)).readCommitted();
  }

  @Override
  public void onStatus(LogStatus status) {
    assertThat(statuses.put(status.logId(), status)).isNotEqualTo(status);
    statusListener.accept(status);
  }

  private final class Reader {
    final ReplicatedLog log;
    long offset;
    boolean isReading;
    boolean isLooping;

    Reader(ReplicatedLog log) {
      this.log = log;
      skipReleased();
    }

    void readCommitted() {
      isLooping = true;
      while (!isReading && offset < log.getCommitOffset() && readers.get(log.getLogId()) == this) {
        isReading = true;
        log.read(offset, 8192, this::checkEntries);
        diskReadCount += isReading ? 1 : 0;
      }
      isLooping = false;
    }

    private void checkEntries(List<byte[]> payloads) {
      isReading = false;
      if (payloads.isEmpty() && readers.get(log.getLogId()) == this) {
        assertThat(offset).isLessThan(log.findUnreleasedOffset(offset));
        skipReleased();
      }
      payloads.forEach(payload -> checker.recordEntry(log.getLogId(), offset++, payload));
      if (!isLooping) {
        readCommitted();
      }
    }

    private void skipReleased() {
      checker.checkReleased(log.getLogId(), offset, log.findUnreleasedOffset(offset));
      offset = log.findUnreleasedOffset(offset);
    }
  }
}
