package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Provenance;
import dev.penstock.core.data.Records;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StreamHistory;
import dev.penstock.operator.state.TableLookup;
import dev.penstock.operator.state.TimeOffset;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run of a {@link WindowStep}. Each key's entry is decoded and encoded once. */
final class WindowBatch {
  /** About what an open window occupies beside its fields. */
  private static final int WINDOW_BYTES = 192;

  /** A key with more open windows stores its large records in {@link LargeFields}. */
  private static final int MAX_INLINE_WINDOW_COUNT = 2;

  private final WindowStep step;
  private final WindowTiming timing;
  private final List<Aggregate> aggregates;
  private final Records input;
  private final Attempt attempt;
  private final StreamHistory history;
  private final long nowNanos;
  private final LongUnaryOperator expiry;
  private final boolean isRekeyed;
  private final long arrivalRevision;

  /**
   * Whether an input has held the rows across a split. They form old parts of their own, and this
   * version of the step neither completes nor emits a later window.
   */
  private final boolean precedesSplit;

  private final WindowCloser closer;
  private final KeyIndex keys;
  private final StateTable table;
  private final TableLookup lookup;
  private final KeyWindows[] entries;
  private final Vector times;
  private final TimeOffset timeOffset;
  private final Vector[] arguments;
  private final List<Vector> keptFields;
  private final ByteWriter scratch = new ByteWriter(128);
  private final EmittedWindows emitted;

  /** The boundaries around the latest event time, which the next rows mostly share. */
  private long[] boundaries = {0, 0};

  WindowBatch(WindowStep step, Records input, Attempt attempt) {
    this.step = step;
    this.input = input;
    this.attempt = attempt;
    int rowCount = input.getRowCount();
    timing = step.timing();
    aggregates = step.layout().aggregates();
    history = StreamHistory.read(attempt.getState().store());
    arrivalRevision =
        history.getArrivalRevision(input.origin(), attempt.getState().streamRevision());
    precedesSplit = rowCount > 0 && !timing.isSort() && history.findRange(arrivalRevision) != null;
    emitted = new EmittedWindows(step, attempt.getState(), history);
    isRekeyed = rowCount > 0 && input.provenance() != null && input.provenance().isRekeyed(0);
    // The relay's time was confirmed before these rows, even if their ingestor's clock is behind
    // it.
    nowNanos =
        Math.max(
            input.getLatestIngestTimeNanos(), isRekeyed ? input.origin().ingestTimeNanos() + 1 : 0);
    expiry = step.declaration().readExpiry(attempt.getState(), input.origin().revision());
    AllocationBudget.chargeBytes(input.getSizeBytes());
    times = new Vector(input.batch().columns().get(step.timeIndex()), rowCount);
    timeOffset = computeTimeOffset();
    closer =
        new WindowCloser(
            step, attempt.getState(), history, timeOffset, input.origin(), nowNanos, isRekeyed);
    keys = new KeyIndex(input.keys(), rowCount);
    table = step.declaration().openTable(attempt.getState());
    lookup = new TableLookup(table, keys, BatchLimit::checkLoadedBytes);
    entries = new KeyWindows[keys.getGroupCount()];

    arguments =
        aggregates.stream()
            .map(aggregate ->
                attempt.evaluateExpression(aggregate.argument(), input, aggregate.property()))
            .toArray(Vector[]::new);
    keptFields =
        step.keptFields().projectRecords(input).batch().columns().stream()
            .map(column -> new Vector(column, rowCount))
            .toList();
  }

  Records processRows() {
    for (int row = 0; row < input.getRowCount() && attempt.getErrors().isEmpty(); row++) {
      int group = keys.getGroup(row);
      if (keys.getFirstRow(group) == row) {
        entries[group] = loadEntry(lookup.getAddress(group), row);
      }
      addRow(entries[group], row);
    }
    if (precedesSplit && attempt.getErrors().isEmpty()) {
      emitOldParts();
    }
    attempt.deferWrite(this::storeEntries);
    return emitted.buildRows(input.origin(), nowNanos);
  }

  private void emitOldParts() {
    int originRow = input.originRows()[input.getRowCount() - 1];
    for (int group = 0; group < entries.length; group++) {
      for (OpenWindow part : closer.removeOldParts(entries[group])) {
        emitted.addWindow(part, entries[group], keys.copyKey(group), originRow, false);
      }
      entries[group].markOpenWindowsSplit();
    }
  }

