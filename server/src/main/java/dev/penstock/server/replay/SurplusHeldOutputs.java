package dev.penstock.server.replay;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Intervals;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the outputs of the range that the live graph gave and that no output of the replay
 * replaces, on a path that holds rows or emits intervals. The two evaluations can emit an output at
 * different times, so it matches them by what identifies a row at the sink. Blocks; confined to one
 * thread.
 */
final class SurplusHeldOutputs implements AutoCloseable {
  /** An estimate for an entry of a map, with an id. */
  private static final int BYTES_PER_ENTRY = 160;

  private final DeliveredIntervals delivered;
  private final SinkKey sinkKey;
  private final List<String> currentTagNames;
  private final Function<Long, List<String>> formerTagNames;
  private final Map<Long, List<String>> tagNamesByRevision = new HashMap<>();

  /** How much ingest time can lie between the two emissions of one output. */
  private final long horizonNanos;

  private final PagedStateStore store = (PagedStateStore) StateStore.create();

  /** By the hash of its identity, when the replay last emitted an output. */
  private final StateTable replayed = store.openTable("replayed");

  /** By the hash of its identity, the id of a delivered output that the replay has not emitted. */
  private final Map<Long, String> unmatchedIdsByHash = new LinkedHashMap<>();

  /**
   * Whether outputs match by their intervals. A raised version has a new id, and only a later pass
   * finds the {@link MovedParts}.
   */
  private final boolean matchesIntervals;

  /** With {@link #matchesIntervals}, the intervals of the current entry, by their ids. */
  private final Map<String, byte[]> intervalsById = new HashMap<>();

  private final Map<List<Object>, int[]> keyIndexesBySchemaAndTags = new HashMap<>();
  private long nowNanos;

  private SurplusHeldOutputs(
      ReplayContext context,
      StateHistory history,
      KeptWindowCheck keptWindows,
      List<ReplayCursor.Range> ranges,
      ReplayJob replay) {
    sinkKey = new SinkKey(context);
    currentTagNames = context.getEmitter().getLogic().tags();
    formerTagNames =
        revision -> SurplusOutputs.listTagNames(context, history.getPathHistory(), revision);
    matchesIntervals =
        context.raisesVersions()
            || (context.movesRowsBetweenWindows()
                && context.listNodes().stream()
                    .dropWhile(node -> !node.getLogic().hasWindow())
                    .noneMatch(node -> node.getLogic().hasSort()));
    horizonNanos =
        WarmUpPlanner.computeHorizonNanos(
            context, context.listStatefulNodes(), Set.of("window", "sort", "resample")::contains);
    delivered =
        new DeliveredIntervals(
            context,
            history,
            ranges,
            replay.splits(),
            Long.MAX_VALUE,
            false,
            (node, _, intervals) -> addIntervals(node, intervals),
            new DeliveredOutputs(context, history, keptWindows, this::addDelivered));
  }

  /**
   * Returns null if the range had the current steps, if {@link SurplusOutputs} applies, or if the
   * replay renumbers versions, which is inexact anyway.
   */
  static @Nullable SurplusHeldOutputs create(
      ReplayContext context,
      StateHistory history,
      KeptWindowCheck keptWindows,
      List<ReplayCursor.Range> ranges,
      ReplayJob replay) {
    return (context.emitsIntervals() || context.listNodes().stream().anyMatch(FlowNode::holdsRows))
            && (context.raisesVersions() || !context.deliversVersions())
            && SurplusOutputs.hasOtherSteps(context.request, history.getPathHistory())
        ? new SurplusHeldOutputs(context, history, keptWindows, ranges, replay)
        : null;
  }

  /**
   * Call it before each entry of the replay, with its ingest time. It passes the earlier entries,
   * unless the memory exceeds {@code maxBytes}.
   */
  void advanceTime(long timeNanos, long maxBytes) {
    nowNanos = Math.max(nowNanos, timeNanos);
    passEntries(nowNanos - 1, maxBytes);
    store.drainDelta();
  }

