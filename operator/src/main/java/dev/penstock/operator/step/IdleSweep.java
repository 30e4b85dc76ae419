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
  private final Junction.SweepRequest request;
  private final Junction.StateContext state;
  private final StateTable table;
  private final WindowCloser closer;
  private final List<WindowLayout.Emission> emissions = new ArrayList<>();
  private final EmissionBudget budget = new EmissionBudget();
  private int remainingKeyCount;

  IdleSweep(
      WindowStep step,
      Junction.SweepRequest request,
      int maxKeyCount,
      Junction.StateContext state) {
    this.step = step;
    this.request = request;
    this.state = state;
    origin = request.origin();
    remainingKeyCount = maxKeyCount;
    table = step.declaration().openTable(state);
    closer = new WindowCloser(step, state, origin);
  }

  /** Examines the deferred keys, and a part of the table in proportion to the request's rows. */
  Records emitWindows() {
    DeferredKeys deferred = table.getDeferredKeys();
    for (int i = 0; i < MAX_DEFERRED_KEY_COUNT && !isFull(); i++) {
      byte[] key = table.pollDeferredKey(origin.partitionId(), closer.progressNanos);
      if (key == null) {
        break;
      }
      int address = table.findAddress(key);
      if (address != StateTable.ABSENT) {
        visitEntry(address, true);
      }
    }
    table.sweepOpenEntries(
        request.rowCount(),
        request.hasInput(),
        address -> {
          if (isFull()) {
            return false;
          }
          visitEntry(address, false);
          return true;
        });
    deferred.finishBatch(state.inputPartitionIds());
    return step.takeRecords(origin, emissions, state);
  }

  private boolean isFull() {
    return remainingKeyCount == 0 || budget.isExhausted();
  }

  private void visitEntry(int address, boolean isDeferred) {
    long lastNanos = table.getTimeNanos(address);
    long idleNanos = step.timing().idleNanos();
    boolean isSilent = origin.ingestTimeNanos() - lastNanos >= idleNanos;
    if (!isSilent && !isDeferred && !KeyWindows.hasDueWindow(table, address)) {
      return;
    }
    KeyWindows entry = KeyWindows.readEntry(table, address, state);
    byte[] key = table.copyKey(address);
    long ownerId = closer.getOwnerId(entry, entry.partitionId);
    if (ownerId == origin.partitionId()) {
      emitEntry(address, entry, key, closer.isIdle(lastNanos));
    } else if (hasFlowEnded(ownerId)) {
      // Another partition's clock proves less than that of the key's own.
      if (Math.min(origin.ingestTimeNanos(), state.oldestPendingNanos()) - lastNanos
          >= 2 * idleNanos) {
        emitEntry(address, entry, key, true);
      }
      return;
    }
    // Only the outputs of one partition are ordered, so the key's owner must emit its windows.
    if (isSilent && entry.windows.stream().anyMatch(closer.createEmissionFilter(entry))) {
      long dueNanos = Math.max(lastNanos + idleNanos, entry.getEarliestEmissionNanos(ownerId));
      table.getDeferredKeys().addKey(ownerId, key, dueNanos);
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
      windows.addAll(closer.splitIdleWindows(entry));
    }
    if (!windows.isEmpty()) {
      budget.chargeRewrite(entry.replaceEntry(table, address, step.layout().aggregates()));
      remainingKeyCount--;
    }
    for (OpenWindow window : windows) {
      String suffix = request.suffixPrefix() + "/i" + emissions.size() + window.sourceSuffix;
      budget.chargeWindow(window, key);
      emissions.add(
          new WindowLayout.Emission(
              window, key, entry.fixedWidthKey, request.originRow(), suffix, false));
    }
  }
}
