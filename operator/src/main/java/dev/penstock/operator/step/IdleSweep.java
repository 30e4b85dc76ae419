package dev.penstock.operator.step;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.DeferredKeys;
import dev.penstock.operator.state.StateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** One step of the search for windows that no record of their key emits. Used once. */
final class IdleSweep {
  private static final int MAX_DEFERRED_KEY_COUNT = 4096;

  private final WindowStep step;
  private final Origin origin;
  private final int originRow;
  private final String suffixPrefix;
  private final Junction.StateContext state;
  private final StateTable table;
  private final WindowCloser closer;
  private final List<WindowLayout.Emission> emissions = new ArrayList<>();
  private long emittedBytes;

  /** The ids of the windows derive from {@code originRow} and {@code suffixPrefix}. */
  IdleSweep(
      WindowStep step,
      Origin origin,
      int originRow,
      String suffixPrefix,
      Junction.StateContext state) {
    this.step = step;
    this.origin = origin;
    this.originRow = originRow;
    this.suffixPrefix = suffixPrefix;
    this.state = state;
    table = step.declaration().openTable(state);
    closer = new WindowCloser(step, state, origin.ingestTimeNanos());
  }

  /** Examines the deferred keys, and a part of the table in proportion to {@code inputRowCount}. */
  Records emitWindows(int inputRowCount, boolean hasInput) {
    DeferredKeys deferred = table.getDeferredKeys();
    for (int i = 0; i < MAX_DEFERRED_KEY_COUNT && !isFull(); i++) {
      byte[] key = table.pollDeferredKey(origin.partitionId(), closer.progressNanos);
      if (key == null) {
        break;
      }
      int address = table.findAddress(key);
      if (address != StateTable.ABSENT) {
        visitEntry(address);
      }
    }
    table.sweepOpenEntries(inputRowCount, hasInput, this::visitEntry);
    deferred.finishBatch(state.inputPartitionIds());
    return step.layout().buildRecords(origin, emissions);
  }

  private boolean isFull() {
    return emittedBytes > WindowStep.MAX_EMITTED_BYTES;
  }

  private void visitEntry(int address) {
    long lastNanos = table.getTimeNanos(address);
    long idleNanos = step.timing().idleNanos();
    boolean isSilent = origin.ingestTimeNanos() - lastNanos >= idleNanos;
    if (isFull() || !(isSilent || KeyWindows.hasDueWindow(table, address))) {
      return;
    }
    KeyWindows entry = KeyWindows.readEntry(table, address, state);
    byte[] key = table.copyKey(address);
    if (entry.partitionId == origin.partitionId()) {
      emitEntry(address, entry, key, closer.isIdle(lastNanos));
    } else if (hasFlowEnded(entry.partitionId)) {
      // Another partition's clock proves less than that of the key's own.
      if (Math.min(origin.ingestTimeNanos(), state.oldestPendingNanos()) - lastNanos
          >= 2 * idleNanos) {
        emitEntry(address, entry, key, true);
      }
      return;
    }
    // Only the outputs of one partition are ordered, so the key's own must emit its windows.
    if (isSilent && entry.windows.stream().anyMatch(closer::isEmittable)) {
      table.getDeferredKeys().addKey(entry.partitionId, key, lastNanos + idleNanos);
    } else {
      closer.deferCompletion(entry, table.getDeferredKeys(), () -> key);
    }
  }

  /** A partition can lack a lane for a moment, so the log must show the end of its flow too. */
  private boolean hasFlowEnded(long partitionId) {
    LongUnaryOperator epochs = state.partitionEpochs();
    return !state.inputPartitionIds().contains(partitionId)
        && (epochs == null || epochs.applyAsLong(partitionId) == Junction.StateContext.ENDED_EPOCH);
  }

  private void emitEntry(int address, KeyWindows entry, byte[] key, boolean isIdle) {
    List<OpenWindow> windows = closer.removeCompleteWindows(entry);
    if (isIdle) {
      windows.addAll(entry.splitWindows(closer::isEmittable, step.timing()));
    }
    if (!windows.isEmpty()) {
      entry.replaceEntry(table, address, step.layout().aggregates());
    }
    for (OpenWindow window : windows) {
      String suffix = suffixPrefix + "/i" + emissions.size();
      emittedBytes += window.encodedFields.length + key.length;
      emissions.add(
          new WindowLayout.Emission(window, key, entry.fixedWidthKey, originRow, suffix, false));
    }
  }
}
