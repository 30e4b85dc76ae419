package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.Durations;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * Finds a row that reaches state behind a {@code window} or {@code sort} so close to its key's
 * {@code expireAfter} that the exact time of its emission decides. Confined to one thread.
 */
final class ExpiryCheck {
  /** The ingest times of the inputs, or of the outputs, of one junction. */
  private static final class Arrivals {
    final FlowNode node;
    final Set<Long> nodeKeys;
    final List<FlowNode> holders;
    final List<Long> expiryNanos;
    final long toleranceNanos;
    final Map<Long, Long> lastNanosByKeyHash = new HashMap<>();
    boolean isNearExpiry;

    Arrivals(FlowNode node, Set<Long> nodeKeys, IdleRowEmitter idleRows) {
      this.node = node;
      this.nodeKeys = nodeKeys;
      holders = idleRows.listHoldersBefore(node);
      expiryNanos = listDurationNanos(node, "expireAfter");
      toleranceNanos = idleRows.getToleranceNanos(node);
    }
  }

  private final ReplayContext context;
  private final List<Arrivals> junctionArrivals = new ArrayList<>();

  ExpiryCheck(ReplayContext context, IdleRowEmitter idleRows) {
    this.context = context;
    for (FlowNode node : context.listStatefulNodes()) {
      if (!listDurationNanos(node, "expireAfter").isEmpty()
          && !idleRows.listHoldersBefore(node).isEmpty()) {
        junctionArrivals.add(new Arrivals(node, Set.of(node.nodeKey()), idleRows));
        if (!node.holdsRows()) {
          junctionArrivals.add(new Arrivals(node, findInputKeys(node), idleRows));
        }
      }
    }
  }

  /**
   * Returns the values of {@code property} in the steps with state that no holding step follows.
   */
  static List<Long> listDurationNanos(FlowNode node, String property) {
    return node.getLogic().laterStateSteps().stream()
        .flatMap(step -> step.findValues(property).stream())
        .filter(JsonNode::isString)
        .flatMap(value -> Durations.parseNanos(value.asString()).stream().boxed())
        .toList();
  }

  private Set<Long> findInputKeys(FlowNode node) {
    Set<Long> keys = new HashSet<>();
    for (FlowGraph flow : context.flows.flows()) {
      Set<String> signatures =
          flow.nodes().stream()
              .filter(other -> other.nodeKey() == node.nodeKey())
              .flatMap(other -> other.inputs().stream())
              .map(FlowNode.Input::signature)
              .collect(Collectors.toSet());
      flow.nodes().stream()
          .filter(other -> signatures.contains(other.signature()))
          .forEach(input -> keys.add(input.nodeKey()));
    }
    return keys;
  }

  /** Returns the keys of the junctions whose idle keys {@link #reportExpiries} asks for. */
  Set<Long> getHolderKeys() {
    return junctionArrivals.stream()
        .flatMap(arrivals -> arrivals.holders.stream())
        .map(FlowNode::nodeKey)
        .collect(Collectors.toSet());
  }

  /** Registers the outputs of the node {@code nodeKey}. */
  void addRecords(long nodeKey, Records records) {
    for (Arrivals arrivals : junctionArrivals) {
      if (!arrivals.nodeKeys.contains(nodeKey)) {
        continue;
      }
      long nowNanos = records.getLatestIngestTimeNanos();
      for (int row = 0; row < records.getRowCount() && !arrivals.isNearExpiry; row++) {
        Long lastNanos =
            arrivals.lastNanosByKeyHash.put(IdleKeyCheck.hashKey(records, row), nowNanos);
        if (lastNanos != null) {
          for (long expiryNanos : arrivals.expiryNanos) {
            arrivals.isNearExpiry |=
                Math.abs(nowNanos - lastNanos - expiryNanos) <= arrivals.toleranceNanos;
          }
        }
      }
    }
  }

  long getMemoryBytes() {
    return junctionArrivals.stream()
        .mapToLong(
            arrivals -> (long) IdleKeyCheck.BYTES_PER_KEY * arrivals.lastNanosByKeyHash.size())
        .sum();
  }

  /** {@code isTimed} tests whether a junction has emitted a row other than at a record. */
  void reportExpiries(Predicate<FlowNode> isTimed) {
    for (Arrivals arrivals : junctionArrivals) {
      if (arrivals.isNearExpiry && arrivals.holders.stream().anyMatch(isTimed)) {
        context.reportGap(
            "A row reached %s within toleranceMillis=%d of its key's expireAfter, and the exact time at which %s emitted it is unknown"
                .formatted(
                    arrivals.node.nodeId(),
                    TimeUnit.NANOSECONDS.toMillis(arrivals.toleranceNanos),
                    arrivals.holders.getLast().nodeId()));
      }
    }
  }
}
