package dev.penstock.operator.step;

import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.OpenWindowCounts;
import dev.penstock.operator.state.StateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The window state of one key. Windows of every logic and epoch share it, so that the watermark
 * survives a change, and so that the part of a window after a change is known to be partial.
 */
final class KeyWindows {
  private static final int VERSION = 1;
  private static final int FIXED_WIDTH_FLAG = 1;
  private static final int SINGLE_PARTITION_FLAG = OpenWindowCounts.SINGLE_PARTITION_FLAG;

  /** The value ends with a {@link KeyProgress} and the due time of each window. */
  private static final int PROGRESS_FLAG = 4;

  private static final int DUE_FLAG = 8;

  // The fields of these flags follow all others, so a server at feature level 1 skips them.
  private static final int EMISSION_FLAG = 16;
  private static final int STATE_ID_FLAG = 32;

  /** From feature level 2, the value ends with each window's {@link LargeFields.Reference} or 0. */
  private static final int REFERENCE_FLAG = 64;

  /** The value ends with each window's partition, which a server at feature level 1 may drop. */
  private static final int PARTITIONS_FLAG = 128;

  /** Ordered by start. */
  final List<OpenWindow> windows = new ArrayList<>(2);

  /** A record is late for a window that ends at or before this. */
  long watermarkNanos = Long.MIN_VALUE;

  @Nullable KeyProgress progress;

  /** The latest end of a window that was emitted before the watermark reached it. */
  long splitUntilNanos = Long.MIN_VALUE;

  /** The partition of the key's latest record. */
  long partitionId;

  /** Whether all records in the windows are from {@link #partitionId}. */
  boolean singlePartition;

  /** Whether the key is 8 bytes of a {@link LongColumn}. */
  boolean fixedWidthKey;

  /** With several ingestors, the partition that last emitted a window of the key; otherwise 0. */
  long emittedPartitionId;

  /** The greatest ingest time at which a partition has emitted one. */
  long emittedNanos;

  /**
   * In a table that a reset has inherited, the state that the watermark belongs to; otherwise 0.
   */
  long stateId;

  /** Only its own barrier splits the windows of a single partition, so they follow its epoch. */
  static KeyWindows readEntry(StateTable table, int address, Junction.StateContext state) {
    ByteReader input = new ByteReader(table.readValue(address), 0);
    int version = input.readByte();
    if (version != VERSION) {
      throw new IllegalStateException("Unsupported window state: version=" + version);
    }
    KeyWindows result = new KeyWindows();
    int windowCount = input.readLength();
    int flags = input.readByte();
    result.fixedWidthKey = (flags & FIXED_WIDTH_FLAG) != 0;
    result.singlePartition = (flags & SINGLE_PARTITION_FLAG) != 0;
    result.watermarkNanos = input.readLong();
    result.splitUntilNanos = input.readLong();
    result.partitionId = input.readVarint();
    LongUnaryOperator epochs = result.singlePartition ? state.partitionEpochs() : null;
    long partitionEpoch = epochs == null ? 0 : epochs.applyAsLong(result.partitionId);
    for (int i = 0; i < windowCount; i++) {
      long logicHash = input.readLong();
      long epoch = input.readVarint();
      if (epochs != null) {
        epoch = partitionEpoch;
      }
      OpenWindow window = new OpenWindow(logicHash, epoch, input.readLong(), input.readLong());
      window.partial = input.readByte() != 0;
      window.recordCount = input.readVarint();
      window.encodedFields = input.readSizedBytes();
      window.encodedAggregates = input.readSizedBytes();
      result.windows.add(window);
    }
    if ((flags & PROGRESS_FLAG) != 0) {
      result.progress = KeyProgress.readProgress(input);
      result.windows.forEach(window -> window.dueNanos = input.readVarint());
    }
    if ((flags & EMISSION_FLAG) != 0) {
      result.emittedPartitionId = input.readLong();
      result.emittedNanos = input.readLong();
    }
    if ((flags & STATE_ID_FLAG) != 0) {
      result.stateId = input.readLong();
    }
    if ((flags & REFERENCE_FLAG) != 0) {
      for (OpenWindow window : result.windows) {
        long id = input.readVarint();
        window.fieldsReference = id == 0 ? null : new LargeFields.Reference(id, input.readLength());
      }
    }
    for (OpenWindow window : result.windows) {
      if (result.singlePartition) {
        window.partitionId = result.partitionId;
      } else if ((flags & PARTITIONS_FLAG) != 0) {
        window.partitionId = input.readVarint();
      }
    }
    return result;
  }

