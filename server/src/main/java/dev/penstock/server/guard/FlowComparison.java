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
import dev.penstock.server.guard.FailureMatcher.Match;
import dev.penstock.server.guard.FlowTally.Measure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates one ingestor's records with and without a change. Confined to one thread. */
final class FlowComparison implements AutoCloseable {
  private static final String SCHEMA_AMBIGUITY =
      "the records do not fit the schema from before the change, so other data can be the cause";
  private static final String LATER_EDIT_AMBIGUITY =
      "a later change of a node on their path can be the cause";
  private static final String REPAIR_AMBIGUITY =
      "the change also repairs failures, which the samples count only in part";
  private static final String MOVE_AMBIGUITY =
      "without the change they fail at another node, which feeds only some of the same emitters";
  private static final String STATE_AMBIGUITY =
      "the change edits steps that use state, and both versions fail on temporary state";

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

  /** The nodes without the change whose successors are {@linkplain #isLaterNode later nodes}. */
  private final Set<String> laterEarlierIds = new HashSet<>();

  private final FailureMatcher matcher;
  private final SampledFailures sampledFailures = new SampledFailures();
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
    matcher = new FailureMatcher(expected.getNodes(), current.nodes(), nodePairs);
    for (FlowNode node : expected.getNodes()) {
      FlowNode successor = nodePairs.findSuccessor(node);
      if (successor != null && isLaterNode(successor.nodeId())) {
        laterEarlierIds.add(node.nodeId());
      }
      FlowNode window = nodePairs.findWindowSuccessor(node);
      if (node.kind() == NodeKind.EMITTER) {
        pairs.add(new Pair(node, successor, Measure.OUTPUT_ROWS));
      } else if (window != null) {
        boolean hasRecordCounts =
            hasComparableRecordCount(expected, node) && hasComparableRecordCount(actual, window);
        pairs.add(
            new Pair(
                node, window, hasRecordCounts ? Measure.WINDOW_RECORDS : Measure.WINDOW_INPUTS));
      }
    }
    pairs.removeIf(pair -> isLaterNode(pair.getNodeId()));
    statefulIds = NodePairs.collectDownstreamIds(current.nodes(), FlowEvaluator::isStateful);
    laterLogicIds =
        NodePairs.collectDownstreamIds(
            current.nodes(), node -> scope.laterEditedIds().contains(node.nodeId()));
  }

  /** The records in the windows that pass a filter on aggregates depend on the live state. */
  private static boolean hasComparableRecordCount(FlowTally version, FlowNode node) {
    return FlowTally.hasRecordCount(node)
        && version.getSelections().get(node.nodeId()) != StateDependencies.Selection.OF_WINDOWS;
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
    return laterLogicIds.contains(nodeId) && !hasUpstreamDrop(nodeId, maxDrop, _ -> true)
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
    List<FailedRecord> expectedFailures = new ArrayList<>();
    List<FailedRecord> actualFailures = new ArrayList<>();
    expected.addRecords(paired, createCollector(expected, expectedFailures));
    actual.addRecords(changed, createCollector(actual, actualFailures));
    FailureMatcher.Result result = matcher.matchFailures(expectedFailures, actualFailures);
    result.matches().forEach(this::noteFailure);
    failureSurplus += result.countNewSources() - result.repairedCount();
    hasRepairedFailure |= result.repairedCount() > 0;
  }

  /**
   * Passes the findings for the live {@code failures} that their letters or a sample explain to
   * {@code findings}, and returns the other failures.
   */
  List<FailedRecord> explainLetters(List<FailedRecord> failures, Consumer<Finding> findings) {
    List<FailedRecord> unexplained = new ArrayList<>();
    try (LetterEvaluator letters =
        new LetterEvaluator(junctions, expected.getNodes(), actual.getNodes(), nodePairs)) {
      for (FailedRecord failure : failures) {
        SampledFailures.Entry sampled = sampledFailures.findEntry(failure);
        Match match = statefulIds.contains(failure.nodeId()) ? matchLetter(letters, failure) : null;
        if (match != null) {
          boolean isOffset = sampled != null && sampled.isNew() && failureSurplus <= 0;
          if (match != Match.EXISTING && !isOffset) {
            findings.accept(
                createFinding(failure, match, true, hasRepairedFailure && failureSurplus <= 0));
          }
        } else if (sampled == null) {
          unexplained.add(failure);
        } else if (sampled.finding() != null && (!sampled.isNew() || failureSurplus > 0)) {
          findings.accept(failure.createFinding(sampled.finding().ambiguity()));
        }
      }
    }
    return unexplained;
  }

  /**
   * Evaluates the {@code sources} of live {@code failures} with both versions, on empty state.
   * Returns a finding for each that does not also fail without the change.
   */
  List<Finding> explainFailures(List<FailedRecord> failures, List<Records> sources) {
    Map<List<String>, Match> matches = new HashMap<>();
    matcher
        .matchFailures(collectFailures(expected, sources), collectFailures(actual, sources))
        .matches()
        .forEach((failure, match) ->
            matches.put(List.of(failure.nodeId(), failure.getSourceId()), match));
    boolean isPaired = sources.stream().allMatch(expected::acceptsSchema);
    List<Finding> findings = new ArrayList<>();
    for (FailedRecord failure : failures) {
      Match match = matches.get(List.of(failure.nodeId(), failure.getSourceId()));
      if (match == null) {
        findings.add(failure.createFinding(FailedRecord.UNREPRODUCED));
      } else if (match != Match.EXISTING) {
        findings.add(createFinding(failure, match, isPaired, hasRepairedFailure));
      }
    }
    return findings;
  }

  /** Returns null unless both versions can evaluate the letter, and the current one fails. */
  private @Nullable Match matchLetter(LetterEvaluator letters, FailedRecord failure) {
    List<FailedRecord> expectedFailures = new ArrayList<>();
    List<FailedRecord> actualFailures = new ArrayList<>();
    letters.evaluateLetter(
        failure,
        createCollector(expected, expectedFailures),
        createCollector(actual, actualFailures));
    return matcher.matchFailures(expectedFailures, actualFailures).matches().entrySet().stream()
        .filter(entry -> entry.getKey().nodeId().equals(failure.nodeId()))
        // The letter has the values of the live state.
        .map(entry -> entry.getValue() == Match.STATE_DEPENDENT ? Match.EXISTING : entry.getValue())
        .findFirst()
        .orElse(null);
  }

  private Finding createFinding(
      FailedRecord failure, Match match, boolean isPaired, boolean mayBeOffset) {
    if (!isPaired) {
      return failure.createFinding(SCHEMA_AMBIGUITY);
    }
    if (laterLogicIds.contains(failure.nodeId())) {
      return failure.createFinding(LATER_EDIT_AMBIGUITY);
    }
    return failure.createFinding(
        switch (match) {
          case MOVED -> MOVE_AMBIGUITY;
          case STATE_DEPENDENT -> STATE_AMBIGUITY;
          case NEW, EXISTING -> mayBeOffset ? REPAIR_AMBIGUITY : null;
        });
  }

  private List<FailedRecord> collectFailures(FlowTally version, List<Records> sources) {
    List<FailedRecord> failures = new ArrayList<>();
    try (FlowTally tally = new FlowTally(junctions, version.getNodes())) {
      List<Records> accepted = sources.stream().filter(tally::acceptsSchema).toList();
      tally.addRecords(accepted, createCollector(version, failures));
      if (!accepted.isEmpty()) {
        tally.releaseSortedRecords(accepted.getLast().origin(), createCollector(version, failures));
      }
    }
    return failures;
  }

  private BiConsumer<String, RecordFailure> createCollector(
      FlowTally version, List<FailedRecord> failures) {
    return (nodeId, failure) -> {
      // The scope has only current ids, so it lacks a node that the change renamed or deleted.
      if (version.equals(expected) ? !laterEarlierIds.contains(nodeId) : !isLaterNode(nodeId)) {
        failures.add(new FailedRecord(nodeId, failure.withData("", null)));
      }
    };
  }

  /** Adds the counts of the emitters and windows, under their current ids, to {@code sums}. */
  void collectCounts(OutputSums sums) {
    collectCounts(sums, expected::getCount, actual::getCount);
  }

  /**
   * Like {@link #collectCounts(OutputSums)}, with the counts on the live state that give the {@code
   * dropBound} of each drop.
   *
   * @param watchedKeys the nodes of all flows that the guard watches
   */
  void collectEstimates(
      OutputSums sums, LiveCounts live, Set<Long> watchedKeys, LiveEstimate.Bound dropBound) {
    // The live counts of these nodes include other ingestors' records, or other logic's results.
    Set<String> confoundedIds = new HashSet<>(laterLogicIds);
    confoundedIds.addAll(
        NodePairs.collectDownstreamIds(
            actual.getNodes(),
            node ->
                live.listTasks(node.nodeId()).stream()
                    .flatMap(task -> task.inputLogIds().stream())
                    .anyMatch(logId -> !watchedKeys.contains(FlowNode.getNodeKey(logId)))));
    EstimatePair estimates =
        new EstimatePair(expected, actual, nodePairs, live, confoundedIds, dropBound);
    collectCounts(sums, estimates::getExpectedCount, estimates::getActualCount);
  }

  private void collectCounts(
      OutputSums sums,
      ToLongBiFunction<FlowNode, Measure> expectedCounts,
      ToLongBiFunction<FlowNode, Measure> actualCounts) {
    Set<String> countedIds = new HashSet<>();
    for (FlowNode node : actual.getNodes()) {
      if (node.kind() == NodeKind.EMITTER && !isLaterNode(node.nodeId())) {
        countedIds.add(node.nodeId());
        sums.addCounts(
            node.kind(), node.nodeId(), 0, actualCounts.applyAsLong(node, Measure.OUTPUT_ROWS));
      }
    }
    for (Pair pair : pairs) {
      sums.addCounts(
          pair.earlier().kind(),
          pair.getNodeId(),
          expectedCounts.applyAsLong(pair.earlier(), pair.measure())
              + (long) (unpairedCount * earlierRatios.getOrDefault(pair, 0.0)),
          countedIds.add(pair.getNodeId()) && pair.current() != null
              ? actualCounts.applyAsLong(pair.current(), pair.measure())
              : 0);
    }
  }

  /** Returns the emitters and windows whose sampled counts can differ from the live ones. */
  Stream<String> streamStateDependentIds() {
    return pairs.stream().filter(createStateTest()).map(Pair::getNodeId);
  }

  /**
   * Returns the emitters and windows behind a step that selects by state, for which the change can
   * select other records.
   */
  Stream<String> streamReselectedIds() {
    Set<String> earlierIds = collectSelectedIds(expected);
    Set<String> currentIds = collectSelectedIds(actual);
    return pairs.stream()
        .filter(pair ->
            earlierIds.contains(pair.earlier().nodeId()) || currentIds.contains(pair.getNodeId()))
        .filter(pair ->
            pair.current() == null
                || !StateDependencies.listSelectingLogic(expected.getNodes(), pair.earlier())
                    .equals(
                        StateDependencies.listSelectingLogic(actual.getNodes(), pair.current())))
        .map(Pair::getNodeId);
  }

  Stream<RetimedWindow> streamRetimedWindows() {
    return pairs.stream()
        .flatMap(pair ->
            Stream.ofNullable(pair.current())
                .flatMap(current ->
                    RetimedWindow.createIfRetimed(expected, pair.earlier(), actual, current)
                        .stream()));
  }

  /** Returns the junctions and relays whose live counts the estimates for {@code nodeIds} read. */
  Stream<String> streamUpstreamIds(Set<String> nodeIds) {
    Set<FlowNode> leaves = new HashSet<>();
    actual.getNodes().stream().filter(node -> nodeIds.contains(node.nodeId())).forEach(leaves::add);
    Set<FlowNode> earlierLeaves =
        pairs.stream()
            .filter(pair -> nodeIds.contains(pair.getNodeId()))
            .map(Pair::earlier)
            .collect(Collectors.toSet());
    NodePairs.listUpstream(expected.getNodes(), earlierLeaves::contains).stream()
        .map(nodePairs::findSuccessor)
        .filter(Objects::nonNull)
        .forEach(leaves::add);
    return NodePairs.listUpstream(actual.getNodes(), leaves::contains).stream()
        .filter(node -> node.kind() == NodeKind.JUNCTION || node.kind() == NodeKind.RELAY)
        .map(FlowNode::nodeId);
  }

  Stream<Long> streamNodeKeys() {
    return actual.getNodes().stream().map(FlowNode::nodeKey);
  }

  private Predicate<Pair> createStateTest() {
    Set<String> earlierIds = LiveEstimate.findStateDependentIds(expected);
    Set<String> currentIds = LiveEstimate.findStateDependentIds(actual);
    return pair ->
        earlierIds.contains(pair.earlier().nodeId()) || currentIds.contains(pair.getNodeId());
  }

  private static Set<String> collectSelectedIds(FlowTally version) {
    return NodePairs.collectDownstreamIds(
        version.getNodes(), node -> version.getSelections().containsKey(node.nodeId()));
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

  /** Tests the nodes upstream of {@code nodeId} that neither state nor a later change affects. */
  boolean hasDropBeforeState(String nodeId, double maxDrop) {
    return unpairedCount == 0 && hasUpstreamDrop(nodeId, maxDrop, createStateTest().negate());
  }

  /** Tests the eligible nodes upstream of {@code nodeId} that no later change has affected. */
  private boolean hasUpstreamDrop(String nodeId, double maxDrop, Predicate<Pair> isEligible) {
    return expected.getNodes().stream()
        .map(node -> new Pair(node, nodePairs.findSuccessor(node), Measure.OUTPUT_ROWS))
        .filter(isEligible)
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

  private void noteFailure(FailedRecord failure, Match match) {
    Finding finding =
        match == Match.EXISTING || (unpairedCount > 0 && hadFailures)
            ? null
            : createFinding(failure, match, unpairedCount == 0, false);
    if (finding != null && match == Match.NEW && !statefulIds.contains(failure.nodeId())) {
      newFailure = finding.selectStronger(newFailure);
      finding = null;
    }
    sampledFailures.addEntry(failure, new SampledFailures.Entry(finding, match == Match.NEW));
  }

  private static long countRows(List<Records> sample) {
    return sample.stream().mapToLong(Records::getRowCount).sum();
  }
}
