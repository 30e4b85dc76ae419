package dev.penstock.operator.step;

import dev.penstock.core.data.Origin;
import dev.penstock.operator.InputAvailability;
import dev.penstock.operator.Junction;
import dev.penstock.operator.Outage;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StreamHistory;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which keys of a {@code silence} are silent, for one entry and in the ingest time of that
 * entry's partition.
 *
 * <p>Time counts only outside the {@link InputOutages}, and once those are known. The time of
 * another partition is never used: the timer of a key that has moved starts when this partition was
 * connected.
 *
 * <p>A key's windows are records in log order. The last is its latest one. One with a {@link
 * OpenWindow#dueNanos} precedes a gap that ended at that time and is not decided yet, and the next
 * is the record that ended the gap. A silent key has no record, and has {@link
 * KeyWindows#splitUntilNanos} set.
 */
final class SilenceTimer {
  /** Beyond this many records of a key, its oldest gap is decided by the outages known so far. */
  private static final int MAX_RECORD_COUNT = 256;

  private final WindowStep step;
  private final Junction.StateContext state;
  private final StreamHistory history;
  private final Origin origin;
  private final InputAvailability availability;
  private final InputOutages inputs;
  private final long afterNanos;
  private final long progressNanos;

  /** Outside the running graph, inputs come in the order of ingest time and without heartbeats. */
  private final boolean isLive;

  /** The partition's outages, or null until they are needed. */
  private @Nullable List<Outage> outages;

  SilenceTimer(WindowStep step, Junction.StateContext state, StreamHistory history, Origin origin) {
    this.step = step;
    this.state = state;
    this.history = history;
    this.origin = origin;
    availability = state.availability();
    inputs = new InputOutages(step, state);
    progressNanos = inputs.getConfirmedNanos(origin, availability);
    afterNanos = step.timing().idleNanos();
    isLive = !state.inputPartitionIds().isEmpty();
  }

  /** Returns the time up to which gaps can be decided. */
  long getProgressNanos() {
    return progressNanos;
  }

  /** Returns whether the stored key has only a record that is younger than {@code after}. */
  boolean isRecent(StateTable table, int address, long nowNanos) {
    return KeyWindowsCodec.holdsOneRecordAfter(
        table, address, nowNanos - afterNanos, origin.partitionId());
  }

  /** Returns whether the key has a record from an ingestor that has replaced this entry's. */
  boolean hasLaterRecord(KeyWindows entry) {
    return entry.partitionId != origin.partitionId()
        && !entry.windows.isEmpty()
        && entry.windows.getLast().recordRevision > origin.revision();
  }

  /**
   * Returns the records that the key keeps before those of this entry. If the last has a {@link
   * OpenWindow#dueNanos}, the entry's first record must follow it.
   */
  List<OpenWindow> prepareAppend(KeyWindows entry, long nowNanos, Consumer<OpenWindow> output) {
    List<OpenWindow> records = entry.windows;
    records.removeIf(record -> !isEmittable(record));
    if (records.isEmpty()) {
      return records;
    }
    OpenWindow last = records.getLast();
    if (!sharesClock(entry.partitionId)) {
      emitFormerGaps(entry, output);
      last.arrivalNanos =
          availability.hasPartition().test(entry.partitionId)
              ? nowNanos
              : availability.connectedNanos();
    }
    if (nowNanos - last.arrivalNanos >= afterNanos) {
      last.dueNanos = nowNanos;
    } else {
      records.removeLast();
    }
    return records;
  }

  /**
   * Emits and removes the decided gaps of {@code entry}, whose partition shares the clock. Returns
   * the progress that the next gap needs, or {@link Long#MAX_VALUE}.
   */
  long emitGaps(KeyWindows entry, Consumer<OpenWindow> output) {
    return entry.windows.size() < 2
        ? Long.MAX_VALUE
        : emitGaps(entry.windows, getOutages(), progressNanos, output);
  }

  /**
   * Emits what is decided for a key that has no record in this entry. Returns the progress that its
   * next output needs, or {@link Long#MAX_VALUE}.
   */
  long emitDue(KeyWindows entry, Consumer<OpenWindow> output) {
    if (entry.windows.isEmpty() || !entry.windows.stream().allMatch(this::isEmittable)) {
      return Long.MAX_VALUE;
    }
    OpenWindow last = entry.windows.getLast();
    long startNanos;
    if (sharesClock(entry.partitionId)) {
      long gapDueNanos = emitGaps(entry, output);
      if (gapDueNanos != Long.MAX_VALUE) {
        return gapDueNanos;
      }
      startNanos = last.arrivalNanos;
    } else if (IdleSweep.hasFlowEnded(state, entry.partitionId)
        && !availability.hasPartition().test(entry.partitionId)
        && last.recordRevision < origin.revision()) {
      emitFormerGaps(entry, output);
      startNanos = availability.connectedNanos();
    } else {
      return Long.MAX_VALUE;
    }
    long dueNanos = computeDueNanos(startNanos, getOutages());
    if (dueNanos > progressNanos) {
      return dueNanos;
    }
    entry.windows.clear();
    entry.splitUntilNanos = last.endNanos;
    output.accept(createOutput(last, true));
    return Long.MAX_VALUE;
  }

  /** Returns a copy of {@code record} for the route {@code silent} or {@code restored}. */
  static OpenWindow createOutput(OpenWindow record, boolean isSilent) {
    OpenWindow output =
        new OpenWindow(record.logicHash, record.streamRevision, record.startNanos, record.endNanos);
    output.partitionId = record.partitionId;
    output.recordNumber = record.recordNumber;
    output.idSuffix = record.idSuffix;
    output.encodedFields = record.encodedFields;
    output.isEarly = isSilent;
    output.laggingInputNanos = 0;
    return output;
  }

  /** Decides the gaps in a partition that no longer has the key, by that partition's outages. */
  private void emitFormerGaps(KeyWindows entry, Consumer<OpenWindow> output) {
    if (entry.windows.size() > 1) {
      var _ =
          emitGaps(entry.windows, inputs.listOutages(entry.partitionId), Long.MAX_VALUE, output);
    }
  }

  private long emitGaps(
      List<OpenWindow> records,
      List<Outage> knownOutages,
      long untilNanos,
      Consumer<OpenWindow> output) {
    while (records.size() > 1) {
      OpenWindow first = records.getFirst();
      long dueNanos = computeDueNanos(first.arrivalNanos, knownOutages);
      if (first.dueNanos != 0 && dueNanos <= first.dueNanos) {
        if (dueNanos > untilNanos && records.size() <= MAX_RECORD_COUNT) {
          return dueNanos;
        }
        output.accept(createOutput(first, true));
        output.accept(createOutput(records.get(1), false));
      }
      records.removeFirst();
    }
    return Long.MAX_VALUE;
  }

  /** Returns when {@code after} has passed since {@code startNanos}, outside the outages. */
  private long computeDueNanos(long startNanos, List<Outage> knownOutages) {
    long countedUntilNanos = startNanos;
    long dueNanos = startNanos + afterNanos;
    for (Outage outage : knownOutages) {
      if (outage.startNanos() < dueNanos && outage.endNanos() > countedUntilNanos) {
        dueNanos += outage.endNanos() - Math.max(countedUntilNanos, outage.startNanos());
        countedUntilNanos = outage.endNanos();
      }
    }
    return dueNanos;
  }

  private List<Outage> getOutages() {
    if (outages == null) {
      outages = inputs.listOutages(origin.partitionId());
    }
    return outages;
  }

  private boolean sharesClock(long partitionId) {
    return partitionId == origin.partitionId() || !isLive;
  }

  private boolean isEmittable(OpenWindow record) {
    return step.isEmittable(record, history);
  }
}
