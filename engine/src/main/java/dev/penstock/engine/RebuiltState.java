package dev.penstock.engine;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.owner.StateAccount;
import dev.penstock.engine.protocol.InspectionMessage;
import dev.penstock.engine.task.LocalTasks;
import dev.penstock.operator.state.StateTransfer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the state that a replay has rebuilt in the log of a paused junction. Used only on the
 * event loop.
 */
final class RebuiltState {
  private RebuiltState() {}

  static void addEntries(
      ServingLog log,
      LocalTasks tasks,
      InspectionMessage.StateRequest request,
      Consumer<InspectionMessage> callback) {
    String obstacle = findObstacle(log, tasks, request.revision());
    if (obstacle != null) {
      callback.accept(new InspectionMessage.Failure(request.requestId(), obstacle));
      return;
    }
    log.getWriter()
        .getState()
        .callStore(
            log.getStateAccount().getStoreWorker(),
            store -> {
              StateTransfer.addEntries(store, request.delta());
              return store.drainDelta();
            },
            delta -> {
              if (delta.length > 0) {
                log.getWriter().appendUpdates(List.of(new StateUpdate.StoreDelta(delta)), true);
                log.getStateAccount().updateUsage();
              }
              log.getWriter()
                  .runAfterCommit(
                      () -> callback.accept(new InspectionMessage.Done(request.requestId())));
            },
            () ->
                callback.accept(
                    new InspectionMessage.Failure(
                        request.requestId(), "the junction's primary has changed")));
  }

  private static @Nullable String findObstacle(ServingLog log, LocalTasks tasks, long revision) {
    // A task drops the tables of the segments that its slice lacks.
    if (tasks.getStatuses(log.getItem().nodeId()).stream()
        .noneMatch(task -> task.taskId() == log.getLogId() && task.revision() >= revision)) {
      return "the junction has not received revision=" + revision;
    }
    if (log.getWriter().getState().getStoreTasks().isLent() || log.isLogFull()) {
      return "the junction is busy, or its log is full";
    }
    return log.getStateAccount().findShortage(StateAccount.Allowance.RESERVE);
  }
}