  private TimeOffset computeTimeOffset() {
    TimeOffset offset = history.getTimeOffset();
    Provenance provenance = input.provenance();
    for (int row = 0; provenance != null && row < input.getRowCount(); row++) {
      if (!times.isNull(row)) {
        offset = offset.addRow(provenance, row, times.getLong(row));
      }
    }
    return offset;
  }

  private KeyWindows loadEntry(int address, int row) {
    AllocationBudget.chargeBytes(address == StateTable.ABSENT ? 0 : table.getValueLength(address));
    KeyWindows entry =
        address == StateTable.ABSENT
            ? new KeyWindows()
            : KeyWindowsCodec.readEntry(step, table, address, attempt.getState());
    // One call may emit all of a key's windows. A sort bounds their size itself.
    AllocationBudget.chargeBytes(timing.isSort() ? 0 : entry.countReferencedBytes());
    long lastNanos = address == StateTable.ABSENT ? nowNanos : table.getTimeNanos(address);
    RetainedWindows.prepareEntry(entry, step);
    emitWindows(entry, closer.removeOldParts(entry), row);
    if (!precedesSplit) {
      long untilNanos = Math.min(closer.timeoutLimitNanos, getRowNanos(row));
      emitWindows(entry, closer.removeDueWindows(entry, lastNanos, untilNanos), row);
    }
    if (lastNanos <= getExpiredUntilNanos(row) && entry.windows.isEmpty()) {
      attempt.deferWrite(entry::deleteLoadedPages);
      entry = new KeyWindows();
      RetainedWindows.prepareEntry(entry, step);
    }
    if (step.inheritsTable() && entry.stateId != attempt.getState().stateId()) {
      entry.resetWatermark(attempt.getState().stateId());
    }
    entry.applyInputChanges(history, timing);
    if (entry.progress != null) {
      closer.removeEndedSources(entry.progress);
      if (isRekeyed && nowNanos >= closer.getIdleFromNanos(entry.partitionId, lastNanos)) {
        entry.progress.firstNanos = nowNanos;
      }
    } else if (closer.hasOtherIngestors(entry) || timing.isSort()) {
      boolean isNew = entry.watermarkNanos == Long.MIN_VALUE;
      entry.progress = new KeyProgress(isNew ? nowNanos : 0);
      if (!isNew) {
        entry.progress.advanceSource(entry.partitionId, false, entry.watermarkNanos, lastNanos);
      }
    }
    if (timing.isSort()) {
      entry.heldBytes = entry.windows.stream().mapToLong(WindowCloser::getHeldBytes).sum();
    }
    entry.partitionId = input.origin().partitionId();
    entry.fixedWidthKey = input.keys() instanceof LongColumn;
    return entry;
  }

  private void addRow(KeyWindows entry, int row) {
    long timeNanos = times.getLong(row);
    if (times.isNull(row) || !timing.isInRange(timeNanos)) {
      failRow(row, times.isNull(row) ? "null" : "out of range");
      return;
    }
    Provenance provenance = input.provenance();
    if (provenance != null) {
      entry.markIncomplete(provenance.getIncompleteUntilNanos(row));
    }
    boolean isSkewed = timeNanos >= timing.getEventTimeLimitNanos(nowNanos);
    WindowBoundaries rule = timing.boundaries();
    boolean isLate = isSkewed;
    if (timing.kind() == WindowTiming.Kind.SESSION) {
      isLate = addToSession(entry, row, isSkewed);
    } else if (rule != null) {
      isLate = addToWindows(entry, row, rule, isSkewed);
    } else if (isSkewed) {
      failRow(row, "more than maxClockSkew after the ingest time");
    } else if ((provenance == null
            ? entry.hasReleasedAfter(timeNanos)
            : timeNanos < entry.watermarkNanos)
        && !closer.mayBeLateByRestore(entry, getSourceId(entry, row), timeNanos)) {
      // A key also looks idle while a window or sort upstream holds its records.
      failRow(row, "before that of a record which the sort has already released for this key");
    } else {
      holdRecord(entry, row, timeNanos);
    }
    if (precedesSplit) {
      return;
    }
    long laggingInputNanos = provenance == null ? 0 : provenance.getLaggingInputNanos(row);
    if (!isLate && laggingInputNanos != Provenance.NO_PROGRESS) {
      advanceWatermark(
          entry,
          row,
          laggingInputNanos != 0
                  && nowNanos < closer.getIdleFromNanos(entry.partitionId, laggingInputNanos)
              ? laggingInputNanos
              : 0);
    }
    emitWindows(entry, closer.removeExcessWindows(entry), row);
  }

