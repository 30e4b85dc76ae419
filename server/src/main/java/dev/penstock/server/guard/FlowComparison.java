package dev.penstock.server.guard;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates one ingestor's records with and without a change. Confined to one thread. */
final class FlowComparison implements AutoCloseable {
  private final long revision;
  private final FlowTally expected;
  private final FlowTally actual;

  /** By node key, the outputs for each record from before the change. */
  private final Map<Long, Double> earlierRatios = new HashMap<>();

  private boolean hadFailures;
  private long recordCount;

  /** The records that do not fit the schema from before the change. */
  private long unpairedCount;

  private long failureSurplus;
  private @Nullable String newFailure;

  /**
   * {@code earlier} are the flows without the change of {@code revision}; null if it added them.
   */
  FlowComparison(
      long revision,
      FlowGraph current,
      @Nullable FlowGraph earlier,
      Function<FlowNode, Junction> junctions) {
    this.revision = revision;
    expected = new FlowTally(junctions, earlier == null ? List.of() : earlier.nodes());
    actual = new FlowTally(junctions, current.nodes());
  }

  /** Returns whether {@code node} is the emitter {@code earlier}, or delivers to its sink. */
  static boolean continuesEmitter(FlowNode node, FlowNode earlier) {
    return node.kind() == NodeKind.EMITTER
        && earlier.kind() == NodeKind.EMITTER
        && (node.nodeKey() == earlier.nodeKey()
            || node.nodeId().equals(earlier.nodeId())
            || Objects.equals(node.destination(), earlier.destination()));
  }

  /** Returns whether nothing predicts the outputs of some records. */
  boolean lacksBaseline() {
    return unpairedCount > 0 && earlierRatios.isEmpty();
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
  @Nullable String findNewFailure() {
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
    expected.addRecords(paired, (_, failure) -> expectedIds.add(getSourceId(failure)));
    actual.addRecords(
        changed,
        (nodeId, failure) -> {
          actualIds.add(getSourceId(failure));
          if (newFailure == null
              && !expectedIds.contains(getSourceId(failure))
              && (unpairedCount == 0 || !hadFailures)) {
            // The history is readable by every token, and an error can quote the record's values.
            newFailure =
                "%s fails on records that pass without the change, such as %s"
                    .formatted(nodeId, failure.id());
          }
        });
    failureSurplus += actualIds.size() - expectedIds.size();
  }

  /** Adds the counts of the emitters and windows, under their current ids, to {@code sums}. */
  void collectCounts(OutputSums sums) {
    Map<Long, String> currentIds = new HashMap<>();
    for (FlowNode node : actual.getNodes()) {
      if (FlowTally.isCounted(node)) {
        currentIds.put(node.nodeKey(), node.nodeId());
        sums.addCounts(node.kind(), node.nodeId(), 0, actual.getCount(node.nodeKey()));
      }
    }
    for (FlowNode node : expected.getNodes()) {
      long nodeKey = node.nodeKey();
      if (node.kind() == NodeKind.EMITTER
          || (FlowTally.isCounted(node) && currentIds.containsKey(nodeKey))) {
        sums.addCounts(
            node.kind(),
            currentIds.containsKey(nodeKey) ? currentIds.get(nodeKey) : findSuccessorId(node),
            expected.getCount(nodeKey)
                + (long) (unpairedCount * earlierRatios.getOrDefault(nodeKey, 0.0)),
            0);
      }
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
    for (FlowNode node : expected.getNodes()) {
      if (!hasWindow || node.kind() != NodeKind.EMITTER) {
        earlierRatios.put(
            node.nodeKey(), (double) expected.getCount(node.nodeKey()) / countRows(earlier));
      }
    }
    expected.resetCounts(earlier.getLast().origin());
    actual.copyState(expected);
  }

  /** Returns the id of the added emitter that replaces {@code earlier}, or else its own. */
  private String findSuccessorId(FlowNode earlier) {
    return actual.getNodes().stream()
        .filter(node -> continuesEmitter(node, earlier))
        .filter(node ->
            expected.getNodes().stream().noneMatch(other -> other.nodeKey() == node.nodeKey()))
        .findFirst()
        .orElse(earlier)
        .nodeId();
  }

  private static long countRows(List<Records> sample) {
    return sample.stream().mapToLong(Records::getRowCount).sum();
  }

  private static String getSourceId(RecordFailure failure) {
    return failure.id().split("/", 2)[0];
  }
}
