package dev.penstock.server.guard;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.Guard;
import dev.penstock.control.api.GuardScope;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import dev.penstock.server.guard.FlowTally.Measure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Evaluates one ingestor's records with and without a change. Confined to one thread. */
final class FlowComparison implements AutoCloseable {
  private static final int MAX_SAMPLED_FAILURE_COUNT = 10_000;
  private static final String SCHEMA_AMBIGUITY =
      "the records do not fit the schema from before the change, so other data can be the cause";
  private static final String LATER_EDIT_AMBIGUITY =
      "a later change of a node on their path can be the cause";
  private static final String REPAIR_AMBIGUITY =
      "the change also repairs failures, which the samples count only in part";

  /** A node without the change, and its successor if that is still in these flows. */
  private record Pair(FlowNode earlier, @Nullable FlowNode current, Measure measure) {
    String getNodeId() {
      return (current == null ? earlier : current).nodeId();
    }
  }

  private final long revision;
  private final GuardScope scope;
  private final Function<FlowNode, Junction> junctions;
  private final FlowTally expected;
  private final FlowTally actual;
  private final NodePairs nodePairs;

  /** The emitters and windows that the guard judges. */
  private final List<Pair> pairs = new ArrayList<>();

  /** The nodes with a later edit, before or after the change, and those downstream of them. */
  private final Set<String> laterLogicIds;

  /** The outputs for each record from before the change. */
  private final Map<Pair, Double> earlierRatios = new HashMap<>();

  /** By node id, the drop that the change causes in the records from before it. */
  private final Map<String, Double> earlierDrops = new HashMap<>();

  /** The junctions with state, and the nodes downstream of them. */
  private final Set<String> statefulIds;

  /**
   * The latest source ids that have failed in a sample. The value is a new failure on temporary
   * state, which counts only if the live flow has it too.
   */
  private final SequencedMap<String, @Nullable Finding> sampledFailures = new LinkedHashMap<>();

  private boolean hadFailures;
  private boolean hasRepairedFailure;
  private long recordCount;

  /** The records that do not fit the schema from before the change. */
  private long unpairedCount;

  private long failureSurplus;
  private @Nullable Finding newFailure;

  /**
   * {@code earlier} are the flows without the change of {@code revision}; null if it added them.
   */
  FlowComparison(
      long revision,
      GuardScope scope,
      FlowGraph current,
      @Nullable FlowGraph earlier,
      Function<FlowNode, Junction> junctions) {
    this.revision = revision;
    this.scope = scope;
    this.junctions = junctions;
    expected = new FlowTally(junctions, earlier == null ? List.of() : earlier.nodes());
    actual = new FlowTally(junctions, current.nodes());
    nodePairs = new NodePairs(expected.getNodes(), current.nodes());
    for (FlowNode node : expected.getNodes()) {
      FlowNode window = nodePairs.findWindowSuccessor(node);
      if (node.kind() == NodeKind.EMITTER) {
        pairs.add(new Pair(node, nodePairs.findSuccessor(node), Measure.OUTPUT_ROWS));
      } else if (window != null) {
        boolean hasRecordCounts =
            FlowTally.hasRecordCount(node) && FlowTally.hasRecordCount(window);
        pairs.add(
            new Pair(
                node, window, hasRecordCounts ? Measure.WINDOW_RECORDS : Measure.WINDOW_INPUTS));
      }
    }
    pairs.removeIf(pair -> isLaterNode(pair.getNodeId()));
    statefulIds =
        NodePairs.listDownstream(current.nodes(), FlowEvaluator::isStateful).stream()
            .map(FlowNode::nodeId)
            .collect(Collectors.toSet());
    laterLogicIds =
        NodePairs.listDownstream(
                current.nodes(), node -> scope.laterEditedIds().contains(node.nodeId()))
            .stream()
            .map(FlowNode::nodeId)
            .collect(Collectors.toSet());
  }

  /** Describes records whose loss the counts would not show, or returns null. */
  @Nullable String findOmission() {
    if (unpairedCount > 0 && earlierRatios.isEmpty() && !pairs.isEmpty()) {
      return "the records do not fit the schema from before the change, and no earlier record was available";
    }
    return expected.getNodes().stream()
        .filter(node ->
            expected.getCount(node, Measure.WINDOW_INPUTS) > 0
                && nodePairs.findWindowSuccessor(node) == null
                && !nodePairs.listContinuedEmitters(node).isEmpty())
        .findFirst()
        .map(node -> "no single junction continues the windows of " + node.nodeId())
        .orElse(null);
  }

