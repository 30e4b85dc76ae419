package dev.penstock.server.replay;

import com.google.common.math.LongMath;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Intervals;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each corrected window or resampled interval the id of the delivered one with the same key,
 * start and version. No two corrections get one id. Blocks; confined to one thread.
 */
final class CorrectionIds implements AutoCloseable {
  /** Ends the id of a new output if the live graph has used that id for another interval. */
  private static final String NEW_OUTPUT_SEGMENT = "/r";

  /** The time of an entry whose window the live graph has yet to emit. */
  private static final long STILL_OPEN = Long.MAX_VALUE;

  private static final long UNCHANGED_VERSION = Long.MAX_VALUE;
  private static final int SWEEP_COUNT_PER_HORIZON = 8;

  private record Id(long partitionId, long recordNumber, String suffix) {
    static Id fromRow(Records records, int row) {
      return new Id(
          records.getPartitionId(row), records.getRecordNumber(row), records.getSuffix(row));
    }

    static Id readId(ByteReader input) {
      return new Id(
          input.readLong(),
          input.readVarint(),
          new String(input.readSizedBytes(), StandardCharsets.UTF_8));
    }

    void writeId(ByteWriter output) {
      byte[] text = suffix.getBytes(StandardCharsets.UTF_8);
      output.writeLong(partitionId);
      output.writeVarint(recordNumber);
      output.writeSizedBytes(text, 0, text.length);
    }

    Id withSuffix(String replacement) {
      return new Id(partitionId, recordNumber, replacement);
    }

    byte[] toKey() {
      ByteWriter output = new ByteWriter(32);
      writeId(output);
      return output.toByteArray();
    }
  }

  private record Replacement(Id id, long version) {}

  private final ReplayContext context;
  private final Runnable memoryCheck;
  private final VersionCounts versions;
  private final boolean countsVersions;
  private final DeliveredIntervals delivered;
  private final PagedStateStore store = (PagedStateStore) StateStore.create();

  /**
   * By interval, the delivered ids that no correction has taken. An idle key's window has several.
   */
  private final StateTable freeIds = store.openTable("free");

  /** The delivered ids, except those that a correction has as its own. */
  private final StateTable reservedIds = store.openTable("reserved");

  /** By a correction's own id, the id and the version that it gets instead. */
  private final StateTable replacements = store.openTable("replacements");

  /** Null unless this pass verifies plain windows, or finds their {@link MovedParts}. */
  private final @Nullable WindowParts parts;

  /** Whether a correction of a window that the live graph has yet to emit is a gap. */
  private boolean reportsOpenWindows;

  /** Whether the corrected evaluation emits its open windows, only to compare them. */
  private boolean comparesOpenWindows;

  /** How much ingest time can lie between the two emissions of one interval. */
  private final long horizonNanos;

  private final boolean renumbersVersions;

  private final MovedParts movedParts;

  private final long startedNanos;
  private long nowNanos;

  /** The live graph's outputs up to this ingest time are known. */
  private long knownUntilNanos;

  /** Whether the intervals that {@link #delivered} emits are still open in the live graph. */
  private boolean emitsOpenWindows;

  /**
   * Reads the history.
   *
   * @param memoryCheck throws if the replay uses too much memory
   */
  CorrectionIds(
      ReplayContext context,
      StateHistory history,
      List<ReplayCursor.Range> ranges,
      long endRevision,
      ReplayJob replay,
      VersionCounts versions,
      MovedParts movedParts,
      StatefulReplay.Pass pass,
      Runnable memoryCheck) {
    this.versions = versions;
    countsVersions = pass == StatefulReplay.Pass.COUNT_VERSIONS;
    boolean verifies = pass == StatefulReplay.Pass.VERIFY;
    reportsOpenWindows = verifies && !context.request.installState();
    renumbersVersions = context.deliversVersions();
    this.movedParts = movedParts;
    this.context = context;
    startedNanos = replay.startedNanos();
    this.memoryCheck = memoryCheck;
    horizonNanos =
        WarmUpPlanner.computeHorizonNanos(
            context, context.listStatefulNodes(), Set.of("window", "sort", "resample")::contains);
    parts =
        (verifies || countsVersions) && !renumbersVersions
            ? new WindowParts(context, history, horizonNanos, verifies ? null : movedParts)
            : null;
    // The parts must be those of the same records in both evaluations.
    boolean readsToHead = parts == null ? !verifies : endRevision != Long.MAX_VALUE;
    delivered =
        new DeliveredIntervals(
            context,
            history,
            ranges,
            replay.splits(),
            endRevision,
            readsToHead,
            this::addDelivered,
            null);
  }