  private long getSourceId(KeyWindows entry, int row) {
    return isRekeyed ? input.getPartitionId(row) : entry.partitionId;
  }

  /** Holds the row in a sort, or emits it if a newer record has left early. */
  private void holdRecord(KeyWindows entry, int row, long timeNanos) {
    OpenWindow held = createWindow(entry, row, timeNanos, timeNanos + 1, encodeFields(row));
    held.recordRevision = input.getRevision(row);
    held.arrivalNanos = nowNanos;
    entry.heldBytes += WindowCloser.getHeldBytes(held);
    held.isPartialRecord = input.provenance() != null && input.provenance().isPartial(row);
    if (timeNanos < entry.drainedUntilNanos || entry.hasReleasedAfter(timeNanos)) {
      emitWindow(entry, held, row, true);
    } else {
      held.isReordered = timeNanos < entry.barrierUntilNanos;
      entry.insertWindow(held);
    }
  }

  /**
   * Adds the row to each of its windows that is open, and emits each that it corrects. For each of
   * the others, it is emitted alone. Returns whether the row is too late or too far ahead for all.
   */
  private boolean addToWindows(KeyWindows entry, int row, WindowBoundaries rule, boolean isSkewed) {
    long timeNanos = times.getLong(row);
    int count = rule.stepCount();
    if (boundaries.length != 2 * count
        || timeNanos < boundaries[count - 1]
        || timeNanos >= boundaries[count]) {
      boundaries = rule.listBoundaries(timeNanos);
    }
    if (step.followsFormerWindow() && !isSkewed && !entry.mayHaveEmitted()) {
      // If the former window would have accepted this record, it has had none beyond that time.
      entry.splitUntilNanos = boundaries[2 * count - 1] + timing.latenessNanos();
    }
    if (entry.retained != null && input.suffixes() != null && !isSkewed) {
      entry.retained.observeRow(
          input.getPartitionId(row),
          attempt.getRecordNumber(input, row),
          timeNanos,
          input.batch().schema().indexOf("intervalStart") >= 0);
    }
    byte[] fields = null;
    for (int i = 0; i < count; i++) {
      long endNanos = boundaries[count + i];
      boolean isPassed = endNanos <= entry.watermarkNanos;
      boolean late = isSkewed || (isPassed && !timing.hasCorrections());
      OpenWindow window = late ? null : entry.findWindow(step.logicHash(), boundaries[i]);
      if (window != null && precedesSplit && window.streamRevision != arrivalRevision) {
        window = null;
      }
      boolean isOpen = window != null;
      if (!isOpen && !late && timing.hasCorrections()) {
        RetainedWindows retained = Objects.requireNonNull(entry.retained);
        long index = timing.getWindowIndex(boundaries[i]);
        late = retained.isFinal(endNanos, entry, timing);
        if (!late && retained.archive.getIndexes().containsIndex(index)) {
          window = restoreWindow(entry, retained.archive, index, row);
          late = window == null;
        }
      }
      if (window == null) {
        fields = fields == null ? encodeFields(row) : fields;
        if (count > 1) {
          AllocationBudget.chargeBytes(WINDOW_BYTES + (long) fields.length);
        }
        window = createWindow(entry, row, boundaries[i], endNanos, fields);
        window.slideIndex = i;
        window.partial =
            window.startNanos
                < (timing.hasCorrections()
                    ? Objects.requireNonNull(entry.retained).getPartialUntilNanos()
                    : entry.splitUntilNanos);
      } else if (precedesIdRecord(window, row)) {
        window.setId(input, row, attempt);
        window.slideIndex = i;
      }
      addValues(window, row);
      if (!isOpen && (late || isPassed)) {
        emitWindow(entry, window, row, late);
      } else if (!isOpen) {
        entry.insertWindow(window);
      }
    }
    return isSkewed || boundaries[2 * count - 1] <= entry.watermarkNanos;
  }

