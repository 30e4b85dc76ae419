package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.protocol.Result;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The preconditions of the commands that pause a node or repair its backlog. */
final class RepairValidator {
  private RepairValidator() {}

  /** Returns why {@code command} cannot run in {@code state}, or null if it can. */
  static Result.@Nullable Failure findFailure(
      ControlState state, AdminCommand.EmitterCommand command) {
    List<NodeRecord> emitters = BacklogEditor.findTargets(state, command);
    if (emitters.isEmpty()) {
      return new Result.Failure(
          ControlException.Code.NOT_FOUND,
          (command instanceof AdminCommand.RedirectBacklog
                  ? "Unknown emitter: id="
                  : "Unknown emitter or junction: id=")
              + command.nodeId());
    }
    long changedRevision =
        emitters.stream()
            .flatMap(node -> BacklogEditor.getFlows(state, node).stream())
            .mapToLong(FlowRecord::getLastRevision)
            .max()
            .orElse(0);
    String conflict =
        BacklogEditor.getLimits(command).findConflict(command.nodeId(), changedRevision);
    if (conflict == null && BacklogEditor.getLimits(command).holdId() != 0) {
      conflict = RedirectOrder.findConflict(state, command, null);
    }
    if (conflict == null) {
      conflict = BacklogSuffixes.selectForCommand(state, command).findConflict();
    }
    if (conflict != null) {
      return new Result.Failure(ControlException.Code.CONFLICT, conflict);
    }
    if (!(command instanceof AdminCommand.ReprocessBacklog reprocess)) {
      return null;
    }
    String prefix = "Cannot reprocess the backlog of " + reprocess.nodeId() + ": ";
    long formerRevision = findFormerBacklog(state, emitters, reprocess.beforeRevision());
    if (formerRevision != 0) {
      return new Result.Failure(
          ControlException.Code.CONFLICT,
          prefix
              + "its records from before revision %d are in former partitions, which keep their logic; let that part finish, or redirect or discard it, and then repeat the command"
                  .formatted(formerRevision));
    }
    boolean hasSegment = false;
    for (NodeRecord emitter : emitters) {
      for (FlowRecord flow : BacklogEditor.getFlows(state, emitter)) {
        ReprocessTargets targets = new ReprocessTargets(state, flow);
        for (FlowRecord.Segment segment :
            BacklogEditor.selectSegments(flow, reprocess.beforeRevision())) {
          FlowRecord.Segment current = targets.getCurrent(segment);
          if (!current.isClosed()) {
            hasSegment = true;
            String obstacle = findObstacle(state, segment.version(), current.version());
            if (obstacle != null) {
              return new Result.Failure(ControlException.Code.CONFLICT, prefix + obstacle);
            }
          }
        }
      }
    }
    return hasSegment
        ? null
        : new Result.Failure(
            ControlException.Code.CONFLICT,
            prefix
                + "it has none from a flow that the current revision still has; redirect or discard it");
  }

  /** Returns the revision at which a new partition count has ended a selected flow, or 0. */
  private static long findFormerBacklog(
      ControlState state, List<NodeRecord> nodes, long beforeRevision) {
    Map<Long, Long> currentKeys = state.graph.mapFormerKeys();
    long revision = 0;
    for (NodeRecord node : nodes) {
      for (FlowRecord flow : BacklogEditor.getFlows(state, node)) {
        long streamKey = flow.id().ingestorKey();
        FlowId currentId =
            new FlowId(
                currentKeys.getOrDefault(node.getKey(), node.getKey()),
                currentKeys.getOrDefault(streamKey, streamKey));
        if (!currentId.equals(flow.id())
            && state.flows.find(currentId) != null
            && !BacklogEditor.selectSegments(flow, beforeRevision).isEmpty()) {
          revision = Math.max(revision, flow.getLastRevision());
        }
      }
    }
    return revision;
  }

  /** Returns why {@code current} cannot process what {@code old} reads from its logs, or null. */
  static @Nullable String findObstacle(
      ControlState state, FlowRecord.Version old, FlowRecord.Version current) {
    FlowNode oldNode = state.flows.getProgram(old.signature());
    FlowNode currentNode = state.flows.getProgram(current.signature());
    if (oldNode.ownsLog() || currentNode.ownsLog()) {
      String obstacle = findStateObstacle(oldNode, currentNode);
      if (obstacle != null) {
        return obstacle;
      }
    }
    Map<Long, FlowNode> oldOwners = getLogOwners(state, old);
    Map<Long, FlowNode> currentOwners = getLogOwners(state, current);
    if (!oldOwners.keySet().equals(currentOwners.keySet())) {
      return "the current revision reads other logs than the backlog is in";
    }
    for (FlowNode owner : oldOwners.values()) {
      FlowNode currentOwner = Objects.requireNonNull(currentOwners.get(owner.nodeKey()));
      if (owner.kind() == NodeKind.INGESTOR) {
        String mismatch = owner.outputSchema().findMismatch(currentOwner.outputSchema());
        if (mismatch != null) {
          return "it does not fit the current schema of " + owner.nodeId() + ": " + mismatch;
        }
      } else if (!owner.signature().equals(currentOwner.signature())) {
        return "it is in the log of "
            + owner.nodeId()
            + ", a stateful junction or replicated relay whose output has changed since";
      }
    }
    return null;
  }

  /** The consumers of a stateful junction read its log with the logic of the backlog's revision. */
  private static @Nullable String findStateObstacle(FlowNode old, FlowNode current) {
    if (old.ownsLog() != current.ownsLog() || old.stateId() != current.stateId()) {
      return "the junction's state has been reset since";
    }
    if (!old.outputSchema().equals(current.outputSchema())
        || !old.routeNames().equals(current.routeNames())) {
      return "the junction now has other fields or routes than its consumers expect of the backlog";
    }
    boolean isSameLogic =
        old.logicJson().equals(current.logicJson())
            && old.inputSchema().equals(current.inputSchema());
    return !isSameLogic && (old.holdsRows() || current.holdsRows())
        ? "only the earlier steps can emit the windows that they have opened"
        : null;
  }

  /** Returns the owners of the logs that {@code version} reads. */
  private static Map<Long, FlowNode> getLogOwners(ControlState state, FlowRecord.Version version) {
    Map<Long, FlowNode> owners = new TreeMap<>();
    version.programSignatures().stream()
        .filter(signature -> !signature.equals(version.signature()))
        .map(state.flows::getProgram)
        .filter(FlowNode::ownsLog)
        .forEach(node -> owners.put(node.nodeKey(), node));
    return owners;
  }
}