  /** Call it before each entry of the corrected evaluation, with its ingest time. */
  void advanceTime(long timeNanos) {
    nowNanos = Math.max(nowNanos, timeNanos);
    while (delivered.passNext(nowNanos)) {
      memoryCheck.run();
    }
  }

  long getMemoryBytes() {
    return store.getMemoryBytes()
        + versions.getMemoryBytes()
        + movedParts.getMemoryBytes()
        + delivered.getMemoryBytes()
        + (parts == null ? 0 : parts.getMemoryBytes());
  }

  /** Runs one step of the evaluation of the remaining entries. Returns false at their end. */
  boolean readToEnd() {
    // The parts of a window must stay until its last delivered one.
    nowNanos = parts == null ? Long.MAX_VALUE : nowNanos;
    return readAhead();
  }

  private void addDelivered(FlowNode node, long splitRevision, Intervals intervals) {
    addParts(node, splitRevision, intervals, true, emitsOpenWindows);
    for (int row = 0; row < intervals.records().getRowCount(); row++) {
      byte[] interval = encodeInterval(node, splitRevision, intervals, row);
      if (renumbersVersions) {
        versions.addLiveVersion(interval, intervals.getVersion(row));
      }
      if (!countsVersions) {
        Id id = Id.fromRow(intervals.records(), row);
        byte[] key = appendVersion(interval, intervals.getVersion(row));
        List<Id> ids = readIds(freeIds, key);
        ids.add(id);
        long timeNanos =
            emitsOpenWindows ? STILL_OPEN : Math.max(nowNanos, delivered.getTimeNanos());
        writeIds(freeIds, key, ids, timeNanos);
        writeIds(reservedIds, id.toKey(), List.of(id), timeNanos);
      }
    }
    evictEntries(intervals.records().getRowCount());
  }

  /** Selects the ids and versions of intervals of the corrected evaluation. */
  void addCorrected(FlowNode node, long splitRevision, Intervals intervals) {
    addParts(node, splitRevision, intervals, false, comparesOpenWindows);
    for (int row = 0; row < intervals.records().getRowCount(); row++) {
      byte[] interval = encodeInterval(node, splitRevision, intervals, row);
      long ownVersion = intervals.getVersion(row);
      if (countsVersions) {
        versions.addReplayedVersion(interval, ownVersion);
        continue;
      }
      Id own = Id.fromRow(intervals.records(), row);
      long version = renumbersVersions ? versions.selectVersion(interval, ownVersion) : ownVersion;
      Id selected =
          version == VersionCounts.SUPERSEDED
              ? own
              : selectId(node, listCandidates(node, splitRevision, intervals, row), version, own);
      // The replacement of an interval upstream, with whose id this one starts, must not apply.
      if (!selected.equals(own) || version != ownVersion || findReplacement(own) != null) {
        ByteWriter value = new ByteWriter(32);
        selected.writeId(value);
        value.writeVarint(intervals.versionIndex() < 0 ? UNCHANGED_VERSION : version);
        replacements.putEntry(replacements.findAddress(own.toKey()), own.toKey(), nowNanos, value);
      }
    }
    evictEntries(intervals.records().getRowCount());
  }

  private void addParts(
      FlowNode node, long splitRevision, Intervals intervals, boolean isDelivered, boolean isOpen) {
    if (parts != null && intervals.isWindow()) {
      parts.addParts(
          node,
          splitRevision,
          intervals,
          isDelivered,
          isOpen,
          Math.max(nowNanos, delivered.getTimeNanos()));
      parts.evictEntries(intervals.records().getRowCount(), nowNanos);
    }
  }

