package dev.penstock.operator.step;

import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.OpenWindowCounts;
import dev.penstock.operator.state.StateTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored form of {@link KeyWindows}. It starts with the header of {@link OpenWindowCounts}. */
final class KeyWindowsCodec {
  private static final int VERSION = 3;

  /** The number of times in the header. */
  private static final int TIME_COUNT = 3;

  /** Durations and zone offsets are whole milliseconds. */
  private static final long SIZE_UNIT_NANOS = 1_000_000;

  private static final int FIXED_WIDTH_FLAG = 1;
  private static final int PROGRESS_FLAG = 2;
  private static final int DUE_FLAG = 4;
  private static final int SORT_FLAG = OpenWindowCounts.SORT_FLAG;
  private static final int INCOMPLETE_FLAG = 16;
  private static final int REKEYED_FLAG = 32;
  private static final int RETAINED_FLAG = 64;
  private static final int STALLED_FLAG = 128;

  /** A sort retains no windows, so it uses {@link #RETAINED_FLAG} for its barrierUntilNanos. */
  private static final int BARRIER_FLAGS = SORT_FLAG | RETAINED_FLAG;

  private static final int PARTIAL_WINDOW_FLAG = 1;
  private static final int REFERENCE_WINDOW_FLAG = 2;
  private static final int PARTIAL_RECORD_FLAG = 4;
  private static final int VERSION_WINDOW_FLAG = 8;

  /** The window's size is stored in nanoseconds. */
  private static final int SESSION_WINDOW_FLAG = 16;

  private static final int RELEASED_RECORD_FLAG = 32;
  private static final int REORDERED_RECORD_FLAG = 64;

  /** The element is one of the {@link RecordPages}. The header counts its records. */
  private static final int PAGE_FLAG = 128;

  private KeyWindowsCodec() {}

  /** {@code step} may be null unless it is a sort. */
  static KeyWindows readEntry(
      @Nullable WindowStep step, StateTable table, int address, Junction.StateContext state) {
    ByteReader input = new ByteReader(table.readValue(address), 0);
    int version = input.readByte();
    if (version == OpenWindowCounts.VERSION_WITHOUT_REVISIONS) {
      return Version1Windows.readEntry(input, step, table, address, state);
    }
    if (version != VERSION && version != OpenWindowCounts.VERSION_WITHOUT_TIMES) {
      throw new IllegalStateException("Unsupported window state: version=" + version);
    }
    KeyWindows entry = readFields(input, version);
    entry.lastNanos = table.getTimeNanos(address);
    if (entry.hiddenRecordCount > 0 && step != null) {
      entry.pages =
          new RecordPages(new LargeFields(step.declaration(), state), table.copyKey(address));
    }
    return entry;
  }

  /** Reads a value that this release has written. */
  static KeyWindows readCurrentEntry(ByteReader input) {
    return readFields(input, input.readByte());
  }

  private static KeyWindows readFields(ByteReader input, int version) {
    int windowCount = readWindowCount(input, version);
    int flags = input.readByte();
    KeyWindows entry = new KeyWindows();
    if ((flags & SORT_FLAG) != 0) {
      input.skipBytes(Long.BYTES);
      entry.drainedUntilNanos = input.readLong();
    }
    entry.fixedWidthKey = (flags & FIXED_WIDTH_FLAG) != 0;
    entry.watermarkNanos = input.readLong();
    entry.splitUntilNanos = input.readLong();
    entry.partitionId = input.readVarint();
    entry.inputChangeCount = input.readVarint();
    entry.stateId = input.readVarint();
    if ((flags & INCOMPLETE_FLAG) != 0) {
      entry.incompleteUntilNanos = input.readLong();
    }
    if ((flags & PROGRESS_FLAG) != 0) {
      entry.progress = KeyProgress.readProgress(input);
      if ((flags & REKEYED_FLAG) != 0) {
        entry.progress.readSources(input, true);
      }
      if ((flags & STALLED_FLAG) != 0) {
        entry.progress.readAdvanceTimes(input);
      }
    }
    if ((flags & BARRIER_FLAGS) == BARRIER_FLAGS) {
      entry.barrierUntilNanos = input.readLong();
    } else if ((flags & RETAINED_FLAG) != 0) {
      entry.retained = RetainedWindows.readWindows(input);
    }
    while (entry.countElements() < windowCount) {
      entry.windows.add(readWindow(input, (flags & SORT_FLAG) != 0));
      entry.hiddenRecordCount += entry.windows.getLast().getElementCount() - 1;
    }
    return entry;
  }

