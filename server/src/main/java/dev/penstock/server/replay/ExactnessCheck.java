package dev.penstock.server.replay;

import com.google.common.collect.Comparators;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeLogic;
import dev.penstock.graph.StreamChange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A replay is exact if the logs store the history that determines each step's outputs and their
 * ids, and if it installs the state from which the live graph continues those outputs. This class
 * reports a gap for each step for which that does not hold. Used once.
 */
final class ExactnessCheck {
  /** A part of the history of a step's input. Each includes the ones before it. */
  private enum History {
    RECORD("its record"),
    RECORD_SET("the outputs of an earlier window or sort, merged with other records, with a delay"),
    SEQUENCE("the records of several ingestors or of a keyed relay, in an order"),
    TIMING("a timing or a boundary of the live graph");

    final String description;

    History(String description) {
      this.description = description;
    }
  }

  private final ReplayContext context;
  private final Set<Long> mergingKeys;

  /** By node key, what the logs store about its outputs. */
  private final Map<Long, History> storedHistories = new HashMap<>();

  /** By node key, a revision that has edited partitions while requested windows were open. */
  private final Map<Long, Long> transferRevisions = new HashMap<>();

  /**
   * By the keys of a window and of another junction, a revision that has split the window while
   * that junction held rows whose release the range can have delayed or advanced.
   */
  private final Map<List<Long>, Long> splitRevisions = new HashMap<>();

  private ExactnessCheck(ReplayContext context) {
    this.context = context;
    mergingKeys = ScratchJunctions.findMergingKeys(context.flows.flows());
  }

  /**
   * Decides all that does not depend on the values of records, which {@link
   * StatefulReplay.Pass#VERIFY} examines.
   *
   * @param startNanos the ingest time at which the requested range starts
   */
  static HistoryCheck.Plan checkReplay(
      ReplayContext context,
      StateHistory history,
      List<ReplayCursor.Range> ranges,
      long startNanos) {
    ExactnessCheck check = new ExactnessCheck(context);
    check.findTransfers(history);
    check.findSplits(history);
    for (FlowGraph flow : context.flows.flows()) {
      check.checkFlow(flow);
      flow.nodes().forEach(node -> check.checkInstallation(flow, node));
    }
    HistoryCheck.Plan plan =
        new HistoryCheck(context, history, startNanos, check::checkFlow).checkHistory();
    if (context.emitsIntervals()) {
      DeliveredIntervals.checkHistory(context, ranges);
    }
    return plan;
  }

  /** An unknown step needs everything. Raised versions have new ids, so no order matters. */
  private History getRequiredHistory(FlowNode node, String type) {
    return switch (type) {
      case "filter", "set", "drop", "explode", "lookup", "state" -> History.RECORD;
      case "deduplicate", "resample" ->
          context.raisesVersions() ? History.RECORD_SET : History.SEQUENCE;
      case "sort" -> History.RECORD_SET;
      case "window" ->
          Objects.requireNonNull(node.getLogic().holdingStep()).properties().has("gap")
                  || (transferRevisions.containsKey(node.nodeKey()) && !context.raisesVersions())
              ? History.TIMING
              : History.RECORD_SET;
      default -> History.TIMING;
    };
  }

  private void checkFlow(FlowGraph flow) {
    Map<String, Long> keysBySignature = new HashMap<>();
    Map<String, Set<FlowNode>> holdersBySignature = new HashMap<>();
    for (FlowNode node : flow.nodes()) {
      Set<FlowNode> holders = new LinkedHashSet<>();
      node.inputs()
          .forEach(input ->
              holders.addAll(holdersBySignature.getOrDefault(input.signature(), Set.of())));
      holders.forEach(holder -> checkSplit(node, holder));
      History stored = History.SEQUENCE;
      if (mergingKeys.contains(node.nodeKey()) || node.getLogic().relayKey() != null) {
        stored = holders.isEmpty() ? History.RECORD_SET : History.RECORD;
      }
      for (FlowNode.Input input : node.inputs()) {
        stored =
            Comparators.min(
                stored,
                storedHistories.getOrDefault(
                    keysBySignature.get(input.signature()), History.SEQUENCE));
      }
      for (String type : node.getLogic().stepTypes()) {
        stored = checkStep(node, type, stored);
      }
      if (node.holdsRows()) {
        holders.add(node);
      }
      holdersBySignature.put(node.signature(), holders);
      keysBySignature.put(node.signature(), node.nodeKey());
      storedHistories.put(node.nodeKey(), stored);
    }
  }