  /** Returns why the drop at {@code nodeId} can have another cause than the change, or null. */
  @Nullable String findAmbiguity(String nodeId, double maxDrop) {
    if (unpairedCount > 0
        && pairs.stream()
            .anyMatch(pair -> pair.getNodeId().equals(nodeId) && pair.current() != null)
        && earlierDrops.getOrDefault(nodeId, 0.0) <= maxDrop) {
      return SCHEMA_AMBIGUITY;
    }
    return laterLogicIds.contains(nodeId) && !hasDropBeforeLaterLogic(nodeId, maxDrop)
        ? LATER_EDIT_AMBIGUITY
        : null;
  }

  /** Returns whether other data or a later change can explain a difference in the counts. */
  boolean isConfounded() {
    return unpairedCount > 0 || !laterLogicIds.isEmpty();
  }

  long getRecordCount() {
    return recordCount;
  }

  long getStateBytes() {
    return expected.getStateBytes() + actual.getStateBytes();
  }

  /**
   * Returns null unless a record fails only with the change, and the change has not repaired as
   * many.
   */
  @Nullable Finding findNewFailure() {
    return failureSurplus > 0 ? newFailure : null;
  }

  void addSample(List<Records> sample) {
    if (recordCount == 0) {
      warmUp(
          sample.stream()
              .filter(records ->
                  records.origin().revision() < revision && expected.acceptsSchema(records))
              .toList());
    }
    List<Records> changed =
        sample.stream()
            .filter(
                records -> records.origin().revision() >= revision && actual.acceptsSchema(records))
            .toList();
    List<Records> paired = changed.stream().filter(expected::acceptsSchema).toList();
    recordCount += countRows(changed);
    unpairedCount += countRows(changed) - countRows(paired);
    Set<String> expectedIds = new HashSet<>();
    Set<String> actualIds = new HashSet<>();
    expected.addRecords(
        paired,
        (nodeId, failure) -> {
          if (!isLaterNode(nodeId)) {
            expectedIds.add(getSourceId(failure));
          }
        });
    actual.addRecords(
        changed,
        (nodeId, failure) -> {
          if (isLaterNode(nodeId)) {
            return;
          }
          actualIds.add(getSourceId(failure));
          sampledFailures.putIfAbsent(getSourceId(failure), null);
          if (!expectedIds.contains(getSourceId(failure)) && (unpairedCount == 0 || !hadFailures)) {
            noteFailure(nodeId, failure);
          }
        });
    failureSurplus += actualIds.size() - expectedIds.size();
    hasRepairedFailure |= !actualIds.containsAll(expectedIds);
    while (sampledFailures.size() > MAX_SAMPLED_FAILURE_COUNT) {
      sampledFailures.pollFirstEntry();
    }
  }

  boolean hasSampledFailure(FailedRecord failure) {
    return sampledFailures.containsKey(failure.getSourceId());
  }

  /** Returns the sampled finding that the live {@code failure} confirms, or null. */
  @Nullable Finding confirmFailure(FailedRecord failure) {
    return failureSurplus > 0 ? sampledFailures.get(failure.getSourceId()) : null;
  }

  /**
   * Evaluates the {@code sources} of live {@code failures} with both versions, on empty state.
   * Returns a finding for each that does not also fail without the change.
   */
  List<Finding> explainFailures(List<FailedRecord> failures, List<Records> sources) {
    Set<String> expectedIds = collectFailedIds(expected, sources);
    Set<String> actualIds = collectFailedIds(actual, sources);
    boolean isPaired = sources.stream().allMatch(expected::acceptsSchema);
    List<Finding> findings = new ArrayList<>();
    for (FailedRecord failure : failures) {
      if (!actualIds.contains(failure.getSourceId())) {
        findings.add(failure.createFinding(FailedRecord.UNREPRODUCED));
      } else if (!expectedIds.contains(failure.getSourceId())) {
        findings.add(
            failure.createFinding(
                !isPaired
                    ? SCHEMA_AMBIGUITY
                    : laterLogicIds.contains(failure.nodeId())
                        ? LATER_EDIT_AMBIGUITY
                        : hasRepairedFailure ? REPAIR_AMBIGUITY : null));
      }
    }
    return findings;
  }

  private Set<String> collectFailedIds(FlowTally version, List<Records> sources) {
    Set<String> failedIds = new HashSet<>();
    try (FlowTally tally = new FlowTally(junctions, version.getNodes())) {
      BiConsumer<String, RecordFailure> collector =
          (nodeId, failure) -> {
            if (!isLaterNode(nodeId)) {
              failedIds.add(getSourceId(failure));
            }
          };
      List<Records> accepted = sources.stream().filter(tally::acceptsSchema).toList();
      tally.addRecords(accepted, collector);
      if (!accepted.isEmpty()) {
        tally.releaseSortedRecords(accepted.getLast().origin(), collector);
      }
    }
    return failedIds;
  }