  /**
   * Returns false if the stored entry has neither a window that is due nor a held record that
   * arrived at or before {@code arrivalNanos}. Decodes only the header.
   */
  static boolean mayHaveDueWindow(StateTable table, int address, long arrivalNanos) {
    ByteReader input = new ByteReader(table.readValue(address), 0);
    if (input.readByte() != VERSION) {
      return true;
    }
    var _ = readWindowCount(input, VERSION);
    int flags = input.readByte();
    return (flags & DUE_FLAG) != 0
        || ((flags & SORT_FLAG) != 0 && input.readLong() <= arrivalNanos);
  }

  /**
   * Returns whether the entry holds exactly one record, which arrived after {@code arrivalNanos}
   * and from {@code partitionId}. Decodes only the header.
   */
  static boolean holdsOneRecordAfter(
      StateTable table, int address, long arrivalNanos, long partitionId) {
    ByteReader input = new ByteReader(table.readValue(address), 0);
    if (readWindowCount(input, input.readByte()) != 1
        || (input.readByte() & SORT_FLAG) == 0
        || input.readLong() <= arrivalNanos) {
      return false;
    }
    input.skipBytes(3 * Long.BYTES);
    return input.readVarint() == partitionId;
  }

  /** Overwrites the stored entry, and keeps its time. Returns the size of its value. */
  static int replaceEntry(KeyWindows entry, WindowStep step, StateTable table, int address) {
    ByteWriter value = new ByteWriter(64);
    writeEntry(entry, step, value, new ByteWriter(0));
    table.replaceValue(address, value);
    entry.deleteLoadedPages();
    return value.getLength();
  }

  /** Replaces the content of {@code output}. */
  static void writeEntry(KeyWindows entry, WindowStep step, ByteWriter output, ByteWriter scratch) {
    writeEntry(
        entry, step.timing().boundaries() == null, step.layout().aggregates(), output, scratch);
  }

  /** {@code aggregates} are needed only for windows whose accumulators are decoded. */
  static void writeEntry(
      KeyWindows entry,
      boolean isSort,
      List<Aggregate> aggregates,
      ByteWriter output,
      ByteWriter scratch) {
    boolean isIncomplete = entry.incompleteUntilNanos != Long.MIN_VALUE;
    boolean isRekeyed = entry.progress != null && entry.progress.countSources(true) > 0;
    // A sort does not read those times.
    boolean isStalled = !isSort && entry.progress != null && entry.progress.hasStalledSource();
    boolean hasBarrierTime =
        isSort && entry.barrierUntilNanos > Math.max(entry.watermarkNanos, entry.drainedUntilNanos);
    output.clear();
    output.writeByte(VERSION);
    output.writeVarint(entry.countElements());
    writeWindowCounts(entry.windows, output);
    if (!entry.windows.isEmpty()) {
      writeTimes(entry.windows, output);
    }
    output.writeByte(
        (entry.fixedWidthKey ? FIXED_WIDTH_FLAG : 0)
            | (entry.progress != null ? PROGRESS_FLAG : 0)
            | (entry.hasDueWindow() ? DUE_FLAG : 0)
            | (isSort ? SORT_FLAG : 0)
            | (entry.retained != null ? RETAINED_FLAG : 0)
            | (hasBarrierTime ? BARRIER_FLAGS : 0)
            | (isRekeyed ? REKEYED_FLAG : 0)
            | (isStalled ? STALLED_FLAG : 0)
            | (isIncomplete ? INCOMPLETE_FLAG : 0));
    if (isSort) {
      output.writeLong(entry.getOldestArrivalNanos());
      output.writeLong(entry.drainedUntilNanos);
    }
    output.writeLong(entry.watermarkNanos);
    output.writeLong(entry.splitUntilNanos);
    output.writeVarint(entry.partitionId);
    output.writeVarint(entry.inputChangeCount);
    output.writeVarint(entry.stateId);
    if (isIncomplete) {
      output.writeLong(entry.incompleteUntilNanos);
    }
    if (entry.progress != null) {
      entry.progress.writeProgress(output);
      if (isRekeyed) {
        entry.progress.writeSources(output, true);
      }
      if (isStalled) {
        entry.progress.writeAdvanceTimes(output);
      }
    }
    if (hasBarrierTime) {
      output.writeLong(entry.barrierUntilNanos);
    } else if (entry.retained != null) {
      entry.retained.writeWindows(output);
    }
    for (OpenWindow window : entry.windows) {
      writeWindow(window, isSort, aggregates, output, scratch);
    }
  }

