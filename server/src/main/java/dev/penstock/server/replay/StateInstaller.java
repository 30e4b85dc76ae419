package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import com.google.common.base.Strings;
import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanSummary;
import dev.penstock.operator.state.DeltaTables;
import dev.penstock.operator.state.KeyPartitioning;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTransfer;
import dev.penstock.operator.step.InstalledEntries;
import dev.penstock.server.response.HttpProblem;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Replaces the live keyed state on a replay's paths by the rebuilt one. While the leader holds the
 * junctions, it commits a change that resets their state, and copies the state as of that change's
 * barriers into the new tables. Each step can be repeated. Blocks.
 */
final class StateInstaller {

  private static final String MESSAGE_PREFIX = "Install the state that replay ";
  private static final int PAGE_BYTES = 512 << 10;

  private final ReplayContext context;
  private final ReplayJob replay;
  private final ControlClient control;
  private final List<FlowNode> junctions;

  StateInstaller(ReplayContext context, ReplayJob replay) {
    this.context = context;
    this.replay = replay;
    control = context.services.control();
    junctions = listJunctions(context);
  }

  /** Returns what an installation does, or throws a problem if there can be none. */
  static String describeInstallation(ReplayContext context) {
    List<FlowNode> junctions = listJunctions(context);
    if (junctions.isEmpty()) {
      throw new HttpProblem(
          409,
          "installState=true, but no junction before "
              + context.request.nodeId()
              + " has keyed state");
    }
    for (FlowNode node : junctions) {
      if (!new AdminCommand.RepairLimits(null, context.request.scopes()).isInScope(node.nodeId())) {
        throw new HttpProblem(
            403,
            "The token is limited to %s, so it cannot install the state of %s"
                .formatted(context.request.scopes(), node.nodeId()));
      }
      if (!context.raisesVersions()
          && awaitResult(context.services.control().getNodeFlows(node.nodeId())).flows().stream()
              .flatMap(flow -> flow.nodes().stream())
              .anyMatch(FlowNode::holdsRows)) {
        throw new HttpProblem(
            409,
            "Cannot install the state of %s, because it has or follows a window or sort; omit installState (--install-state)"
                .formatted(node.nodeId()));
      }
    }
    return "Before the first delivery, a change replaces the state of %s, for all consumers, and no record passes until it is copied"
        .formatted(junctions.stream().map(FlowNode::nodeId).collect(Collectors.joining(" and ")));
  }

  /**
   * Returns whether {@code change} has reset state only to replace it with that of the whole
   * history.
   */
  static boolean isInstallation(ChangeView change) {
    return change.id().startsWith(ReplayJob.INSTALLATION_ID_PREFIX)
        && Strings.nullToEmpty(change.message()).startsWith(MESSAGE_PREFIX);
  }

  /** Returns the junctions whose state {@code change} has installed. */
  static List<String> listInstalledIds(ChangeView change) {
    return !isInstallation(change)
        ? List.of()
        : Objects.requireNonNull(change.plan()).discards().stream()
            .filter(discard -> discard.reason() == PlanSummary.Discard.Reason.RESET)
            .map(PlanSummary.Discard::node)
            .distinct()
            .toList();
  }

  private static List<FlowNode> listJunctions(ReplayContext context) {
    return context.listStatefulNodes().stream()
        .filter(node -> node.getLogic().hasKeyedState() || context.raisesVersions())
        .toList();
  }

  /** Returns the change that resets the state, once it is active or refused. */
  ChangeView resetState() {
    Map<String, String> definitions =
        callControl(() -> control.getGraph(context.request.revision())).definitionJsonByNodeId();
    List<Operation> operations =
        junctions.stream()
            .<Operation>map(node ->
                new Operation.Put(
                    node.nodeId(), Objects.requireNonNull(definitions.get(node.nodeId())), true))
            .toList();
    ChangeRequest request =
        new ChangeRequest(
            replay.getInstallationId(),
            replay.author(),
            MESSAGE_PREFIX + replay.id() + " has rebuilt",
            context.request.revision(),
            context.listNodes().stream().map(FlowNode::nodeId).toList(),
            null,
            false,
            operations,
            context.request.scopes(),
            // The reset drains a sort before the junctions.
            false,
            false);
    return context.callWithRetries(() -> {
      ChangeView view = awaitResult(control.submitChange(request));
      if (view.refusal() == null && view.activeNanos() == 0) {
        throw new HttpProblem(503, "The change is not active: id=" + request.id());
      }
      return view;
    });
  }

  /** Copies the state into the tables that {@code revision} has started. */
  void copyState(ScratchJunctions scratch, long revision) {
    for (FlowNode node : junctions) {
      scratch.dropFormerState(node);
      NodeFlows flows = callControl(() -> control.getNodeFlows(node.nodeId()));
      // Without that segment, an earlier attempt has finished, and the junction has passed a later
      // change.
      flows.segments().stream()
          .filter(segment -> segment.openRevision() == revision)
          .findFirst()
          .ifPresent(segment ->
              copyStore(
                  scratch.getStore(node),
                  segment.node(),
                  new KeyPartitioning(
                      segment.node().logCount(), flows.node().keyFields().getFirst()),
                  revision));
    }
  }

  private void copyStore(
      StateStore store, FlowNode target, KeyPartitioning partitioning, long revision) {
    if (target.holdsRows()
        && !Objects.equals(
            context.junctions.apply(target).getWindowFormat(),
            context.services.createJunctionCache().apply(target).getWindowFormat())) {
      throw new HttpProblem(
          409, "The reset has changed the encoding of the windows of " + target.nodeId());
    }
    for (StateTransfer.ScanPosition position = StateTransfer.ScanPosition.START;
        position != null; ) {
      StateTransfer.ScanPage page =
          StateTransfer.scanEntries(
              store,
              new InstalledEntries(revision, new RaisedVersions(revision).getInstalledBase()),
              position,
              partitioning,
              PAGE_BYTES * Math.min(8, partitioning.logCount()));
      List<byte[]> deltas =
          page.deltas().stream()
              .map(delta -> DeltaTables.replaceStateId(delta, target.stateId()))
              .toList();
      callControl(() ->
          control
              .getNode(target.nodeId())
              .thenCompose(placement ->
                  CompletableFuture.allOf(
                          IntStream.range(0, deltas.size())
                              .filter(index -> deltas.get(index).length > 0)
                              .mapToObj(index ->
                                  context
                                      .services
                                      .inspector()
                                      .addState(
                                          placement.instances().get(index).primary(),
                                          target.nodeKey() + index,
                                          revision,
                                          deltas.get(index)))
                              .toArray(CompletableFuture<?>[]::new))
                      .thenApply(_ -> placement)));
      position = page.nextPosition();
    }
  }

  private <T> T callControl(Supplier<CompletableFuture<T>> call) {
    return context.callWithRetries(() -> awaitResult(call.get()));
  }
}