  /** Returns what the logs store about the step's outputs. */
  private History checkStep(FlowNode node, String type, History stored) {
    History required = getRequiredHistory(node, type);
    if (required.compareTo(stored) > 0) {
      Long revision = type.equals("window") ? transferRevisions.get(node.nodeKey()) : null;
      context.reportGap(
          "The step '%s' of %s depends on %s that no log stores, so an output can differ or get a second id%s"
              .formatted(
                  type,
                  node.nodeId(),
                  required.description,
                  revision == null
                      ? ""
                      : ": revision "
                          + revision
                          + " changed partitions while its windows were open"));
    }
    return switch (type) {
      case "window" -> History.SEQUENCE;
      case "sort" -> stored == History.SEQUENCE ? stored : History.RECORD;
      default -> stored;
    };
  }

  /** A row of {@code holder} can be in one delivered part, and in the correction of the other. */
  private void checkSplit(FlowNode node, FlowNode holder) {
    Long revision = splitRevisions.get(List.of(node.nodeKey(), holder.nodeKey()));
    if (revision != null) {
      context.reportGap(
          "Revision %d split the windows of %s while %s held rows of the range, so the corrected and the delivered parts can count a row twice or omit it"
              .formatted(revision, node.nodeId(), holder.nodeId()));
    }
  }

  /** Fills {@link #splitRevisions}. The boundaries of one revision are in upstream-first order. */
  private void findSplits(StateHistory history) {
    ReplayRequest request = context.request;
    Set<Long> affectedKeys = new HashSet<>();
    Map<Long, Long> endRevisions = new HashMap<>();
    Map<Long, Long> releaseRevisions = new HashMap<>();
    for (StateHistory.Boundary boundary : history.getBoundaries()) {
      long revision = boundary.revision();
      FlowNode node = boundary.node();
      if (boundary.stream() == null || revision < request.fromRevision()) {
        continue;
      }
      boolean releasesRows = ScratchJunctions.releasesRows(boundary.stream());
      if (releasesRows) {
        releaseRevisions.put(node.nodeKey(), revision);
      }
      if (releasesRows
          && node.getLogic().hasWindow()
          && revision > request.fromRevision()
          && boundary.timeNanos() >= request.fromNanos()) {
        affectedKeys.stream()
            .filter(key -> releaseRevisions.getOrDefault(key, 0L) != revision)
            .forEach(key -> splitRevisions.putIfAbsent(List.of(node.nodeKey(), key), revision));
      }
      boolean isInRange =
          revision
              < endRevisions.computeIfAbsent(
                  node.nodeKey(), _ -> context.findHeldEndRevision(node));
      if (isInRange && boundary.changesInput()) {
        affectedKeys.add(node.nodeKey());
      } else if (!isInRange && releasesRows) {
        affectedKeys.remove(node.nodeKey());
      }
    }
  }

  /** The live step emits these outputs again, or their successors, from its own state. */
  private void checkInstallation(FlowGraph flow, FlowNode node) {
    NodeLogic.HoldingStep step = node.getLogic().holdingStep();
    if (ReplayContext.hasCorrections(node) && !context.raisesVersions()) {
      context.reportGap(
          "%s has correctFor, so a later live correction is wrong or ignored unless the replay installs its state. %s"
              .formatted(
                  node.nodeId(),
                  context.canRaiseVersions()
                      ? "Set installState (--install-state)"
                      : "That needs the field 'version' at the emitter, correctFor in the last stateful step, and no window or sort before that step"));
    } else if (node.hasStep("resample") && !context.request.installState()) {
      context.reportGap(
          "The live state of the resample in %s can lack the newest read of a key, and then emits its intervals again. Set installState (--install-state)"
              .formatted(node.nodeId()));
    } else if (context.request.installState()
        && !context.raisesVersions()
        && step != null
        && (step.isSort()
            || step.keepsOnChange()
            || flow.nodes().stream().noneMatch(other -> other.getLogic().hasKeyedState()))) {
      context.reportGap(
          "The installation does not release the rows that %s holds, so those of the former state would leave uncorrected"
              .formatted(node.nodeId()));
    }
  }

  /**
   * A window's id names a partition and a log, and timing decides whether those are the old ones.
   */
  private void findTransfers(StateHistory history) {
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
        transferRevisions.putIfAbsent(boundary.node().nodeKey(), boundary.revision());
      }
    }
  }
}
