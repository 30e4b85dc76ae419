package dev.penstock.engine.owner;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.CursorKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the cursors that have declared a delay, and asks them to advance while the log is full. It
 * polls, because a limit can drop without an append, and a request can be lost.
 */
final class DelayedCursors {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Declaration(String server, CursorKey key, long delayNanos) {}

  private final EventLoop loop;
  private final LogWriter writer;
  private final Network.Endpoint<LogResponse> responses;
  private final LongPredicate isPartitionFull;
  private final Map<CursorKey, Declaration> declarations = new LinkedHashMap<>();
  private EventLoop.@Nullable Timer timer;

  DelayedCursors(
      EventLoop loop,
      LogWriter writer,
      Network.Endpoint<LogResponse> responses,
      LongPredicate isPartitionFull) {
    this.loop = loop;
    this.writer = writer;
    this.responses = responses;
    this.isPartitionFull = isPartitionFull;
  }

  void declareDelay(String server, LogRequest.DeclareDelay request) {
    declarations.put(request.key(), new Declaration(server, request.key(), request.delayNanos()));
    scheduleCheck();
  }

  /** Returns the delay that the cursor {@code key} has declared, or 0. */
  long getDelayNanos(CursorKey key) {
    Declaration declaration = declarations.get(key);
    return declaration == null ? 0 : declaration.delayNanos();
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void scheduleCheck() {
    if (timer == null && !declarations.isEmpty()) {
      timer = loop.schedule(CHECK_INTERVAL_NANOS, this::requestAdvances);
    }
  }

  private void requestAdvances() {
    timer = null;
    LogState state = writer.getState();
    for (Declaration declaration : List.copyOf(declarations.values())) {
      CursorKey key = declaration.key();
      StateUpdate.Cursor cursor = state.getCursors().find(key);
      if (cursor == null) {
        declarations.remove(key);
      } else if (cursor.mark().position() < state.getStream(key.partitionId()).head().position()
          && isPartitionFull.test(key.partitionId())) {
        responses.send(
            declaration.server(),
            Network.Lane.LIVE,
            new LogResponse.AdvanceRequested(writer.getLog().getLogId(), key));
      }
    }
    scheduleCheck();
  }
}