  /** Returns a page of {@link RetainedWindows}. */
  static byte[] encodeWindow(OpenWindow window, List<Aggregate> aggregates) {
    ByteWriter output = new ByteWriter(96 + window.encodedFields.length);
    writeWindow(window, false, aggregates, output, new ByteWriter(32));
    return output.toByteArray();
  }

  static OpenWindow decodeWindow(byte[] page) {
    return readWindow(new ByteReader(page, 0), false);
  }

  /** Returns the content of one of the {@link RecordPages}. */
  static byte[] encodeRecords(List<OpenWindow> records) {
    ByteWriter output = new ByteWriter(96 * records.size());
    ByteWriter scratch = new ByteWriter(0);
    records.forEach(record -> writeWindow(record, true, List.of(), output, scratch));
    return output.toByteArray();
  }

  static List<OpenWindow> decodeRecords(byte[] page) {
    List<OpenWindow> records = new ArrayList<>();
    ByteReader input = new ByteReader(page, 0);
    while (input.getPosition() < page.length) {
      records.add(readWindow(input, true));
    }
    return records;
  }

  private static long getSizeUnitNanos(boolean isSession) {
    return isSession ? 1 : SIZE_UNIT_NANOS;
  }

  private static int readWindowCount(ByteReader input, int version) {
    int windowCount = input.readLength();
    for (int remaining = windowCount; remaining > 0; remaining -= input.readLength()) {
      input.readVarint();
    }
    for (int i = 0; i < TIME_COUNT && windowCount > 0 && version == VERSION; i++) {
      input.readVarint();
    }
    return windowCount;
  }

  private static void writeTimes(List<OpenWindow> windows, ByteWriter output) {
    long firstEndNanos = Long.MAX_VALUE;
    long lastEndNanos = Long.MIN_VALUE;
    for (int i = 0; i < windows.size(); i++) {
      OpenWindow window = windows.get(i);
      firstEndNanos =
          Math.min(firstEndNanos, window.page == null ? window.endNanos : window.startNanos + 1);
      lastEndNanos = Math.max(lastEndNanos, window.endNanos);
    }
    long startUnit = getTimeUnit(windows.getFirst().startNanos);
    long firstEndUnit = getTimeUnit(firstEndNanos - 1);
    output.writeVarint(startUnit + OpenWindowCounts.START_UNIT_BIAS);
    output.writeVarint(firstEndUnit - startUnit);
    output.writeVarint(getTimeUnit(lastEndNanos - 1) - firstEndUnit);
  }

  private static long getTimeUnit(long timeNanos) {
    return Math.floorDiv(timeNanos, OpenWindowCounts.TIME_UNIT_NANOS);
  }

  private static void writeWindowCounts(List<OpenWindow> windows, ByteWriter output) {
    for (int start = 0, end; start < windows.size(); start = end) {
      long revision = windows.get(start).streamRevision;
      long count = 0;
      for (end = start;
          end < windows.size() && windows.get(end).streamRevision == revision;
          end++) {
        count += windows.get(end).getElementCount();
      }
      output.writeVarint(revision);
      output.writeVarint(count);
    }
  }

