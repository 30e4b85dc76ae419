package dev.penstock.engine.owner;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.Cursor;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.CursorKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers the cursor requests of one serving log. */
final class CursorService {
  /** Advances from all servers within this time share one log entry. */
  private static final long COALESCING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private record Waiter(String server, LogRequest request) {}

  private final EventLoop loop;
  private final LogWriter writer;
  private final Network.Endpoint<LogResponse> responses;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private final Map<CursorKey, LogRequest.Advance> advances = new LinkedHashMap<>();
  private final Set<CursorKey> finishes = new LinkedHashSet<>();
  private final Map<CursorKey, Long> fences = new HashMap<>();
  private boolean isFlushScheduled;
  private boolean isRetryScheduled;
  private boolean isClosed;

  CursorService(EventLoop loop, LogWriter writer, Network.Endpoint<LogResponse> responses) {
    this.loop = loop;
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
    } else if (finishes.contains(request.key())) {
      waiters.add(new Waiter(server, request));
    } else if (admitGeneration(cursor, request.generation())) {
      // After a redirect, an earlier generation's queued advance covers records that went to
      // another sink. If it were applied, this task would send them and its successor would not.
      advances.computeIfPresent(
          request.key(), (_, queued) -> queued.generation() < request.generation() ? null : queued);
      respond(server, request.key(), cursor.mark());
    }
  }

  void advanceCursors(LogRequest.AdvanceCursors request) {
    for (LogRequest.Advance advance : request.advances()) {
      Cursor cursor = writer.getState().getCursors().find(advance.key());
      if (cursor != null && admitGeneration(cursor, advance.generation())) {
        advances.put(advance.key(), advance);
      }
    }
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.schedule(
          COALESCING_NANOS,
          () -> {
            isFlushScheduled = false;
            flushUpdates();
          });
    }
  }

  void finishCursor(String server, LogRequest.FinishCursor request) {
    Cursor cursor = writer.getState().getCursors().find(request.key());
    if (cursor != null && admitGeneration(cursor, request.generation())) {
      if (finishes.isEmpty()) {
        loop.execute(this::flushUpdates);
      }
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
  }

  void close() {
    isClosed = true;
    waiters.clear();
  }

  private void retryWaiters() {
    isRetryScheduled = false;
    List<Waiter> retried = List.copyOf(waiters);
    waiters.clear();
    for (Waiter waiter : retried) {
      if (waiter.request() instanceof LogRequest.OpenCursor open) {
        openCursor(waiter.server(), open);
      } else {
        watchCursor(waiter.server(), (LogRequest.WatchCursor) waiter.request());
      }
    }
  }

  private void flushUpdates() {
    if (isClosed) {
      return;
    }
    List<StateUpdate> updates = new ArrayList<>();
    for (LogRequest.Advance advance : advances.values()) {
      Cursor cursor = writer.getState().getCursors().find(advance.key());
      if (cursor != null && advance.mark().position() > cursor.mark().position()) {
        updates.add(new Cursor(cursor.key(), advance.mark(), cursor.end(), advance.generation()));
      }
    }
    for (CursorKey key : finishes) {
      updates.add(new StateUpdate.CursorFinished(key));
      fences.remove(key);
    }
    boolean urgent = !finishes.isEmpty();
    advances.clear();
    finishes.clear();
    if (!updates.isEmpty()) {
      writer.appendUpdates(updates, urgent);
    }
  }

  private boolean admitGeneration(Cursor cursor, long generation) {
    return generation >= cursor.generation()
        && fences.merge(cursor.key(), generation, Math::max) == generation;
  }

  private boolean hasOpened(CursorKey key) {
    return writer.getState().getStream(key.partitionId()).barrierRevision() >= key.openRevision();
  }

  private void respond(String server, CursorKey key, @Nullable Mark mark) {
    LogResponse response = new LogResponse.CursorStatus(writer.getLog().getLogId(), key, mark);
    writer.runAfterCommit(() -> responses.send(server, Network.Lane.LIVE, response));
  }
}
