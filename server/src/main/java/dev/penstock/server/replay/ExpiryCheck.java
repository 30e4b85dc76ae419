package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.Durations;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.KeyIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds a row that reaches state behind a {@code window} or {@code sort} so close to its key's
 * {@code expireAfter}, or to the {@code within} of an equal row, that the exact time of its
 * emission decides. Confined to one thread.
 */
final class ExpiryCheck {
  /** The ingest times of the inputs, or of the outputs, of one junction. */
  private static final class Arrivals {
    final FlowNode node;

    /** The nodes whose outputs arrive. If it is empty, the rows that {@link #node} releases do. */
    final Set<Long> nodeKeys;

    final List<FlowNode> holders;
    final List<Long> expiryNanos;
    final long toleranceNanos;
    final String property;

    /**
     * For a {@code deduplicate}, reads the compared values, which replace the key unless the
     * junction computes one.
     */
    final @Nullable Function<Records, @Nullable KeyIndex> valueReader;

    /** In the order of the times. */
    final SequencedMap<Long, Long> lastNanosByKeyHash = new LinkedHashMap<>();

    boolean isNearExpiry;

    /** For a key whose last row a change has released, how much earlier its live time can be. */
    final Map<Long, Long> advanceNanosByKeyHash = new HashMap<>();

    boolean dependsOnRelease;

    Arrivals(
        FlowNode node,
        Set<Long> nodeKeys,
        IdleRowEmitter idleRows,
        @Nullable Function<Records, @Nullable KeyIndex> valueReader) {
      this.node = node;
      this.valueReader = valueReader;
      property = valueReader == null ? "expireAfter" : "within";
      this.nodeKeys = nodeKeys;
      holders = idleRows.listHoldersBefore(node);
      expiryNanos = listDurationNanos(node, property);
      toleranceNanos = idleRows.getToleranceNanos(node);
    }

    /** Removes the values that are certainly no duplicates at {@code nowNanos}. */
    void evictValues(long nowNanos) {
      long endNanos = nowNanos - toleranceNanos - Collections.max(expiryNanos);
      while (!lastNanosByKeyHash.isEmpty()
          && lastNanosByKeyHash.firstEntry().getValue() < endNanos) {
        advanceNanosByKeyHash.remove(lastNanosByKeyHash.pollFirstEntry().getKey());
      }
    }
  }

  private final ReplayContext context;
  private final IdleRowEmitter idleRows;
  private final List<Arrivals> junctionArrivals = new ArrayList<>();

  /** How much earlier the live time of the current rows can be. */
  private long advanceNanos;

  ExpiryCheck(ReplayContext context, IdleRowEmitter idleRows) {
    this.context = context;
    this.idleRows = idleRows;
    for (FlowNode node : context.listStatefulNodes()) {
      if (!listDurationNanos(node, "expireAfter").isEmpty()
          && !idleRows.listHoldersBefore(node).isEmpty()) {
        junctionArrivals.add(new Arrivals(node, Set.of(node.nodeKey()), idleRows, null));
        if (!node.holdsRows()) {
          junctionArrivals.add(new Arrivals(node, findInputKeys(node), idleRows, null));
        }
      }
      if (!listDurationNanos(node, "within").isEmpty()
          && !idleRows.listHoldersBefore(node).isEmpty()) {
        Junction junction = context.junctions.apply(node);
        for (Function<Records, @Nullable KeyIndex> reader :
            DuplicateOrderCheck.listValueReaders(
                node.holdsRows() ? junction.selectLaterSteps() : junction, node)) {
          junctionArrivals.add(
              new Arrivals(
                  node, node.holdsRows() ? Set.of() : findInputKeys(node), idleRows, reader));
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

  /** A row that a change releases has a live time from the last entry before it up to its own. */
  void startBoundary(StateHistory.Boundary boundary) {
    if (ScratchJunctions.releasesRows(boundary.stream())) {
      advanceNanos = Math.max(0, boundary.timeNanos() - idleRows.getSlowestEntryNanos());
    }
  }

  void finishBoundary() {
    advanceNanos = 0;
  }

  /** Registers the outputs of the node {@code nodeKey}. */
  void addRecords(long nodeKey, Records records) {
    addArrivals(arrivals -> arrivals.nodeKeys.contains(nodeKey), records);
  }

  /** Registers the rows that {@code holder} passes to its own later steps. */
  void addHeldRows(FlowNode holder, Records rows) {
    addArrivals(
        arrivals -> arrivals.nodeKeys.isEmpty() && arrivals.node.nodeKey() == holder.nodeKey(),
        rows);
  }

  private void addArrivals(Predicate<Arrivals> isTarget, Records records) {
    for (Arrivals arrivals : junctionArrivals) {
      if (!isTarget.test(arrivals)) {
        continue;
      }
      long nowNanos = records.getLatestIngestTimeNanos();
      KeyIndex values = null;
      if (arrivals.valueReader != null && records.getRowCount() > 0) {
        values = arrivals.valueReader.apply(records);
        arrivals.evictValues(nowNanos - advanceNanos);
      }
      for (int row = 0; row < records.getRowCount(); row++) {
        long keyHash =
            values == null
                ? IdleKeyCheck.hashKey(records, row)
                : DuplicateOrderCheck.hashValues(values, row);
        Long lastNanos = arrivals.lastNanosByKeyHash.get(keyHash);
        long lastAdvanceNanos = arrivals.advanceNanosByKeyHash.getOrDefault(keyHash, 0L);
        // A dropped duplicate does not extend the duration.
        if (values == null
            || lastNanos == null
            || nowNanos - lastNanos >= Collections.min(arrivals.expiryNanos)) {
          arrivals.lastNanosByKeyHash.putLast(keyHash, nowNanos);
          arrivals.advanceNanosByKeyHash.compute(
              keyHash, (_, _) -> advanceNanos > 0 ? advanceNanos : null);
        }
        if (lastNanos != null) {
          for (long expiryNanos : arrivals.expiryNanos) {
            arrivals.isNearExpiry |=
                Math.abs(nowNanos - lastNanos - expiryNanos) <= arrivals.toleranceNanos;
            long excessNanos = nowNanos - lastNanos - expiryNanos;
            arrivals.dependsOnRelease |=
                nowNanos > lastNanos
                    && -lastAdvanceNanos < excessNanos
                    && excessNanos < advanceNanos;
          }
        }
      }
    }
  }

  long getMemoryBytes() {
    return junctionArrivals.stream()
        .mapToLong(arrivals ->
            (long) IdleKeyCheck.BYTES_PER_KEY
                * (arrivals.lastNanosByKeyHash.size() + arrivals.advanceNanosByKeyHash.size()))
        .sum();
  }

  /** {@code isTimed} tests whether a junction has emitted a row other than at a record. */
  void reportExpiries(Predicate<FlowNode> isTimed) {
    for (Arrivals arrivals : junctionArrivals) {
      if (arrivals.dependsOnRelease) {
        context.reportGap(
            "A change released a row to %s, and its exact time, which no log stores, decides whether the key's %s had passed"
                .formatted(arrivals.node.nodeId(), arrivals.property));
      }
      if (arrivals.isNearExpiry && arrivals.holders.stream().anyMatch(isTimed)) {
        context.reportGap(
            "A row reached %s within toleranceMillis=%d of its key's %s, and the exact time at which %s emitted it is unknown"
                .formatted(
                    arrivals.node.nodeId(),
                    TimeUnit.NANOSECONDS.toMillis(arrivals.toleranceNanos),
                    arrivals.property,
                    arrivals.holders.getLast().nodeId()));
      }
    }
  }
}
