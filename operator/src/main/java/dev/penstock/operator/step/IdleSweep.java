package dev.penstock.operator.step;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StreamHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of the search for windows that no record of their key emits. Input partitions lag
 * independently, so only the ingest time of a key's own partition shows that it is silent. Used
 * once.
 */
final class IdleSweep {
  private static final int MAX_DEFERRED_KEY_COUNT = 4096;

  private final WindowStep step;
  private final Origin origin;
  private final Holder.SweepRequest request;
  private final Junction.StateContext state;
  private final StateTable table;
  private final WindowCloser closer;
  private final @Nullable SilenceTimer silence;
  private final EmittedWindows emitted;
  private final EmissionBudget budget = new EmissionBudget();

  /** The time of the fastest clock, which a key has if that partition has sent it. */
  private final long latestNanos;

  private int remainingKeyCount;

  IdleSweep(
      WindowStep step,
      Holder.SweepRequest request,
      int maxKeyCount,
      Junction.StateContext state,
      StreamHistory history) {
    this.step = step;
    this.request = request;
    this.state = state;
    origin = request.inputOrigin();
    latestNanos = Math.max(origin.ingestTimeNanos(), state.clockSkew().getLatestConfirmedNanos());
    remainingKeyCount = maxKeyCount;
    table = step.declaration().openTable(state);
    closer =
        new WindowCloser(
            step, state, history, history.getTimeOffset(), origin, origin.ingestTimeNanos(), false);
    silence = step.timing().isSilence() ? new SilenceTimer(step, state, history, origin) : null;
    emitted = new EmittedWindows(step, state, history);
  }

  /** Examines the deferred keys, and a part of the table in proportion to the request's rows. */
  Records emitWindows() {
    long progressNanos = silence == null ? closer.progressNanos : silence.getProgressNanos();
    for (int i = 0; i < MAX_DEFERRED_KEY_COUNT && !isFull(); i++) {
      byte[] key = table.pollDeferredKey(origin.partitionId(), progressNanos);
      if (key == null) {
        break;
      }
      int address = table.findAddress(key);
      if (address != StateTable.ABSENT) {
        visitEntry(address, true);
      }
    }
    table.getDeferredKeys().includeUnknownKeys(state.otherIngestorsNanos() != Long.MAX_VALUE);
    table.rescanOpenEntries(
        progressNanos - Holder.MAX_EMISSION_DELAY_NANOS,
        MAX_DEFERRED_KEY_COUNT,
        this::tryVisitEntry);
    table.sweepOpenEntries(request.rowCount(), request.hasInput(), this::tryVisitEntry);
    closer.storeProgress();
    step.finishBatch(state);
    Records rows = emitted.buildRows(origin, origin.ingestTimeNanos());
    emitted.deleteLargeFields();
    return rows;
  }

  private boolean isFull() {
    return remainingKeyCount == 0 || budget.isExhausted();
  }

  private boolean tryVisitEntry(int address) {
    if (isFull()) {
      return false;
    }
    visitEntry(address, false);
    return true;
  }

  private void visitEntry(int address, boolean isDeferred) {
    if (silence != null) {
      visitSilenceEntry(silence, address);
      return;
    }
    long nowNanos = origin.ingestTimeNanos();
    long lastNanos = table.getTimeNanos(address);
    if (latestNanos < lastNanos + step.timing().idleNanos()
        && !isDeferred
        && !KeyWindowsCodec.mayHaveDueWindow(
            table, address, nowNanos - step.timing().maxHoldNanos())) {
      return;
    }
    KeyWindows entry = KeyWindowsCodec.readEntry(step, table, address, state);
    RetainedWindows.prepareEntry(entry, step);
    byte[] key = table.copyKey(address);
    if (entry.partitionId == origin.partitionId()) {
      emitEntry(address, entry, key, closer.progressNanos);
    } else if (state.inputPartitionIds().isEmpty() || hasFlowEnded(state, entry.partitionId)) {
      emitEntry(address, entry, key, Math.min(closer.progressNanos, state.oldestPendingNanos()));
      return;
    }
    long idleFromNanos = closer.getIdleFromNanos(entry.partitionId, lastNanos);
    if (nowNanos >= idleFromNanos && entry.windows.stream().anyMatch(closer::isEmittable)) {
      table.getDeferredKeys().addKey(entry.partitionId, key, idleFromNanos);
    } else {
      closer.deferCompletion(entry, table.getDeferredKeys(), () -> key);
    }
  }

  private void visitSilenceEntry(SilenceTimer timer, int address) {
    if (timer.isRecent(table, address, origin.ingestTimeNanos())) {
      return;
    }
    KeyWindows entry = KeyWindowsCodec.readEntry(step, table, address, state);
    byte[] key = table.copyKey(address);
    int recordCount = entry.windows.size();
    long dueNanos =
        timer.emitDue(
            entry,
            record -> {
              budget.chargeWindow(record, key);
              emitted.addWindow(record, entry, key, 0, false);
            });
    if (entry.windows.size() < recordCount) {
      budget.chargeRewrite(KeyWindowsCodec.replaceEntry(entry, step, table, address));
      remainingKeyCount--;
    }
    if (dueNanos <= origin.ingestTimeNanos()) {
      table.getDeferredKeys().addKey(origin.partitionId(), key, dueNanos);
    } else if (!entry.windows.isEmpty()
        && entry.partitionId != origin.partitionId()
        && state.inputPartitionIds().contains(entry.partitionId)) {
      long idleFromNanos = entry.windows.getFirst().arrivalNanos + step.timing().idleNanos();
      if (idleFromNanos <= origin.ingestTimeNanos()) {
        table.getDeferredKeys().addKey(entry.partitionId, key, idleFromNanos);
      }
    }
  }

  /** A partition can lack a lane for a moment, so the log must show the end of its flow too. */
  static boolean hasFlowEnded(Junction.StateContext state, long partitionId) {
    return !state.inputPartitionIds().contains(partitionId) && state.hasEnded().test(partitionId);
  }

  private void emitEntry(int address, KeyWindows entry, byte[] key, long progressNanos) {
    List<OpenWindow> windows =
        closer.removeDueWindows(entry, table.getTimeNanos(address), progressNanos);
    closer.reportWait(entry, () -> key);
    for (OpenWindow window : windows) {
      budget.chargeWindow(window, key);
      emitted.addWindow(window, entry, key, 0, false);
    }
    if (!windows.isEmpty()) {
      budget.chargeRewrite(entry.flushRetained(step, state, () -> key, origin.ingestTimeNanos()));
      budget.chargeRewrite(KeyWindowsCodec.replaceEntry(entry, step, table, address));
      remainingKeyCount--;
    }
  }
}