  /** Returns whether the stored entry has a window that is due, without decoding it. */
  static boolean hasDueWindow(StateTable table, int address) {
    ByteReader input = new ByteReader(table.readValue(address), 1);
    input.readLength();
    return (input.readByte() & DUE_FLAG) != 0;
  }

  /** Overwrites the stored entry, and keeps its time. Returns the size of its value. */
  int replaceEntry(StateTable table, int address, List<Aggregate> aggregates) {
    ByteWriter value = new ByteWriter(64);
    writeEntry(value, new ByteWriter(0), aggregates);
    table.replaceValue(address, value);
    return value.getLength();
  }

  /** Replaces the content of {@code output}. */
  void writeEntry(ByteWriter output, ByteWriter scratch, List<Aggregate> aggregates) {
    boolean hasReferences = countReferencedBytes() > 0;
    output.clear();
    output.writeByte(VERSION);
    output.writeVarint(windows.size());
    output.writeByte(
        (fixedWidthKey ? FIXED_WIDTH_FLAG : 0)
            | (singlePartition ? SINGLE_PARTITION_FLAG : 0)
            | (emittedPartitionId != 0 ? EMISSION_FLAG : 0)
            | (stateId != 0 ? STATE_ID_FLAG : 0)
            | (hasReferences ? REFERENCE_FLAG : 0)
            | (singlePartition ? 0 : PARTITIONS_FLAG)
            | getProgressFlags());
    output.writeLong(watermarkNanos);
    output.writeLong(splitUntilNanos);
    output.writeVarint(partitionId);
    for (OpenWindow window : windows) {
      output.writeLong(window.logicHash);
      output.writeVarint(window.epoch);
      output.writeLong(window.startNanos);
      output.writeLong(window.endNanos);
      output.writeByte(window.partial ? 1 : 0);
      output.writeVarint(window.recordCount);
      output.writeSizedBytes(window.encodedFields, 0, window.encodedFields.length);
      Aggregate.Accumulator[] accumulators = window.accumulators;
      if (accumulators == null) {
        output.writeSizedBytes(window.encodedAggregates, 0, window.encodedAggregates.length);
      } else {
        scratch.clear();
        for (int i = 0; i < accumulators.length; i++) {
          aggregates.get(i).writeAccumulator(accumulators[i], scratch);
        }
        output.writeSizedBytes(scratch.getData(), 0, scratch.getLength());
      }
    }
    if (progress != null) {
      progress.writeProgress(output);
      windows.forEach(window -> output.writeVarint(window.dueNanos));
    }
    if (emittedPartitionId != 0) {
      output.writeLong(emittedPartitionId);
      output.writeLong(emittedNanos);
    }
    if (stateId != 0) {
      output.writeLong(stateId);
    }
    if (hasReferences) {
      for (OpenWindow window : windows) {
        LargeFields.Reference reference = window.fieldsReference;
        output.writeVarint(reference == null ? 0 : reference.id());
        if (reference != null) {
          output.writeVarint(reference.sizeBytes());
        }
      }
    }
    if (!singlePartition) {
      windows.forEach(window -> output.writeVarint(window.partitionId));
    }
  }

  /**
   * Moves the windows into {@code epoch} that a barrier need not emit: those that match {@code
   * isOutsideScope} and precede none that it must. Returns whether there were any.
   */
  boolean continueWindows(long epoch, Predicate<OpenWindow> isOutsideScope) {
    boolean hasMoved = false;
    for (OpenWindow window : windows.reversed()) {
      if (window.epoch < epoch) {
        if (!isOutsideScope.test(window)) {
          break;
        }
        window.epoch = epoch;
        hasMoved = true;
      }
    }
    return hasMoved;
  }