  private static OpenWindow readWindow(ByteReader input, boolean isSort) {
    int flags = input.readByte();
    boolean isSession = (flags & SESSION_WINDOW_FLAG) != 0;
    long logicHash = input.readLong();
    long streamRevision = input.readVarint();
    long startNanos = input.readLong();
    OpenWindow window =
        new OpenWindow(
            logicHash,
            streamRevision,
            startNanos,
            startNanos + (isSort ? 1 : input.readVarint() * getSizeUnitNanos(isSession)));
    window.isSession = isSession;
    window.partial = (flags & PARTIAL_WINDOW_FLAG) != 0;
    window.isPartialRecord = (flags & PARTIAL_RECORD_FLAG) != 0;
    window.version = (flags & VERSION_WINDOW_FLAG) == 0 ? 0 : input.readVarint();
    window.partitionId = input.readVarint();
    window.recordNumber = input.readVarint();
    window.idSuffix = input.readSizedBytes();
    window.dueNanos = input.readVarint();
    window.encodedFields = input.readSizedBytes();
    if ((flags & REFERENCE_WINDOW_FLAG) != 0) {
      window.fieldsReference = new LargeFields.Reference(input.readVarint(), input.readLength());
    }
    if (isSort) {
      window.recordRevision = input.readVarint();
      window.arrivalNanos = input.readLong();
      window.isReleased = (flags & RELEASED_RECORD_FLAG) != 0;
      window.isReordered = (flags & REORDERED_RECORD_FLAG) != 0;
      if (window.isReleased) {
        window.laggingInputNanos = input.readVarint();
      }
      if ((flags & PAGE_FLAG) != 0) {
        window.endNanos = input.readLong();
        window.page = new RecordPages.Summary(input.readLength(), input.readVarint());
      }
    } else {
      window.slideIndex = input.readLength();
      window.recordCount = input.readVarint();
      window.encodedAggregates = input.readSizedBytes();
    }
    return window;
  }

  private static void writeWindow(
      OpenWindow window,
      boolean isSort,
      List<Aggregate> aggregates,
      ByteWriter output,
      ByteWriter scratch) {
    LargeFields.Reference reference = window.fieldsReference;
    output.writeByte(
        (window.partial ? PARTIAL_WINDOW_FLAG : 0)
            | (reference != null ? REFERENCE_WINDOW_FLAG : 0)
            | (window.isSession ? SESSION_WINDOW_FLAG : 0)
            | (window.version != 0 ? VERSION_WINDOW_FLAG : 0)
            | (window.page != null ? PAGE_FLAG : 0)
            | (window.isReleased ? RELEASED_RECORD_FLAG : 0)
            | (window.isReordered ? REORDERED_RECORD_FLAG : 0)
            | (window.isPartialRecord ? PARTIAL_RECORD_FLAG : 0));
    output.writeLong(window.logicHash);
    output.writeVarint(window.streamRevision);
    output.writeLong(window.startNanos);
    if (!isSort) {
      output.writeVarint(
          (window.endNanos - window.startNanos) / getSizeUnitNanos(window.isSession));
    }
    if (window.version != 0) {
      output.writeVarint(window.version);
    }
    output.writeVarint(window.partitionId);
    output.writeVarint(window.recordNumber);
    output.writeSizedBytes(window.idSuffix, 0, window.idSuffix.length);
    output.writeVarint(window.dueNanos);
    output.writeSizedBytes(window.encodedFields, 0, window.encodedFields.length);
    if (reference != null) {
      output.writeVarint(reference.id());
      output.writeVarint(reference.sizeBytes());
    }
    if (isSort) {
      output.writeVarint(window.recordRevision);
      output.writeLong(window.arrivalNanos);
      if (window.isReleased) {
        output.writeVarint(window.laggingInputNanos);
      }
      if (window.page != null) {
        output.writeLong(window.endNanos);
        output.writeVarint(window.page.recordCount());
        output.writeVarint(window.page.heldBytes());
      }
    } else {
      output.writeVarint(window.slideIndex);
      output.writeVarint(window.recordCount);
      window.encodeAggregates(aggregates, scratch);
      output.writeSizedBytes(scratch.getData(), 0, scratch.getLength());
    }
  }
}
