package dev.penstock.control.leader;

import dev.penstock.control.api.CapturedState;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.RestoredInstance;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.ArchivedSnapshot;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.StoredSnapshot;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader's part of backups and restores. */
final class BackupCalls {
  /**
   * Restored dead-letter logs reuse the ids of this cluster's own. Those are young, so they have
   * had far fewer generations than this.
   */
  private static final long GENERATION_GAP = 1 << 20;

  private final LeaderContext context;
  private final ControlState state;
  private final ServerHealth health;
  private @Nullable Supplier<byte[]> capture;
  private long capturedBackupId;

  BackupCalls(LeaderContext context, ServerHealth health) {
    this.context = context;
    this.state = context.state;
    this.health = health;
  }

  void runCall(Call.BackupCall call, Consumer<Result> callback) {
    switch (call) {
      case Call.CaptureState(long backupId) -> callback.accept(captureState(backupId));
      case Call.ReadCapturedState(long backupId) -> readCapturedState(backupId, callback);
      case Call.StartRestore start ->
          context.runOnWorker(
              context.environment.previewWorker(),
              () -> StoredSnapshot.restoreState(ArchivedSnapshot.decompress(start.state())),
              archived -> startRestore(start.restoreId(), archived, callback),
              failure ->
                  callback.accept(
                      new Result.Failure(
                          ControlException.Code.INVALID,
                          "Cannot read the archive's control state: " + failure.getMessage())));
      case Call.FinishRestore finish -> finishRestore(finish, callback);
    }
  }

  private Result captureState(long backupId) {
    capture = StoredSnapshot.captureState(state);
    capturedBackupId = backupId;
    return new Result.Captured(
        new CapturedState(
            state.getHistory().getRevision(),
            state.getFeatureLevel(),
            state.getAssignments().getAll().stream()
                .filter(Assignment::isLog)
                .map(Assignment::getLocation)
                .toList()));
  }

  private void readCapturedState(long backupId, Consumer<Result> callback) {
    Supplier<byte[]> captured = capture;
    if (captured == null || capturedBackupId != backupId) {
      callback.accept(createUnavailable("The control leader has changed during the backup"));
      return;
    }
    capture = null;
    context.runOnWorker(
        context.environment.previewWorker(),
        () -> new Result.ArchivedState(ArchivedSnapshot.compress(captured.get())),
        callback::accept,
        failure -> callback.accept(createUnavailable("Cannot encode the state: " + failure)));
  }

  private void startRestore(long restoreId, ControlState archived, Consumer<Result> callback) {
    Result.Failure obstacle = findObstacle(archived);
    if (obstacle != null) {
      callback.accept(obstacle);
      return;
    }
    context.propose(
        new Command.StartRestore(restoreId),
        () ->
            callback.accept(
                state.getRestoreId() == restoreId
                    ? placeInstances(archived)
                    : createUnavailable("The control servers did not confirm the restore")));
  }

  private Result.@Nullable Failure findObstacle(ControlState archived) {
    if (state.getHistory().getRevision() > 0) {
      return new Result.Failure(
          ControlException.Code.CONFLICT,
          "A restore needs a new cluster, but this one has revision="
              + state.getHistory().getRevision());
    }
    if (archived.getFeatureLevel() > state.getFeatureLevel()) {
      return new Result.Failure(
          ControlException.Code.CONFLICT,
          "The archive has featureLevel=%d, but the cluster has featureLevel=%d; use a newer release"
              .formatted(archived.getFeatureLevel(), state.getFeatureLevel()));
    }
    return state.getServers().stream()
        .filter(server -> server.info().data() && !health.isOperational(server.getName()))
        .findFirst()
        .map(server ->
            createUnavailable(
                "A restore needs every data server, but " + server.getName() + " is down"))
        .orElse(null);
  }

  /** Places inputs first, so that their consumers can follow them. */
  private Result placeInstances(ControlState archived) {
    CostTable costs = new CostTable(state);
    Placer placer = new Placer(state, health, costs, context.environment.minDataServerCount());
    Draft draft = new Draft(state.getAssignments(), costs);
    List<Assignment> ordered = new ArrayList<>(archived.getAssignments().getAll());
    ordered.sort(
        Comparator.comparingInt(old -> {
          GraphNode node = findDefinition(archived, old);
          return node == null ? 0 : node.depth();
        }));
    List<RestoredInstance> instances = new ArrayList<>();
    for (Assignment old : ordered) {
      GraphNode node = findDefinition(archived, old);
      if (!placer.placeInstance(
          draft, old.id(), old.isLog(), node == null ? null : node.server(), old.anchorId())) {
        return createUnavailable("Cannot place the backup's nodes: " + placer.describeShortage());
      }
      Assignment placed = Objects.requireNonNull(draft.find(old.id()));
      instances.add(
          new RestoredInstance(
              old.id(),
              node == null ? "" : node.nodeId(),
              node != null && node.kind() == NodeKind.INGESTOR && old.isLog(),
              old.generation() + GENERATION_GAP,
              placed.primary(),
              placed.members().replicas(),
              placed.preferred(),
              placed.anchorId()));
    }
    return new Result.RestorePlan(instances);
  }

  private void finishRestore(Call.FinishRestore call, Consumer<Result> callback) {
    context.propose(
        new Command.FinishRestore(
            call.restoreId(),
            call.author(),
            context.getEpochNanos(),
            call.state(),
            call.instances()),
        () -> {
          Result result =
              (call.state() == null
                      ? state.getRestoreId() != call.restoreId()
                      : state.getAccess().hasCommand(call.restoreId()))
                  ? new Result.Done()
                  : createUnavailable("The control servers did not confirm the restore");
          // A later loop task lets the restored tokens reach the caller's server first.
          context.createTrigger(() -> callback.accept(result)).run();
        });
  }

  private static @Nullable GraphNode findDefinition(ControlState archived, Assignment instance) {
    NodeRecord node = archived.findNode(FlowNode.getNodeKey(instance.id()));
    return node == null ? null : node.definition();
  }

  private static Result.Failure createUnavailable(String detail) {
    return new Result.Failure(ControlException.Code.UNAVAILABLE, detail);
  }
}