  /** Makes the later calls of {@link #addCorrected} stand for windows that are still open. */
  void startOpenWindows() {
    comparesOpenWindows = true;
    reportsOpenWindows = false;
  }

  /** Reports a gap if a delivered part would remain beside the correction of its window. */
  void verifyParts(long sinceNanos) {
    if (parts != null) {
      while (readAhead()) {
        memoryCheck.run();
      }
      parts.reportGaps(sinceNanos);
    }
  }

  /** Returns the delivered intervals whose id the row can take, its own first. */
  private List<byte[]> listCandidates(
      FlowNode node, long splitRevision, Intervals intervals, int row) {
    return Stream.concat(
            Stream.of(splitRevision),
            movedParts
                .listDeliveredSplits(encodeInterval(node, 0, intervals, row), splitRevision)
                .stream())
        .map(split -> encodeInterval(node, split, intervals, row))
        .toList();
  }

  private Id selectId(FlowNode node, List<byte[]> candidates, long version, Id own) {
    Id selected = null;
    for (int index = 0; index < candidates.size() && selected == null; index++) {
      selected = takeDeliveredId(node, appendVersion(candidates.get(index), version), own);
    }
    if (selected == null) {
      return reservedIds.findAddress(own.toKey()) == StateTable.ABSENT
          ? own
          : own.withSuffix(own.suffix + NEW_OUTPUT_SEGMENT);
    }
    if (selected.equals(own)) {
      writeIds(reservedIds, own.toKey(), List.of(), nowNanos);
    }
    return selected;
  }

  /**
   * Returns null if the live graph has not emitted {@code interval}, or each of its parts is taken.
   */
  private @Nullable Id takeDeliveredId(FlowNode node, byte[] interval, Id own) {
    while (freeIds.findAddress(interval) == StateTable.ABSENT) {
      if (!readAhead()) {
        return null;
      }
    }
    List<Id> ids = readIds(freeIds, interval);
    Id selected = ids.remove(Math.max(0, ids.indexOf(own)));
    if (reportsOpenWindows && freeIds.getTimeNanos(freeIds.findAddress(interval)) == STILL_OPEN) {
      context.reportHeldRows(node);
    }
    writeIds(freeIds, interval, ids, nowNanos);
    return selected;
  }

  /**
   * Runs one step of the evaluation of later entries. Returns false once it has passed the horizon.
   */
  private boolean readAhead() {
    long neededNanos = LongMath.saturatedAdd(nowNanos, horizonNanos);
    if (knownUntilNanos >= neededNanos) {
      return false;
    }
    // A sweep visits every key, so each one covers some further entries.
    long untilNanos = LongMath.saturatedAdd(neededNanos, horizonNanos / SWEEP_COUNT_PER_HORIZON);
    if (delivered.passNext(untilNanos)) {
      memoryCheck.run();
    } else if (delivered.isFinished()) {
      delivered.emitIdleWindows(Math.max(startedNanos, delivered.getTimeNanos()));
      emitsOpenWindows = true;
      delivered.emitOpenWindows();
      emitsOpenWindows = false;
      knownUntilNanos = Long.MAX_VALUE;
    } else {
      delivered.emitIdleWindows(untilNanos);
      knownUntilNanos = untilNanos;
    }
    return true;
  }