  /**
   * Adds the row to the session that it touches, and merges two that it connects. A row before the
   * watermark can belong to an emitted session, so it is late unless an open one contains it.
   * Returns whether it is late.
   */
  private boolean addToSession(KeyWindows entry, int row, boolean isSkewed) {
    long timeNanos = times.getLong(row);
    // A record exactly one gap later still belongs to the session.
    long endNanos = timeNanos + timing.sizeNanos() + 1;
    List<OpenWindow> touched = entry.listOverlappingWindows(step.logicHash(), timeNanos, endNanos);
    boolean isContained = !touched.isEmpty() && touched.getFirst().startNanos <= timeNanos;
    boolean isLate = isSkewed || (timeNanos < entry.watermarkNanos && !isContained);
    if (step.followsFormerWindow() && !isSkewed && !entry.mayHaveEmitted()) {
      entry.splitUntilNanos = endNanos + timing.latenessNanos();
    }
    OpenWindow session;
    if (isLate || touched.isEmpty()) {
      session = createWindow(entry, row, timeNanos, endNanos, encodeFields(row));
    } else {
      session = touched.getFirst();
      entry.windows.removeAll(touched);
      touched.subList(1, touched.size()).forEach(later -> mergeSessions(session, later, row));
      session.startNanos = Math.min(session.startNanos, timeNanos);
      session.endNanos = Math.max(session.endNanos, endNanos);
      if (touched.size() > 1 || session.endNanos == endNanos) {
        session.dueNanos = 0;
        closer.markIfDue(session, entry);
      }
    }
    session.partial |= session.startNanos < entry.splitUntilNanos;
    addValues(session, row);
    if (isLate) {
      emitWindow(entry, session, row, true);
    } else {
      entry.insertWindow(session);
    }
    return isLate;
  }

  private void mergeSessions(OpenWindow session, OpenWindow later, int row) {
    session.endNanos = later.endNanos;
    session.recordCount += later.recordCount;
    session.partial |= later.partial;
    session.streamRevision = Math.min(session.streamRevision, later.streamRevision);
    for (int i = 0; i < aggregates.size(); i++) {
      reportError(
          row,
          i,
          aggregates
              .get(i)
              .addAccumulator(
                  session.decodeAccumulators(aggregates)[i],
                  later.decodeAccumulators(aggregates)[i]));
    }
    byte[] key = keys.copyKey(keys.getGroup(row));
    attempt.deferWrite(
        () -> new LargeFields(step.declaration(), attempt.getState()).deleteFields(later, key));
  }

  /**
   * The order in which the partitions of several sources arrive is not stored, so the lowest one
   * names a window. A replay can then compute the id again.
   */
  private boolean precedesIdRecord(OpenWindow window, int row) {
    return (isRekeyed || attempt.getState().otherIngestorsNanos() != Long.MAX_VALUE)
        && window.version == 0
        && input.getPartitionId(row) < window.partitionId;
  }

  /** Returns a retained window as if it had opened now, or null if it has expired. */
  private @Nullable OpenWindow restoreWindow(
      KeyWindows entry, KeyArchive archive, long index, int row) {
    byte[] page =
        archive.readPage(
            step.declaration().openHistoryTable(attempt.getState()),
            keys.copyKey(keys.getGroup(row)),
            index,
            getExpiredUntilNanos(row));
    if (page == null) {
      return null;
    }
    AllocationBudget.chargeBytes(WINDOW_BYTES + (long) page.length);
    OpenWindow window = KeyWindowsCodec.decodeWindow(page);
    window.streamRevision = attempt.getState().streamRevision();
    window.dueNanos = 0;
    closer.markIfDue(window, entry);
    return window;
  }

  private void addValues(OpenWindow window, int row) {
    window.recordCount++;
    Aggregate.Accumulator[] accumulators = window.decodeAccumulators(aggregates);
    for (int i = 0; i < arguments.length; i++) {
      reportError(
          row,
          i,
          aggregates.get(i).addValue(accumulators[i], arguments[i], row, times.getLong(row)));
    }
  }

  private void reportError(int row, int aggregateIndex, @Nullable String error) {
    if (error != null) {
      attempt.failRow(input, row, aggregates.get(aggregateIndex).property(), error);
    }
  }

