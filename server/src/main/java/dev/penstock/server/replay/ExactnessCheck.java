package dev.penstock.server.replay;

import com.google.common.collect.Comparators;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeLogic;
import dev.penstock.graph.StreamChange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Reports a gap for each part of a replay's paths whose result it cannot guarantee. Used once. */
final class ExactnessCheck {
  /** The steps whose outputs and ids are a function of the sequence of their inputs. */
  private static final Set<String> MODELED_STEPS =
      Set.of(
          "filter",
          "set",
          "drop",
          "explode",
          "lookup",
          "state",
          "deduplicate",
          "resample",
          "window",
          "sort");

  /** How well the logs determine the sequence of a key's records, best first. */
  private enum Order {
    STORED,
    /** Several partitions are interleaved. */
    MERGED,
    /** As {@link #MERGED}, and a sort has made them one stream. */
    SORTED
  }

  private final ReplayContext context;
  private final Set<Long> mergingKeys;
  private final Map<Long, Order> outputOrders = new HashMap<>();

  private ExactnessCheck(ReplayContext context) {
    this.context = context;
    mergingKeys = ScratchJunctions.findMergingKeys(context.flows.flows());
  }

  static void checkPaths(ReplayContext context, StateHistory history) {
    ExactnessCheck check = new ExactnessCheck(context);
    context.flows.flows().forEach(check::checkFlow);
    check.checkTransfers(history);
  }

  private void checkFlow(FlowGraph flow) {
    Map<String, Long> keysBySignature = new HashMap<>();
    Set<String> heldSignatures = new HashSet<>();
    for (FlowNode node : flow.nodes()) {
      Order order =
          mergingKeys.contains(node.nodeKey()) || node.getLogic().relayKey() != null
              ? Order.MERGED
              : Order.STORED;
      for (FlowNode.Input input : node.inputs()) {
        order =
            Comparators.max(
                order,
                outputOrders.getOrDefault(keysBySignature.get(input.signature()), Order.STORED));
      }
      if (node.inputs().stream().anyMatch(input -> heldSignatures.contains(input.signature()))) {
        heldSignatures.add(node.signature());
        if (node.holdsRows() && order != Order.STORED) {
          context.reportGap(
              "%s merges the outputs of an earlier window or sort with other records, and a replay cannot repeat how long it waited for each input"
                  .formatted(node.nodeId()));
        }
      } else if (node.holdsRows()) {
        heldSignatures.add(node.signature());
      }
      for (String type : node.getLogic().stepTypes()) {
        order = checkStep(node, type, order);
      }
      NodeLogic.HoldingStep holding = node.getLogic().holdingStep();
      if (holding != null && holding.properties().has("gap")) {
        context.reportGap(
            "The sessions of %s have no fixed start, so a corrected one can get a second id"
                .formatted(node.nodeId()));
      }
      if (ReplayContext.hasCorrections(node)) {
        context.reportGap(
            "%s has correctFor, and its live state has other records or versions than the replay, so a later live correction can be wrong or be ignored"
                .formatted(node.nodeId()));
      }
      keysBySignature.put(node.signature(), node.nodeKey());
      outputOrders.put(node.nodeKey(), order);
    }
  }

  /** Returns the order of the step's outputs. */
  private Order checkStep(FlowNode node, String type, Order order) {
    if (!MODELED_STEPS.contains(type)) {
      context.reportGap(
          "A replay cannot repeat the step '%s' of %s exactly".formatted(type, node.nodeId()));
    }
    boolean selectsByOrder =
        type.equals("deduplicate")
            || type.equals("resample")
            || (type.equals("window") && order == Order.SORTED);
    if (selectsByOrder && order != Order.STORED) {
      context.reportGap(
          "The step '%s' of %s has records of several ingestors or of a keyed relay in an order that no log stores, so an output can get a second id"
              .formatted(type, node.nodeId()));
    }
    if (type.equals("resample")
        && !context.request.installState()
        && !ReplayContext.hasCorrections(node)) {
      context.reportGap(
          "The live state of the resample in %s can lack the newest read of a key, and then emits its intervals again. Set installState (--install-state)"
              .formatted(node.nodeId()));
    }
    return switch (type) {
      case "window" -> Order.STORED;
      case "sort" -> order == Order.STORED ? order : Order.SORTED;
      default -> order;
    };
  }

  /**
   * A window's id names a partition and a log, and timing decides whether those are the old ones.
   */
  private void checkTransfers(StateHistory history) {
    ReplayRequest request = context.request;
    Set<Long> releasedKeys = new HashSet<>();
    for (StateHistory.Boundary boundary : history.getBoundaries()) {
      StreamChange stream = boundary.stream();
      if (boundary.revision() >= request.beforeRevision()
          && ScratchJunctions.releasesRows(stream)) {
        releasedKeys.add(boundary.node().nodeKey());
      } else if (stream != null
          && !ScratchJunctions.releasesRows(stream)
          && (stream.release() != StreamChange.Release.KEEP || boundary.changesPartitions())
          && boundary.node().getLogic().hasWindow()
          && boundary.revision() >= request.fromRevision()
          && boundary.timeNanos() >= request.fromNanos()
          && !releasedKeys.contains(boundary.node().nodeKey())) {
        context.reportGap(
            "Revision %d changed partitions while windows of %s were open, so one of those can get a second id"
                .formatted(boundary.revision(), boundary.node().nodeId()));
      }
    }
  }
}
