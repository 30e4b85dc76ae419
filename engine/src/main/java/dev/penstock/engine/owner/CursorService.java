package dev.penstock.engine.owner;

import dev.penstock.engine.api.Claim;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.Cursor;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.state.CursorTable;
import dev.penstock.runtime.CoalescedTimer;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.CursorKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers the cursor requests of one serving log. A task learns a cursor's mark only after the log
 * has committed a fence, from which on no earlier generation can move any of the node's cursors on
 * that partition. After a redirect, such a move would cover records that went to another sink.
 */
final class CursorService {
  /** Advances from all servers within this time share one log entry. */
  private static final long COALESCING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** No task precedes this generation, so it needs no fence. */
  private static final long FIRST_GENERATION = 1;

  private record Waiter(String server, LogRequest request) {}

  private record FenceKey(long nodeKey, long partitionId) {
    FenceKey(CursorKey cursor) {
      this(cursor.nodeKey(), cursor.partitionId());
    }
  }

  private final EventLoop loop;
  private final LogWriter writer;
  private final Network.Endpoint<LogResponse> responses;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private final Map<CursorKey, LogRequest.Advance> advances = new LinkedHashMap<>();
  private final Set<CursorKey> finishes = new LinkedHashSet<>();

  /** The generations that the next flush stores in the cursors. */
  private final Map<FenceKey, Long> fences = new LinkedHashMap<>();

  /** The {@link LogRequest.OpenCursor} requests that the next flush answers. */
  private final Set<Waiter> flushWaiters = new LinkedHashSet<>();

  private final CoalescedTimer flushTimer;
  private boolean isRetryScheduled;
  private boolean isClosed;

  CursorService(EventLoop loop, LogWriter writer, Network.Endpoint<LogResponse> responses) {
    this.loop = loop;
    flushTimer = new CoalescedTimer(loop, this::flushUpdates);
    this.writer = writer;
    this.responses = responses;
  }

  void openCursor(String server, LogRequest.OpenCursor request) {
    if (!hasOpened(request.key())) {
      waiters.add(new Waiter(server, request));
      return;
    }
    Cursor cursor = writer.getState().getCursors().find(request.key());
    if (cursor == null) {
      respond(server, request.key(), null);
    } else if (isAdmitted(cursor, request.generation())) {
      if (request.generation() > Math.max(cursor.generation(), FIRST_GENERATION)
          || finishes.contains(request.key())) {
        scheduleUrgentFlush();
        fences.put(new FenceKey(request.key()), request.generation());
        flushWaiters.add(new Waiter(server, request));
      } else {
        respond(server, request.key(), cursor);
      }
    }
  }

  void readCursor(String server, CursorKey key) {
    Cursor cursor = writer.getState().getCursors().find(key);
    if (cursor != null) {
      LogResponse response =
          new LogResponse.CursorPosition(writer.getLog().getLogId(), key, cursor.mark().position());
      writer.runAfterCommit(() -> responses.send(server, Network.Lane.LIVE, response));
    }
  }

  /** Appends at once the fences that the claimed generations would get by opening their cursors. */
  void appendFences(List<Claim> claims) {
    claims.forEach(claim -> fences.merge(new FenceKey(claim.key()), claim.generation(), Math::max));
    flushUpdates();
  }

  void advanceCursors(LogRequest.AdvanceCursors request) {
    for (LogRequest.Advance advance : request.advances()) {
      Cursor cursor = writer.getState().getCursors().find(advance.key());
      if (cursor != null && isAdmitted(cursor, advance.generation())) {
        // A restarted lane's closed cursor can still send an older mark.
        advances.merge(
            advance.key(),
            advance,
            (queued, received) ->
                queued.generation() == received.generation()
                        && queued.mark().position() > received.mark().position()
                    ? queued
                    : received);
      }
    }
    flushTimer.scheduleTask(COALESCING_NANOS);
  }

  void finishCursor(String server, LogRequest.FinishCursor request) {
    Cursor cursor = writer.getState().getCursors().find(request.key());
    if (cursor != null && isAdmitted(cursor, request.generation())) {
      scheduleUrgentFlush();
      finishes.add(request.key());
    }
    watchCursor(server, new LogRequest.WatchCursor(request.logId(), request.key()));
  }

