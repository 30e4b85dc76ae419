package dev.penstock.server.replay;

import com.google.common.math.LongMath;
import dev.penstock.core.data.BytesColumn;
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
import java.util.List;
import java.util.Set;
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

  private final ReplayContext context;
  private final Runnable memoryCheck;
  private final DeliveredIntervals delivered;
  private final PagedStateStore store = (PagedStateStore) StateStore.create();

  /**
   * By interval, the delivered ids that no correction has taken. An idle key's window has several.
   */
  private final StateTable freeIds = store.openTable("free");

  /** The delivered ids, except those that a correction has as its own. */
  private final StateTable reservedIds = store.openTable("reserved");

  /** By a correction's own id, the one that it gets instead. */
  private final StateTable replacements = store.openTable("replacements");

  /** How much ingest time can lie between the two emissions of one interval. */
  private final long horizonNanos;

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
      long startedNanos,
      Runnable memoryCheck) {
    this.context = context;
    this.startedNanos = startedNanos;
    this.memoryCheck = memoryCheck;
    horizonNanos =
        WarmUpPlanner.computeHorizonNanos(
            context, context.listStatefulNodes(), Set.of("window", "sort", "resample")::contains);
    delivered = new DeliveredIntervals(context, history, ranges, this::addDelivered);
  }

  /** Call it before each entry of the corrected evaluation, with its ingest time. */
  void advanceTime(long timeNanos) {
    nowNanos = Math.max(nowNanos, timeNanos);
    while (delivered.passNext(nowNanos)) {
      memoryCheck.run();
    }
  }

  void extendRanges() {
    delivered.extendRanges();
    knownUntilNanos = 0;
  }

  long getMemoryBytes() {
    return store.getMemoryBytes() + delivered.getMemoryBytes();
  }

  private void addDelivered(FlowNode node, long splitRevision, Intervals intervals) {
    for (int row = 0; row < intervals.records().getRowCount(); row++) {
      Id id = Id.fromRow(intervals.records(), row);
      byte[] interval = encodeInterval(node, splitRevision, intervals, row);
      List<Id> ids = readIds(freeIds, interval);
      ids.add(id);
      long timeNanos = emitsOpenWindows ? STILL_OPEN : Math.max(nowNanos, delivered.getTimeNanos());
      writeIds(freeIds, interval, ids, timeNanos);
      writeIds(reservedIds, id.toKey(), List.of(id), timeNanos);
    }
    evictEntries(intervals.records().getRowCount());
  }

  /** Selects the ids of intervals of the corrected evaluation. */
  void addCorrected(FlowNode node, long splitRevision, Intervals intervals) {
    for (int row = 0; row < intervals.records().getRowCount(); row++) {
      Id own = Id.fromRow(intervals.records(), row);
      Id selected = takeDeliveredId(node, encodeInterval(node, splitRevision, intervals, row), own);
      if (own.equals(selected)) {
        writeIds(reservedIds, own.toKey(), List.of(), nowNanos);
        if (!replaceId(own).equals(own)) {
          // The id starts with that of an interval upstream, whose replacement must not apply.
          writeIds(replacements, own.toKey(), List.of(own), nowNanos);
        }
      } else if (selected != null) {
        writeIds(replacements, own.toKey(), List.of(selected), nowNanos);
      } else {
        Id derived = replaceId(own);
        if (reservedIds.findAddress(derived.toKey()) != StateTable.ABSENT || !derived.equals(own)) {
          writeIds(
              replacements,
              own.toKey(),
              List.of(derived.withSuffix(derived.suffix + NEW_OUTPUT_SEGMENT)),
              nowNanos);
        }
      }
    }
    evictEntries(intervals.records().getRowCount());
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
    if (freeIds.getTimeNanos(freeIds.findAddress(interval)) == STILL_OPEN) {
      context.reportOpenWindows(node);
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

  /** Replaces the part of each id that names a corrected interval. */
  Records replaceIds(Records records) {
    int rowCount = records.getRowCount();
    long[] partitionIds = new long[rowCount];
    long[] recordNumbers = new long[rowCount];
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, rowCount);
    for (int row = 0; row < rowCount; row++) {
      Id id = replaceId(Id.fromRow(records, row));
      partitionIds[row] = id.partitionId;
      recordNumbers[row] = id.recordNumber;
      byte[] suffix = id.suffix.getBytes(StandardCharsets.UTF_8);
      suffixes.appendBytes(suffix, 0, suffix.length);
    }
    return records.withIds(partitionIds, recordNumbers, (BytesColumn) suffixes.build());
  }

  /** The longest prefix is the id of the last interval on the row's path. */
  private Id replaceId(Id id) {
    for (int end = id.suffix.length(); end > 0; end = id.suffix.lastIndexOf('/', end - 1)) {
      List<Id> ids = readIds(replacements, id.withSuffix(id.suffix.substring(0, end)).toKey());
      if (!ids.isEmpty()) {
        return ids.getFirst().withSuffix(ids.getFirst().suffix + id.suffix.substring(end));
      }
    }
    return id;
  }

  private static byte[] encodeInterval(
      FlowNode node, long splitRevision, Intervals intervals, int row) {
    ByteWriter output = new ByteWriter(64);
    output.writeLong(node.nodeKey());
    output.writeVarint(intervals.isWindow() ? splitRevision + 1 : 0);
    output.writeLong(intervals.getStartNanos(row));
    output.writeVarint(intervals.getVersion(row));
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
    store.close();
  }
}
