package dev.penstock.control.leader;

import dev.penstock.control.api.ArchivedState;
import dev.penstock.control.api.CapturedState;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.RestoredInstance;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.ArchivedSnapshot;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.RestoreEntry;
import dev.penstock.control.state.StoredSnapshot;
import dev.penstock.control.state.TableReferences;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader's part of backups and restores. */
final class BackupCalls {
  private static final Result UNCONFIRMED =
      createUnavailable("The control servers did not confirm the restore");

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Capture(long backupId, Supplier<byte[]> snapshot, TableReferences tables) {}

  private final LeaderContext context;
  private final ControlState state;
  private final ServerHealth health;
  private @Nullable Capture capture;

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
              () -> StoredSnapshot.restoreState(ArchivedSnapshot.decompress(start.snapshot())),
              archived -> startRestore(start.restoreId(), archived, callback),
              failure ->
                  callback.accept(
                      new Result.Failure(
                          ControlException.Code.INVALID,
                          "Cannot read the archive's control state: " + failure.getMessage())));
      case Call.FinishRestore finish -> finishRestore(finish, callback);
      case Call.AbandonRestore(long restoreId) ->
          context.propose(
              new Command.CancelReservation(restoreId),
              () ->
                  callback.accept(
                      state.getRestoreId() == restoreId ? UNCONFIRMED : new Result.Done()));
    }
  }

  private Result captureState(long backupId) {
    if (state.getRestoreId() != 0) {
      return createUnavailable("A restore is running");
    }
    // Only retained records can complete the state, and no backup has them.
    List<ReplayJob> installations = state.getReplays().listInstalling();
    if (!installations.isEmpty()) {
      return createUnavailable(
          "Replay %s has not finished installing its state; wait for it, or resume it if it has failed"
              .formatted(installations.getFirst().id()));
    }
    capture = new Capture(backupId, StoredSnapshot.captureState(state), new TableReferences(state));
    return new Result.Captured(
        new CapturedState(
            state.getHistory().getRevision(),
            state.getAssignments().getAll().stream()
                .filter(Assignment::isLog)
                .map(Assignment::getLocation)
                .toList()));
  }

  private void readCapturedState(long backupId, Consumer<Result> callback) {
    Capture captured = capture;
    if (captured == null || captured.backupId != backupId) {
      callback.accept(createUnavailable("The control leader has changed during the backup"));
      return;
    }
    capture = null;
    context.runOnWorker(
        context.environment.previewWorker(),
        () ->
            new Result.Archived(
                new ArchivedState(
                    ArchivedSnapshot.compress(captured.snapshot.get()),
                    captured.tables.listHashes())),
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
        new Command.ReserveCluster(restoreId),
        () ->
            callback.accept(
                state.getRestoreId() == restoreId ? placeInstances(archived) : UNCONFIRMED));
  }

  private Result.@Nullable Failure findObstacle(ControlState archived) {
    if (state.getHistory().getRevision() > 0) {
      return new Result.Failure(
          ControlException.Code.CONFLICT,
          "A restore needs a new cluster, but this one has revision="
              + state.getHistory().getRevision()
              + "; 'penstock admin audit' shows whether an earlier attempt has finished, and 'restore --dry-run' prints its result");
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
    long maxGeneration = ordered.stream().mapToLong(Assignment::generation).max().orElse(0);
    RestoreEpoch epoch =
        RestoreEpoch.fromGeneration(maxGeneration).createSuccessor(context.generateId());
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
              epoch.getFirstGeneration(),
              placed.primary(),
              placed.members().replicas(),
              placed.preferred(),
              placed.anchorId()));
    }
    return new Result.RestorePlan(instances);
  }

  private void finishRestore(Call.FinishRestore call, Consumer<Result> callback) {
    RestoreEntry entry = new RestoreEntry(call, context.getEpochNanos());
    if (state.getAccess().hasCommand(call.restoreId())) {
      callback.accept(new Result.Done());
    } else if (!entry.isApplicable(state)) {
      callback.accept(
          new Result.Failure(
              ControlException.Code.CONFLICT,
              "A change, another restore or the removal of a server has ended this restore"));
    } else {
      // Applying the entry replaces this leader, which makes the caller repeat the call.
      context
          .environment
          .consensus()
          .propose(
              entry.encode(),
              () -> context.schedule(RETRY_DELAY_NANOS, () -> finishRestore(call, callback)));
    }
  }

  private static @Nullable GraphNode findDefinition(ControlState archived, Assignment instance) {
    NodeRecord node = archived.findNode(FlowNode.getNodeKey(instance.id()));
    return node == null ? null : node.definition();
  }

  private static Result.Failure createUnavailable(String detail) {
    return new Result.Failure(ControlException.Code.UNAVAILABLE, detail);
  }
}
