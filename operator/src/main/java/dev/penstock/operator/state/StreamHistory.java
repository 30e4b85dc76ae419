package dev.penstock.operator.state;

import com.google.common.primitives.Longs;
import dev.penstock.core.data.Origin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code window} or {@code sort} stores about the barriers of its stream. An instance is
 * valid for one call of the junction, and writes each change to the store.
 */
public final class StreamHistory {
  /** The table outlasts every step, because a new step needs the input changes before it. */
  static final String TABLE_NAME = "stream";

  private static final int VERSION = 4;
  private static final int VERSION_WITHOUT_CLOCK_STEPS = 3;
  private static final int VERSION_WITHOUT_HELD_INPUTS = 2;
  private static final int VERSION_WITHOUT_OFFSET = 1;
  private static final byte[] HISTORY_KEY = {0};

  /**
   * The revisions from the end of the previous range up to, but excluding, {@code closeRevision}.
   *
   * @param lastRevision the stream's revision before {@code closeRevision}
   * @param logicHash that of the windows which the range's logic can decode
   * @param logicId the argument of {@link #readLogic}
   */
  public record ClosedRange(long closeRevision, long lastRevision, long logicHash, long logicId) {}

  /**
   * An input partition that holds rows across a barrier of this stream.
   *
   * @param oldestRevision the lowest revision that its further rows have in this stream
   * @param endRevision the last such barrier
   */
  private record HeldInput(long oldestRevision, long endRevision) {}

  private final PagedStateStore store;
  private final Map<Long, HeldInput> heldInputsById = new TreeMap<>();
  private final List<ClosedRange> ranges = new ArrayList<>(0);
  private long firstRevision;
  private long inputChangeCount;
  private long inputChangeRevision;
  private long inputChangeNanos;
  private long gapNanos;
  private TimeOffset timeOffset = TimeOffset.UNKNOWN;
  private ClockSteps clockSteps = ClockSteps.NONE;

  private StreamHistory(PagedStateStore store) {
    this.store = store;
  }

  public static StreamHistory read(StateStore store) {
    StreamHistory history = new StreamHistory((PagedStateStore) store);
    StateTable table = history.store.findTable(TABLE_NAME);
    int address = table == null ? StateTable.ABSENT : table.findAddress(HISTORY_KEY);
    if (table != null && address != StateTable.ABSENT) {
      history.readEntry(new ByteReader(table.readValue(address), 0));
    }
    return history;
  }

  /** Returns the first revision that a range has closed, or 0. */
  public long getFirstRevision() {
    return firstRevision;
  }

  /** Returns the number of barriers that may have moved keys to the junction. */
  public long getInputChangeCount() {
    return inputChangeCount;
  }

  /** Returns the ingest time of the latest of those barriers. */
  public long getInputChangeNanos() {
    return inputChangeNanos;
  }

  public void addInputChange(long revision, long ingestTimeNanos) {
    if (revision > inputChangeRevision) {
      inputChangeRevision = revision;
      inputChangeCount++;
    }
    inputChangeNanos = Math.max(inputChangeNanos, ingestTimeNanos);
    writeEntry();
  }

  /** Returns the latest ingest time of a record that any key may lack, or 0. */
  public long getGapNanos() {
    return gapNanos;
  }

  public void addGap(long ingestTimeNanos) {
    gapNanos = Math.max(gapNanos, ingestTimeNanos);
    writeEntry();
  }

  public void addHeldInput(long partitionId, long streamRevision, long barrierRevision) {
    HeldInput known = heldInputsById.get(partitionId);
    heldInputsById.put(
        partitionId,
        new HeldInput(known == null ? streamRevision : known.oldestRevision, barrierRevision));
    writeEntry();
  }

  public void advanceHeldInputs(Map<Long, Long> revisionsByPartitionId) {
    Map<Long, HeldInput> previous = Map.copyOf(heldInputsById);
    heldInputsById.replaceAll((id, input) ->
        new HeldInput(
            Math.max(input.oldestRevision, revisionsByPartitionId.getOrDefault(id, 0L)),
            input.endRevision));
    heldInputsById.values().removeIf(input -> input.oldestRevision >= input.endRevision);
    if (!heldInputsById.equals(previous)) {
      writeEntry();
    }
  }

  /** Returns the lowest revision of a row that an input holds, or {@link Long#MAX_VALUE}. */
  public long getOldestInputRevision() {
    long revision = Long.MAX_VALUE;
    for (HeldInput input : heldInputsById.values()) {
      revision = Math.min(revision, input.oldestRevision);
    }
    return revision;
  }

  /** Returns the revision of this stream to which the rows of the entry {@code input} belong. */
  public long getArrivalRevision(Origin input, long streamRevision) {
    HeldInput held = heldInputsById.get(input.partitionId());
    return held == null || input.revision() >= held.endRevision
        ? streamRevision
        : Math.max(input.revision(), held.oldestRevision);
  }

  public ClockSteps getClockSteps() {
    return clockSteps;
  }

  public void setClockSteps(ClockSteps steps) {
    if (!steps.equals(clockSteps)) {
      clockSteps = steps;
      writeEntry();
    }
  }

