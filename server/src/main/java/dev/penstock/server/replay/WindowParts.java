package dev.penstock.server.replay;

import com.google.common.hash.Hashing;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.LongColumn;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Intervals;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import java.util.Map;
import java.util.TreeMap;

/**
 * Compares the parts into which splits and idle timeouts have divided the live graph's windows with
 * those of their corrections. A part that no correction replaces stays at the sink, where its
 * records count twice. Confined to one thread.
 */
final class WindowParts implements AutoCloseable {
  private record Counts(long deliveredCount, long correctedCount) {
    Counts addCounts(Counts other) {
      return new Counts(
          deliveredCount + other.deliveredCount, correctedCount + other.correctedCount);
    }
  }

  private final ReplayContext context;
  private final boolean movesRows;
  private final long horizonNanos;
  private final PagedStateStore store = (PagedStateStore) StateStore.create();

  /** By window, the {@link Counts} of each split revision. */
  private final StateTable partCounts = store.openTable("parts");

  private long surplusCount;

  /** Is 0 if each open window has as many records in the live graph as in the replay. */
  private long openChecksum;

  /** At most {@code horizonNanos} of ingest time lie between the emissions of one window. */
  WindowParts(ReplayContext context, long horizonNanos) {
    this.context = context;
    this.horizonNanos = horizonNanos;
    movesRows = context.movesRowsBetweenWindows();
  }

  /** {@code isOpen} tells that the windows are emitted only for this comparison. */
  void addParts(
      FlowNode node,
      long splitRevision,
      Intervals windows,
      boolean isDelivered,
      boolean isOpen,
      long nowNanos) {
    Batch batch = windows.records().batch();
    for (int row = 0; row < batch.rowCount(); row++) {
      byte[] window =
          CorrectionIds.encodeInterval(node, 0, windows.getStartNanos(row), windows, row);
      int address = partCounts.findAddress(window);
      Map<Long, Counts> counts = readCounts(address);
      surplusCount -= computeSurplus(counts);
      counts.merge(
          splitRevision, isDelivered ? new Counts(1, 0) : new Counts(0, 1), Counts::addCounts);
      surplusCount += computeSurplus(counts);
      ByteWriter value = new ByteWriter(16);
      counts.forEach((revision, count) -> {
        value.writeVarint(revision);
        value.writeVarint(count.deliveredCount);
        value.writeVarint(count.correctedCount);
      });
      partCounts.putEntry(address, window, nowNanos, value);
      if (isOpen
          && batch.columns().get(batch.schema().indexOf("recordCount"))
              instanceof LongColumn recordCounts) {
        openChecksum +=
            (isDelivered ? 1 : -1)
                * recordCounts.values()[row]
                * Hashing.farmHashFingerprint64().hashBytes(window).asLong();
      }
    }
  }

  void evictEntries(int rowCount, long nowNanos) {
    partCounts.evictEntries(rowCount, nowNanos - horizonNanos);
    store.drainDelta();
  }

  /** Call it after both evaluations have ended. */
  void reportGaps() {
    if (surplusCount > 0) {
      context.reportGap(
          "idleTimeout or a split has divided windows of the live graph into more parts than their corrections have. The other parts would stay at the sink, where their records count twice");
    }
    if (movesRows && openChecksum != 0 && !context.request.installState()) {
      context.reportGap(
          "The live graph has open windows with other records than the replay gives them, and these are not corrected. Replay again once they have closed");
    }
  }

  long getMemoryBytes() {
    return store.getMemoryBytes();
  }

  /** Unless rows move, a split's part without a correction has only records of the bad change. */
  private long computeSurplus(Map<Long, Counts> counts) {
    boolean countsAllSplits =
        movesRows && counts.values().stream().anyMatch(count -> count.correctedCount > 0);
    return counts.values().stream()
        .filter(count -> countsAllSplits || count.correctedCount > 0)
        .mapToLong(count -> Math.max(0, count.deliveredCount - count.correctedCount))
        .sum();
  }

  private Map<Long, Counts> readCounts(int address) {
    Map<Long, Counts> counts = new TreeMap<>();
    if (address != StateTable.ABSENT) {
      int length = partCounts.getValueLength(address);
      for (ByteReader input = new ByteReader(partCounts.readValue(address), 0);
          input.getPosition() < length; ) {
        counts.put(input.readVarint(), new Counts(input.readVarint(), input.readVarint()));
      }
    }
    return counts;
  }

  @Override
  public void close() {
    store.close();
  }
}
