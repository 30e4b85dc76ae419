package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.state.LogState;
import dev.penstock.operator.InputAvailability;
import dev.penstock.operator.InputLineage;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RestoreContext;
import dev.penstock.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Evicts a junction's expired state while it processes no records, in small steps, until a step
 * finds none. Expired state stays expired under later logic, so a request never becomes invalid.
 */
final class StateEvictor {
  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final EventLoop loop;
  private final ServingLog log;
  private EventLoop.@Nullable Timer timer;

  StateEvictor(EventLoop loop, ServingLog log) {
    this.loop = loop;
    this.log = log;
  }

  /**
   * Starts to evict unless it is doing so. {@code oldestPendingNanos} is a lower bound on the
   * ingest time of all unprocessed records, or 0.
   */
  void startEviction(Program program, long oldestPendingNanos) {
    Junction junction = program.getJunction();
    if (timer == null
        && oldestPendingNanos != 0
        && junction != null
        && junction.getTimeoutNanos() != Long.MAX_VALUE) {
      scheduleStep(program, oldestPendingNanos);
    }
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void scheduleStep(Program program, long nowNanos) {
    timer = loop.schedule(STEP_INTERVAL_NANOS, () -> runStep(program, nowNanos));
  }

  private void runStep(Program program, long nowNanos) {
    timer = null;
    LogState state = log.getWriter().getState();
    if (!state.getStoreTasks().isEmpty() || state.getStoreTasks().isLent() || log.isLogFull()) {
      return;
    }
    Junction.StateContext context =
        new Junction.StateContext(
            state.getStore(),
            program.getNode().stateId(),
            0,
            nowNanos,
            _ -> false,
            Set.of(),
            Long.MAX_VALUE,
            log.getLogId(),
            InputLineage.NONE,
            InputAvailability.NONE,
            RestoreContext.NONE,
            List.of());
    Junction junction = Objects.requireNonNull(program.getJunction());
    state.callStore(
        log.getStateAccount().getStoreWorker(),
        store -> junction.evictExpired(context) ? store.drainDelta() : new byte[0],
        delta -> {
          if (delta.length > 0) {
            log.getWriter().appendUpdates(List.of(new StateUpdate.StoreDelta(delta)), false);
            log.getStateAccount().updateUsage();
            startEviction(program, nowNanos);
          }
        },
        () -> {});
  }
}
