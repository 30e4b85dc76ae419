package dev.penstock.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.state.StoreWorker;
import dev.penstock.log.LogRetention;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.operator.state.StateDisk;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class StandbyTest {
  @Test
  void skipsToTheCheckpointWhenAnUnreadableEntryIsReleased() {
    Simulation simulation = new Simulation(1);
    PartlyReadableLog log = new PartlyReadableLog();
    List<LogState> states = new ArrayList<>();
    simulation.addServer(
        "standby",
        process ->
            new Standby(
                    process,
                    log,
                    new StateBudget(process, 1 << 20, new UnusedStateDisk()),
                    StoreWorker.create(process, 0))
                .takeState(states::add));
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(states).isEmpty();

    log.releaseBefore(PartlyReadableLog.UNREADABLE_OFFSET + 1);
    simulation.runUntil(() -> !states.isEmpty(), Duration.ofSeconds(1));
    assertThat(states.getFirst().getPartition().getDrainingRevision())
        .isEqualTo(log.getEndOffset() - 1);
  }

  @Test
  void reportsALongReplayUntilItEnds() {
    Simulation simulation = new Simulation(1);
    PartlyReadableLog log = new PartlyReadableLog();
    log.endOffset = 100;
    log.releaseBefore(PartlyReadableLog.UNREADABLE_OFFSET + 1);
    simulation.addServer(
        "standby",
        process ->
            new Standby(
                    process,
                    log,
                    new StateBudget(process, 1 << 20, new UnusedStateDisk()),
                    StoreWorker.create(process, 0))
                .onCommit());
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(log.replayingReports).startsWith(false).endsWith(true, false);
  }

  private static final class UnusedStateDisk implements StateDisk {
    @Override
    public SortedFileMap createMap() {
      throw new AssertionError("Unexpected spill");
    }

    @Override
    public boolean isWritable() {
      return false;
    }

    @Override
    public long getSizeBytes() {
      return 0;
    }
  }

  /** Keeps its released entries. Each entry sets the draining revision to its own offset. */
  private static final class PartlyReadableLog implements ReplicatedLog {
    static final long UNREADABLE_OFFSET = 2;

    private final List<Boolean> replayingReports = new ArrayList<>();
    private long endOffset = 5;
    private long releaseOffset;

    @Override
    public void setLacksMemory(boolean lacksMemory) {}

    @Override
    public void setReplaying(boolean isReplaying) {
      replayingReports.add(isReplaying);
    }

    @Override
    public void read(long offset, int maxBytes, Consumer<List<byte[]>> callback) {
      callback.accept(
          offset == UNREADABLE_OFFSET
              ? List.of()
              : List.of(EntryFormat.encode(1, List.of(new StateUpdate.Draining(offset)))));
    }

    @Override
    public void releaseBefore(long offset) {
      releaseOffset = offset;
    }

    @Override
    public void releaseRanges(OffsetRanges ranges) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getReplayOffset() {
      return releaseOffset;
    }

    @Override
    public long findUnreleasedOffset(long offset) {
      return Math.max(offset, releaseOffset);
    }

    @Override
    public LogRetention getRetention() {
      throw new UnsupportedOperationException();
    }

    @Override
    public OffsetRanges findDeletedOffsets() {
      return OffsetRanges.EMPTY;
    }

    @Override
    public long getLogId() {
      return 1;
    }

    @Override
    public long getGeneration() {
      return 1;
    }

    @Override
    public long getStartOffset() {
      return 0;
    }

    @Override
    public long getReleaseOffset() {
      return releaseOffset;
    }

    @Override
    public long getCommitOffset() {
      return getEndOffset();
    }

    @Override
    public long getEndOffset() {
      return endOffset;
    }

    @Override
    public long append(byte[] payload, boolean urgent) {
      throw new UnsupportedOperationException("A standby appends nothing");
    }

    @Override
    public void runBeforeFlush(Runnable action) {
      throw new UnsupportedOperationException("A standby appends nothing");
    }

    @Override
    public long getDiskCapacityBytes() {
      return 0;
    }

    @Override
    public long getDiskReserveBytes(long checkpointBytes) {
      return 0;
    }

    @Override
    public boolean hasFreeSpace(long byteCount) {
      return true;
    }

    @Override
    public boolean isOutOfSpace() {
      return false;
    }

    @Override
    public void confirmGeneration(Runnable action) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isFull() {
      return false;
    }
  }
}