  /** {@code laggingInputNanos} is 0 unless the key must wait for an input further upstream. */
  private void advanceWatermark(KeyWindows entry, int row, long laggingInputNanos) {
    long timeNanos = times.getLong(row);
    boolean followsRecords =
        !closer.hasOtherIngestors(entry) && !timing.isSort() && laggingInputNanos == 0;
    if (followsRecords) {
      entry.watermarkNanos =
          Math.max(entry.watermarkNanos, Math.min(timeNanos, nowNanos) - timing.latenessNanos());
    }
    if (followsRecords && entry.progress == null && timeNanos <= nowNanos) {
      if (entry.windows.size() > 1 && entry.windows.getFirst().startNanos < entry.watermarkNanos) {
        emitWindows(entry, closer.removeCompleteWindows(entry, nowNanos), row);
      }
      return;
    }
    KeyProgress progress = entry.progress == null ? new KeyProgress(0) : entry.progress;
    entry.progress = progress;
    long watermarkNanos = timeNanos - timing.latenessNanos();
    long sourceId = getSourceId(entry, row);
    boolean isNewSource = progress.findSource(sourceId, isRekeyed) == null;
    if (laggingInputNanos == 0) {
      progress.advanceLaggingInput(sourceId, isRekeyed, watermarkNanos, nowNanos);
    } else {
      progress.addLaggingInput(sourceId, isRekeyed, laggingInputNanos);
    }
    progress.advanceSource(sourceId, isRekeyed, watermarkNanos, nowNanos);
    if (isNewSource) {
      closer.removeReplacedSources(progress);
    }
    closer.markDueWindows(entry, watermarkNanos);
    emitWindows(entry, closer.removeCompleteWindows(entry, closer.progressNanos), row);
    if (followsRecords && progress.getMaxWatermarkNanos() <= entry.watermarkNanos) {
      entry.progress = null;
    }
  }

  private OpenWindow createWindow(
      KeyWindows entry, int row, long startNanos, long endNanos, byte[] fields) {
    OpenWindow window = new OpenWindow(step.logicHash(), arrivalRevision, startNanos, endNanos);
    window.isSession = timing.kind() == WindowTiming.Kind.SESSION;
    window.encodedFields = fields;
    window.setId(input, row, attempt);
    closer.markIfDue(window, entry);
    return window;
  }

  private byte[] encodeFields(int row) {
    scratch.clear();
    step.layout().writeFields(scratch, keptFields, row);
    return scratch.toByteArray();
  }

  private void failRow(int row, String description) {
    attempt.failRow(input, row, step.property(), "the event time is " + description);
  }

  private void emitWindows(KeyWindows entry, List<OpenWindow> windows, int row) {
    for (int i = 0; i < windows.size(); i++) {
      emitWindow(entry, windows.get(i), row, false);
    }
  }

  private void emitWindow(KeyWindows entry, OpenWindow window, int row, boolean isLate) {
    if (timing.isSort()) {
      entry.heldBytes -= WindowCloser.getHeldBytes(window);
      AllocationBudget.chargeBytes(window.fieldsReference == null ? 0 : window.getFieldBytes());
    }
    emitted.addWindow(
        window,
        entry,
        keys.copyKey(keys.getGroup(row)),
        input.originRows()[row],
        isLate,
        isRekeyed ? nowNanos : getRowNanos(row));
  }

  /** After a lag upstream, the rows of one batch can span a long ingest time. */
  private long getRowNanos(int row) {
    return Math.max(input.origin().ingestTimeNanos(), input.getIngestTimeNanos(row));
  }

  private long getExpiredUntilNanos(int row) {
    return expiry.applyAsLong(StateDeclaration.getReadNanos(input, row));
  }

  private void storeEntries() {
    history.setTimeOffset(timeOffset);
    emitted.deleteLargeFields();
    LargeFields largeFields = new LargeFields(step.declaration(), attempt.getState());
    ByteWriter value = new ByteWriter(256);
    for (int group = 0; group < entries.length; group++) {
      entries[group].deleteLoadedPages();
      if (entries[group].windows.size() > MAX_INLINE_WINDOW_COUNT) {
        byte[] key = keys.copyKey(group);
        largeFields.storeFields(entries[group], key);
        if (timing.isSort()) {
          RecordPages.storePages(entries[group], largeFields, key);
        }
      }
      int keyGroup = group;
      entries[group].flushRetained(
          step, attempt.getState(), () -> keys.copyKey(keyGroup), nowNanos);
      KeyWindowsCodec.writeEntry(entries[group], step, value, scratch);
      lookup.putEntry(group, nowNanos, value);
      closer.reportWait(entries[group], () -> keys.copyKey(keyGroup));
      if (entries[group].progress != null) {
        closer.deferCompletion(
            entries[group], table.getDeferredKeys(), () -> keys.copyKey(keyGroup));
      }
    }
  }
}
