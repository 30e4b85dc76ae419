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
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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

  /** The windows without correctFor whose emission waits for the slowest of several inputs. */
  private final Set<Long> waitingKeys;

  /** By the id of such a node, when its idle timeout last divided a window of the replay. */
  private final Map<String, Long> dividedNanosByNodeId = new TreeMap<>();

  /** By the id of such a node, when a record of the replay was last late for it. */
  private final Map<String, Long> lateNanosByNodeId = new TreeMap<>();

  private long surplusCount;

  /** Is 0 if each open window has as many records in the live graph as in the replay. */
  private long openChecksum;

  /** By node key, the last split up to the start of the range. Earlier parts are not delivered. */
  private final Map<Long, Long> firstSplits = new HashMap<>();

  private final @Nullable MovedParts movedParts;

  /**
   * At most {@code horizonNanos} of ingest time lie between the emissions of one window.
   *
   * @param movedParts null, or receives the moves among the parts that are no longer open
   */
  WindowParts(
      ReplayContext context,
      StateHistory history,
      long horizonNanos,
      @Nullable MovedParts movedParts) {
    this.movedParts = movedParts;
    history.getBoundaries().stream()
        .filter(boundary -> ScratchJunctions.releasesRows(boundary.stream()))
        .filter(boundary -> boundary.precedesRange(context.request))
        .forEach(split -> firstSplits.put(split.node().nodeKey(), split.revision()));
    this.context = context;
    this.horizonNanos = horizonNanos;
    movesRows = context.movesRowsBetweenWindows();
    waitingKeys = ScratchJunctions.findWaitingKeys(context.flows.flows());
    context.listNodes().stream()
        .filter(node -> node.getLogic().correctsWindows())
        .forEach(node -> waitingKeys.remove(node.nodeKey()));
  }

  /** {@code isOpen} tells that the windows are emitted only for this comparison. */
  void addParts(
      FlowNode node,
      long splitRevision,
      Intervals windows,
      boolean isDelivered,
      boolean isOpen,
      long nowNanos) {
    if (isOpen && movedParts != null) {
      return;
    }
    if (!isDelivered && windows.omitsLateRows() && waitingKeys.contains(node.nodeKey())) {
      lateNanosByNodeId.put(node.nodeId(), nowNanos);
    }
    long firstSplit = firstSplits.getOrDefault(node.nodeKey(), 0L);
    Batch batch = windows.records().batch();
    for (int row = 0; row < batch.rowCount(); row++) {
      byte[] window =
          CorrectionIds.encodeInterval(node, 0, windows.getStartNanos(row), windows, row);
      int address = partCounts.findAddress(window);
      Map<Long, Counts> counts = readCounts(address);
      surplusCount -= computeSurplus(counts, firstSplit);
      Counts merged =
          counts.merge(
              splitRevision, isDelivered ? new Counts(1, 0) : new Counts(0, 1), Counts::addCounts);
      if (!isDelivered && merged.correctedCount > 1 && waitingKeys.contains(node.nodeKey())) {
        dividedNanosByNodeId.put(node.nodeId(), nowNanos);
      }
      surplusCount += computeSurplus(counts, firstSplit);
      if (movedParts != null) {
        movedParts.setParts(
            window, listUnmatched(counts, firstSplit, 1), listUnmatched(counts, firstSplit, -1));
      }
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

  /**
   * Call it after both evaluations have ended.
   *
   * @param sinceNanos no window that left before this ingest time affects an output
   */
  void reportGaps(long sinceNanos) {
    if (surplusCount > 0) {
      context.reportGap(
          "idleTimeout or a split has divided windows of the live graph into more parts than their corrections have. The other parts would stay at the sink, where their records count twice");
    }
    dividedNanosByNodeId.forEach((nodeId, dividedNanos) -> {
      if (dividedNanos >= sinceNanos) {
        context.reportGap(
            "idleTimeout divides a window of %s in the replay. The live junction kept it whole if another input or partition was behind, which no log stores"
                .formatted(nodeId));
      }
    });
    lateNanosByNodeId.forEach((nodeId, lateNanos) -> {
      if (lateNanos >= sinceNanos) {
        context.reportGap(
            "A record is late for a window of %s in the replay. The live junction added it to that window if another input or partition was behind, which no log stores"
                .formatted(nodeId));
      }
    });
    if (movesRows && openChecksum != 0 && !context.request.installState()) {
      context.reportGap(
          "The live graph has open windows with other records than the replay gives them, and these are not corrected. Replay again once they have closed");
    }
  }

  long getMemoryBytes() {
    return store.getMemoryBytes();
  }

  /** Unless rows move, a split's part without a correction has only records of the bad change. */
  private long computeSurplus(Map<Long, Counts> counts, long firstSplit) {
    if (movesRows && counts.values().stream().anyMatch(count -> count.correctedCount > 0)) {
      return Math.max(
          0,
          listUnmatched(counts, firstSplit, 1).size()
              - listUnmatched(counts, firstSplit, -1).size());
    }
    return counts.values().stream()
        .filter(count -> count.correctedCount > 0)
        .mapToLong(count -> Math.max(0, count.deliveredCount - count.correctedCount))
        .sum();
  }

  /**
   * Returns the split of each part from {@code firstSplit} on that has no counterpart there: the
   * delivered ones if {@code sign} is 1, and the corrected ones if it is -1.
   */
  private static List<Long> listUnmatched(Map<Long, Counts> counts, long firstSplit, int sign) {
    List<Long> splits = new ArrayList<>();
    counts.forEach((split, count) -> {
      long excessCount = sign * (count.deliveredCount - count.correctedCount);
      if (split >= firstSplit && excessCount > 0) {
        splits.addAll(Collections.nCopies((int) excessCount, split));
      }
    });
    return splits;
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