  public TimeOffset getTimeOffset() {
    return timeOffset;
  }

  public void setTimeOffset(TimeOffset offset) {
    if (!offset.equals(timeOffset)) {
      timeOffset = offset;
      writeEntry();
    }
  }

  /**
   * Adds the input changes, sources, gaps and clock steps in an entry of a former instance, whose
   * ranges have ended. Idempotent.
   */
  void addInherited(byte[] key, ByteReader value) {
    if (Arrays.equals(key, HISTORY_KEY)) {
      StreamHistory former = new StreamHistory(store);
      former.readEntry(value);
      inputChangeCount = Math.max(inputChangeCount, former.inputChangeCount);
      inputChangeNanos = Math.max(inputChangeNanos, former.inputChangeNanos);
      timeOffset = timeOffset.equals(TimeOffset.UNKNOWN) ? former.timeOffset : timeOffset;
      clockSteps = clockSteps.addAll(former.clockSteps);
      addGap(former.gapNanos);
    } else {
      new SourceHistory(store).addInherited(key, value);
    }
  }

  /** Returns the ranges in ascending order. */
  public List<ClosedRange> getRanges() {
    return List.copyOf(ranges);
  }

  public @Nullable ClosedRange findRange(long revision) {
    for (int i = 0; i < ranges.size(); i++) {
      if (revision < ranges.get(i).closeRevision) {
        return ranges.get(i);
      }
    }
    return null;
  }

  /** Replaces the ranges, of which the last has {@code lastLogic}, and deletes unused logic. */
  public void setRanges(List<ClosedRange> replacement, byte[] lastLogic) {
    StateTable table = store.openTable(TABLE_NAME);
    ranges.stream()
        .mapToLong(ClosedRange::logicId)
        .distinct()
        .filter(id -> replacement.stream().noneMatch(range -> range.logicId == id))
        .forEach(id -> table.deleteEntry(table.findAddress(Longs.toByteArray(id))));
    byte[] logicKey = Longs.toByteArray(replacement.getLast().logicId);
    if (table.findAddress(logicKey) == StateTable.ABSENT) {
      ByteWriter value = new ByteWriter(lastLogic.length);
      value.writeBytes(lastLogic, 0, lastLogic.length);
      table.putEntry(StateTable.ABSENT, logicKey, 0, value);
    }
    firstRevision = firstRevision == 0 ? replacement.getLast().lastRevision : firstRevision;
    ranges.clear();
    ranges.addAll(replacement);
    writeEntry();
  }

  public byte[] readLogic(long logicId) {
    StateTable table = store.openTable(TABLE_NAME);
    int address = table.findAddress(Longs.toByteArray(logicId));
    return Arrays.copyOf(table.readValue(address), table.getValueLength(address));
  }

  private void readEntry(ByteReader input) {
    int version = input.readByte();
    if (version < VERSION_WITHOUT_OFFSET || version > VERSION) {
      throw new IllegalStateException("Unsupported stream history: version=" + version);
    }
    firstRevision = input.readVarint();
    inputChangeCount = input.readVarint();
    inputChangeRevision = input.readVarint();
    inputChangeNanos = input.readLong();
    gapNanos = input.readLong();
    timeOffset =
        version > VERSION_WITHOUT_OFFSET ? TimeOffset.readOffset(input) : TimeOffset.UNKNOWN;
    for (int count = input.readLength(); count > 0; count--) {
      ranges.add(
          new ClosedRange(
              input.readVarint(), input.readVarint(), input.readLong(), input.readLong()));
    }
    for (int count = version > VERSION_WITHOUT_HELD_INPUTS ? input.readLength() : 0;
        count > 0;
        count--) {
      heldInputsById.put(input.readLong(), new HeldInput(input.readVarint(), input.readVarint()));
    }
    clockSteps =
        version > VERSION_WITHOUT_CLOCK_STEPS ? ClockSteps.readSteps(input) : ClockSteps.NONE;
  }

  private void writeEntry() {
    ByteWriter output = new ByteWriter(64);
    output.writeByte(VERSION);
    output.writeVarint(firstRevision);
    output.writeVarint(inputChangeCount);
    output.writeVarint(inputChangeRevision);
    output.writeLong(inputChangeNanos);
    output.writeLong(gapNanos);
    timeOffset.writeOffset(output);
    output.writeVarint(ranges.size());
    for (ClosedRange range : ranges) {
      output.writeVarint(range.closeRevision);
      output.writeVarint(range.lastRevision);
      output.writeLong(range.logicHash);
      output.writeLong(range.logicId);
    }
    output.writeVarint(heldInputsById.size());
    heldInputsById.forEach((id, input) -> {
      output.writeLong(id);
      output.writeVarint(input.oldestRevision);
      output.writeVarint(input.endRevision);
    });
    clockSteps.writeSteps(output);
    StateTable table = store.openTable(TABLE_NAME);
    table.putEntry(table.findAddress(HISTORY_KEY), HISTORY_KEY, 0, output);
  }
}