  void watchCursor(String server, LogRequest.WatchCursor request) {
    if (hasOpened(request.key()) && writer.getState().getCursors().find(request.key()) == null) {
      respond(server, request.key(), null);
    } else {
      waiters.add(new Waiter(server, request));
    }
  }

  /**
   * Returns whether the claimed cursor is unfinished, and no later generation has opened it. That
   * holds for every generation before the opening barrier, unless it has read lost entries.
   */
  boolean isClaimValid(Claim claim) {
    Cursor cursor = writer.getState().getCursors().find(claim.key());
    return cursor == null
        ? !hasOpened(claim.key()) && !writer.precedesLoss(claim.key(), claim.generation())
        : isAdmitted(cursor, claim.generation());
  }

  /** Retries the waiting requests after an append that opened or finished cursors. */
  void onAppend(List<StateUpdate> updates) {
    if (waiters.isEmpty() || isRetryScheduled) {
      return;
    }
    if (updates.stream()
        .anyMatch(
            u -> u instanceof StateUpdate.StreamState || u instanceof StateUpdate.CursorFinished)) {
      isRetryScheduled = true;
      loop.execute(this::retryWaiters);
    }
  }

  void removeServer(String server) {
    waiters.removeIf(waiter -> waiter.server().equals(server));
    flushWaiters.removeIf(waiter -> waiter.server().equals(server));
  }

  void close() {
    isClosed = true;
    waiters.clear();
  }

  private void retryWaiters() {
    isRetryScheduled = false;
    retryRequests(waiters);
  }

  private void retryRequests(Set<Waiter> waiting) {
    List<Waiter> retried = List.copyOf(waiting);
    waiting.clear();
    for (Waiter waiter : retried) {
      if (waiter.request() instanceof LogRequest.OpenCursor open) {
        openCursor(waiter.server(), open);
      } else {
        watchCursor(waiter.server(), (LogRequest.WatchCursor) waiter.request());
      }
    }
  }

  private boolean hasUrgentUpdates() {
    return !finishes.isEmpty() || !fences.isEmpty();
  }

  /** Call it before adding a finish or a fence. */
  private void scheduleUrgentFlush() {
    if (!hasUrgentUpdates()) {
      loop.execute(this::flushUpdates);
    }
  }

  private void flushUpdates() {
    if (isClosed) {
      return;
    }
    List<StateUpdate> updates = new ArrayList<>(computeChangedCursors());
    finishes.forEach(key -> updates.add(new StateUpdate.CursorFinished(key)));
    boolean isUrgent = hasUrgentUpdates();
    advances.clear();
    fences.clear();
    finishes.clear();
    if (!updates.isEmpty()) {
      writer.appendUpdates(updates, isUrgent);
    }
    retryRequests(flushWaiters);
  }

  /** Returns the cursors with the queued advances, and then the queued fences, applied. */
  private Collection<Cursor> computeChangedCursors() {
    CursorTable table = writer.getState().getCursors();
    Map<CursorKey, Cursor> changed = new LinkedHashMap<>();
    for (LogRequest.Advance advance : advances.values()) {
      Cursor cursor = table.find(advance.key());
      if (cursor != null && advance.mark().position() > cursor.mark().position()) {
        changed.put(cursor.key(), cursor.withProgress(advance.mark(), advance.generation()));
      }
    }
    fences.forEach((key, generation) -> {
      for (Cursor stored : table.listNodeCursors(key.nodeKey(), key.partitionId())) {
        Cursor cursor = changed.getOrDefault(stored.key(), stored);
        if (cursor.generation() < generation) {
          changed.put(cursor.key(), cursor.withProgress(cursor.mark(), generation));
        }
      }
    });
    return changed.values();
  }

  private boolean isAdmitted(Cursor cursor, long generation) {
    return generation >= cursor.generation()
        && !writer.precedesLoss(cursor.key(), generation)
        && (fences.isEmpty() || generation >= fences.getOrDefault(new FenceKey(cursor.key()), 0L));
  }

  private boolean hasOpened(CursorKey key) {
    return writer.getState().getStream(key.partitionId()).barrierRevision() >= key.openRevision();
  }

  private void respond(String server, CursorKey key, @Nullable Cursor cursor) {
    LogResponse response =
        new LogResponse.CursorStatus(
            writer.getLog().getLogId(), key, cursor == null ? null : cursor.mark());
    writer.runAfterCommit(() -> responses.send(server, Network.Lane.LIVE, response));
  }
}