  /** Adds the counts of the emitters and windows, under their current ids, to {@code sums}. */
  void collectCounts(OutputSums sums) {
    Set<String> countedIds = new HashSet<>();
    for (FlowNode node : actual.getNodes()) {
      if (node.kind() == NodeKind.EMITTER && !isLaterNode(node.nodeId())) {
        countedIds.add(node.nodeId());
        sums.addCounts(node.kind(), node.nodeId(), 0, actual.getCount(node, Measure.OUTPUT_ROWS));
      }
    }
    for (Pair pair : pairs) {
      sums.addCounts(
          pair.earlier().kind(),
          pair.getNodeId(),
          expected.getCount(pair.earlier(), pair.measure())
              + (long) (unpairedCount * earlierRatios.getOrDefault(pair, 0.0)),
          countedIds.add(pair.getNodeId()) ? countSuccessor(actual, pair) : 0);
    }
  }

  @Override
  public void close() {
    expected.close();
    actual.close();
  }

  /**
   * Gives both versions the state that {@code earlier} leaves without the change, and counts
   * nothing.
   */
  void warmUp(List<Records> earlier) {
    if (earlier.isEmpty() || !earlier.stream().allMatch(expected::acceptsSchema)) {
      return;
    }
    expected.addRecords(earlier, (_, _) -> hadFailures = true);
    // The number of windows for each record depends on the rate, so it predicts nothing.
    boolean hasWindow = expected.getNodes().stream().anyMatch(node -> node.getLogic().hasWindow());
    for (Pair pair : pairs) {
      if (!hasWindow || pair.measure() != Measure.OUTPUT_ROWS) {
        earlierRatios.put(
            pair, (double) expected.getCount(pair.earlier(), pair.measure()) / countRows(earlier));
      }
    }
    if (!earlierRatios.isEmpty()
        && !expected
            .getNodes()
            .getFirst()
            .outputSchema()
            .equals(actual.getNodes().getFirst().outputSchema())
        && earlier.stream().allMatch(actual::acceptsSchema)) {
      measureEarlierDrops(earlier);
    }
    expected.resetCounts(earlier.getLast().origin());
    actual.copyState(expected, nodePairs);
  }

  /** After the removal of a field, both versions can still evaluate the {@code earlier} records. */
  private void measureEarlierDrops(List<Records> earlier) {
    try (FlowTally changed = new FlowTally(junctions, actual.getNodes())) {
      changed.addRecords(earlier, (_, _) -> {});
      pairs.forEach(pair -> earlierDrops.put(pair.getNodeId(), computeDrop(changed, pair)));
    }
  }

  /** Tests the nodes upstream of {@code nodeId} that no later change has affected. */
  private boolean hasDropBeforeLaterLogic(String nodeId, double maxDrop) {
    return expected.getNodes().stream()
        .map(node -> new Pair(node, nodePairs.findSuccessor(node), Measure.OUTPUT_ROWS))
        .filter(pair ->
            !laterLogicIds.contains(pair.getNodeId()) && computeDrop(actual, pair) > maxDrop)
        .flatMap(pair ->
            NodePairs.listDownstream(actual.getNodes(), node -> node.equals(pair.current()))
                .stream())
        .anyMatch(node -> node.nodeId().equals(nodeId));
  }

  /** Returns whether only a later change has put the node downstream of the guarded one. */
  private boolean isLaterNode(String nodeId) {
    return !scope.laterEditedIds().isEmpty() && !scope.containsNode(nodeId);
  }

  private double computeDrop(FlowTally changed, Pair pair) {
    return new Guard.OutputCounts(
            pair.getNodeId(),
            expected.getCount(pair.earlier(), pair.measure()),
            countSuccessor(changed, pair))
        .getDrop();
  }

  private static long countSuccessor(FlowTally changed, Pair pair) {
    FlowNode current = pair.current();
    return current == null ? 0 : changed.getCount(current, pair.measure());
  }

  private void noteFailure(String nodeId, RecordFailure failure) {
    String ambiguity =
        unpairedCount > 0
            ? SCHEMA_AMBIGUITY
            : laterLogicIds.contains(nodeId) ? LATER_EDIT_AMBIGUITY : null;
    Finding finding = new FailedRecord(nodeId, failure.id()).createFinding(ambiguity);
    if (statefulIds.contains(nodeId)) {
      sampledFailures.put(getSourceId(failure), finding);
    } else {
      newFailure = finding.selectStronger(newFailure);
    }
  }

  private static long countRows(List<Records> sample) {
    return sample.stream().mapToLong(Records::getRowCount).sum();
  }

  private static String getSourceId(RecordFailure failure) {
    return FailedRecord.removeSuffix(failure.id());
  }
}