  /** Call it for each interval of the replay, before the outputs that follow from it. */
  void addIntervals(FlowNode node, Intervals intervals) {
    for (int row = 0; matchesIntervals && row < intervals.records().getRowCount(); row++) {
      intervalsById.put(
          intervals.records().getId(row),
          CorrectionIds.encodeInterval(node, 0, intervals.getStartNanos(row), intervals, row));
    }
  }

  /** Registers {@code outputs} of the replay. {@code correctionIds} has their ids at the sink. */
  void addReplayed(Records outputs, @Nullable CorrectionIds correctionIds) {
    Records records =
        correctionIds == null || matchesIntervals
            ? outputs
            : correctionIds.replaceIds(outputs, new BitSet());
    for (int row = 0; row < records.getRowCount(); row++) {
      long hash = hashIdentity(records, row, currentTagNames);
      if (unmatchedIdsByHash.remove(hash) == null || !hasUniqueIdentities()) {
        byte[] key = Longs.toByteArray(hash);
        replayed.putEntry(replayed.findAddress(key), key, nowNanos, new ByteWriter(0));
      }
    }
    replayed.evictEntries(records.getRowCount(), delivered.getTimeNanos() - horizonNanos);
    store.drainDelta();
  }

  /** Call it after the replay's last output. It counts the surplus in {@code redelivery}. */
  void countSurplus(Redelivery redelivery) {
    passEntries(nowNanos, Long.MAX_VALUE);
    delivered.emitIdleWindows(nowNanos);
    unmatchedIdsByHash.values().forEach(id -> redelivery.addSurplus(id, 1));
  }

  long getMemoryBytes() {
    return delivered.getMemoryBytes()
        + store.getMemoryBytes()
        + (long) BYTES_PER_ENTRY * (unmatchedIdsByHash.size() + intervalsById.size());
  }

  @Override
  public void close() {
    delivered.close();
    store.close();
  }

  private void passEntries(long untilNanos, long maxBytes) {
    boolean hasPassed = true;
    while (hasPassed && getMemoryBytes() <= maxBytes) {
      intervalsById.clear();
      try {
        hasPassed = delivered.passNext(untilNanos);
      } catch (StepFailedException _) {
        // The live graph has no output for such a record either.
      }
    }
  }

  private void addDelivered(Records records, int row) {
    long hash =
        hashIdentity(
            records,
            row,
            tagNamesByRevision.computeIfAbsent(records.getRevision(row), formerTagNames));
    int address = replayed.findAddress(Longs.toByteArray(hash));
    if (address == StateTable.ABSENT) {
      unmatchedIdsByHash.put(hash, records.getId(row));
    } else if (hasUniqueIdentities()) {
      replayed.deleteEntry(address);
    }
  }

  private boolean hasUniqueIdentities() {
    return sinkKey.isEmpty() && !matchesIntervals;
  }

  /** Hashes the row's key at the sink, or else its interval or id. */
  private long hashIdentity(Records records, int row, List<String> tagNames) {
    Schema schema = records.batch().schema();
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    int[] keyIndexes =
        keyIndexesBySchemaAndTags.computeIfAbsent(
            List.of(schema, tagNames), _ -> sinkKey.findIndexes(schema, tagNames));
    if (keyIndexes.length > 0) {
      hasher.putLong(IdleKeyCheck.hashKey(records, row));
      for (Object value : sinkKey.readValues(records.batch(), keyIndexes, row)) {
        String text = value.toString();
        hasher.putInt(text.length()).putUnencodedChars(text);
      }
      return hasher.hash().asLong();
    }
    String id = records.getId(row);
    // The longest prefix is the id of the last interval on the row's path.
    for (int end = id.length();
        end > 0 && !intervalsById.isEmpty();
        end = id.lastIndexOf('/', end - 1)) {
      byte[] interval = intervalsById.get(id.substring(0, end));
      if (interval != null) {
        return hasher.putBytes(interval).putUnencodedChars(id.substring(end)).hash().asLong();
      }
    }
    return hasher.putUnencodedChars(id).hash().asLong();
  }
}