  /**
   * Replaces the part of each id that names a corrected interval, and that interval's version.
   *
   * @param supersededRows receives the rows that must not be delivered
   */
  Records replaceIds(Records records, BitSet supersededRows) {
    int rowCount = records.getRowCount();
    long[] partitionIds = new long[rowCount];
    long[] recordNumbers = new long[rowCount];
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, rowCount);
    Batch batch = records.batch();
    int versionIndex =
        renumbersVersions ? batch.schema().indexOf(VersionCounts.VERSION_FIELD.name()) : -1;
    long[] rowVersions =
        versionIndex < 0
            ? new long[rowCount]
            : ((LongColumn) batch.columns().get(versionIndex)).values().clone();
    for (int row = 0; row < rowCount; row++) {
      Id id = Id.fromRow(records, row);
      Replacement replacement = findReplacement(id);
      if (replacement != null) {
        id = replacement.id;
        supersededRows.set(row, replacement.version == VersionCounts.SUPERSEDED);
        rowVersions[row] =
            replacement.version == UNCHANGED_VERSION ? rowVersions[row] : replacement.version;
      }
      partitionIds[row] = id.partitionId;
      recordNumbers[row] = id.recordNumber;
      byte[] suffix = id.suffix.getBytes(StandardCharsets.UTF_8);
      suffixes.appendBytes(suffix, 0, suffix.length);
    }
    List<Column> columns = new ArrayList<>(batch.columns());
    if (versionIndex >= 0) {
      columns.set(versionIndex, new LongColumn(rowVersions, null));
    }
    return records
        .withBatch(new Batch(batch.schema(), rowCount, columns))
        .withIds(partitionIds, recordNumbers, (BytesColumn) suffixes.build());
  }

  /** The longest prefix is the id of the last interval on the row's path. */
  private @Nullable Replacement findReplacement(Id id) {
    for (int end = id.suffix.length(); end > 0; end = id.suffix.lastIndexOf('/', end - 1)) {
      int address = replacements.findAddress(id.withSuffix(id.suffix.substring(0, end)).toKey());
      if (address != StateTable.ABSENT) {
        ByteReader input = new ByteReader(replacements.readValue(address), 0);
        Id prefix = Id.readId(input);
        return new Replacement(
            prefix.withSuffix(prefix.suffix + id.suffix.substring(end)), input.readVarint());
      }
    }
    return null;
  }

  private static byte[] appendVersion(byte[] interval, long version) {
    return Bytes.concat(interval, Longs.toByteArray(version));
  }

  private static byte[] encodeInterval(
      FlowNode node, long splitRevision, Intervals intervals, int row) {
    return encodeInterval(node, splitRevision, intervals.getStartNanos(row), intervals, row);
  }

  static byte[] encodeInterval(
      FlowNode node, long splitRevision, long startNanos, Intervals intervals, int row) {
    ByteWriter output = new ByteWriter(64);
    output.writeLong(node.nodeKey());
    output.writeVarint(intervals.isWindow() ? splitRevision + 1 : 0);
    output.writeLong(startNanos);
    switch (intervals.records().keys()) {
      case LongColumn keys -> output.writeLong(keys.values()[row]);
      case BytesColumn keys ->
          output.writeBytes(keys.data(), keys.offsets()[row], keys.getLength(row));
    }
    return output.toByteArray();
  }

  private static List<Id> readIds(StateTable table, byte[] key) {
    List<Id> ids = new ArrayList<>(1);
    int address = table.findAddress(key);
    if (address != StateTable.ABSENT) {
      int length = table.getValueLength(address);
      for (ByteReader input = new ByteReader(table.readValue(address), 0);
          input.getPosition() < length; ) {
        ids.add(Id.readId(input));
      }
    }
    return ids;
  }

  private static void writeIds(StateTable table, byte[] key, List<Id> ids, long timeNanos) {
    int address = table.findAddress(key);
    if (!ids.isEmpty()) {
      ByteWriter value = new ByteWriter(32);
      ids.forEach(id -> id.writeId(value));
      table.putEntry(address, key, timeNanos, value);
    } else if (address != StateTable.ABSENT) {
      table.deleteEntry(address);
    }
  }

  private void evictEntries(int rowCount) {
    for (StateTable table : List.of(freeIds, reservedIds, replacements)) {
      table.evictEntries(rowCount, nowNanos - horizonNanos);
    }
    store.drainDelta();
  }

  @Override
  public void close() {
    delivered.close();
    if (parts != null) {
      parts.close();
    }
    store.close();
  }
}