  /** Returns the size of the windows' fields in {@link LargeFields}. */
  long countReferencedBytes() {
    long sizeBytes = 0;
    for (OpenWindow window : windows) {
      sizeBytes += window.fieldsReference == null ? 0 : window.fieldsReference.sizeBytes();
    }
    return sizeBytes;
  }

  /** Discards the watermark of an earlier state. A window that starts before it will be partial. */
  void resetWatermark(long newStateId) {
    stateId = newStateId;
    // The windows of a lagging input still need it.
    if (windows.isEmpty()) {
      splitUntilNanos = Math.max(splitUntilNanos, watermarkNanos);
      watermarkNanos = Long.MIN_VALUE;
      progress = null;
    }
  }

  /** Returns the ingest time from which {@code emittingPartitionId} may emit the key's windows. */
  long getEarliestEmissionNanos(long emittingPartitionId) {
    return emittedPartitionId == 0 || emittedPartitionId == emittingPartitionId
        ? Long.MIN_VALUE
        : emittedNanos + 1;
  }

  /** Returns whether a partition that matches {@code predicate} has had records of the key. */
  boolean hasSource(LongPredicate predicate) {
    return predicate.test(partitionId)
        || (progress != null
            && progress.sources.stream().anyMatch(source -> predicate.test(source.partitionId)));
  }

  boolean mayHaveEmitted() {
    return Math.max(watermarkNanos, splitUntilNanos) != Long.MIN_VALUE;
  }

  /** Returns whether a sort has released a record that is newer than {@code timeNanos}. */
  boolean hasReleasedAfter(long timeNanos) {
    return timeNanos < watermarkNanos || timeNanos + 1 < splitUntilNanos;
  }

  private int getProgressFlags() {
    if (progress == null) {
      return 0;
    }
    return PROGRESS_FLAG
        | (windows.stream().anyMatch(window -> window.dueNanos != 0) ? DUE_FLAG : 0);
  }

  @Nullable OpenWindow findWindow(long logicHash, long epoch, long startNanos) {
    for (int i = countWindowsUntil(startNanos) - 1;
        i >= 0 && windows.get(i).startNanos == startNanos;
        i--) {
      OpenWindow window = windows.get(i);
      if (window.logicHash == logicHash && window.epoch == epoch) {
        return window;
      }
    }
    return null;
  }

  /** Adds a window, and marks it and the windows of other logic that overlap it as partial. */
  void addWindow(OpenWindow added) {
    added.partial = added.startNanos < splitUntilNanos;
    for (OpenWindow window : windows) {
      if ((window.logicHash != added.logicHash || window.epoch != added.epoch)
          && window.startNanos < added.endNanos
          && added.startNanos < window.endNanos) {
        window.partial = true;
        added.partial = true;
      }
    }
    insertWindow(added);
  }

  /** Inserts a window after those that start no later. */
  void insertWindow(OpenWindow added) {
    windows.add(countWindowsUntil(added.startNanos), added);
  }

  /** Returns the number of windows that start at or before {@code startNanos}. */
  int countWindowsUntil(long startNanos) {
    int low = 0;
    int high = windows.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (windows.get(middle).startNanos <= startNanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Removes and returns the windows that match {@code predicate}, oldest first. */
  List<OpenWindow> removeWindows(Predicate<OpenWindow> predicate) {
    List<OpenWindow> removed = new ArrayList<>();
    windows.removeIf(window -> predicate.test(window) && removed.add(window));
    return removed;
  }

  /** As {@link #removeWindows}, for windows that are not complete. */
  List<OpenWindow> splitWindows(Predicate<OpenWindow> predicate, WindowTiming timing) {
    List<OpenWindow> removed = removeWindows(predicate);
    for (OpenWindow window : removed) {
      window.partial = true;
      window.isOutOfOrder = timing.isSort() && hasReleasedAfter(window.startNanos);
      splitUntilNanos = Math.max(splitUntilNanos, timing.getSplitUntilNanos(window));
    }
    return removed;
  }
}
