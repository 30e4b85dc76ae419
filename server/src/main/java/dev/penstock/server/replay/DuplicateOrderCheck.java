package dev.penstock.server.replay;

import com.google.common.hash.Hashing;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.KeyIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds duplicates with different keys in different partitions, or among rows that a junction has
 * released by time. No log stores which of them reached the live {@code deduplicate} first, and so
 * passed. Confined to one thread.
 */
final class DuplicateOrderCheck {
  private record Occurrence(long keyHash, long partitionId, long timeNanos) {}

  /**
   * One {@code deduplicate} step. Its occurrences are in the order of their times.
   *
   * @param inputKeys empty if it compares the rows that its own junction releases
   */
  private record Comparison(
      String nodeId,
      Set<Long> inputKeys,
      Function<Records, @Nullable KeyIndex> valueReader,
      long withinNanos,
      SequencedMap<Long, Occurrence> occurrencesByValueHash) {}

  private final ReplayContext context;
  private final List<Comparison> comparisons = new ArrayList<>();
  private final boolean hasPartitions;

  /** By the id of a junction with a comparison, the earlier junctions that hold rows. */
  private final Map<String, List<FlowNode>> holdersByNodeId = new HashMap<>();

  /** The junctions that have duplicates with different keys. */
  private final Set<String> duplicatedIds = new TreeSet<>();

  DuplicateOrderCheck(ReplayContext context) {
    this.context = context;
    hasPartitions = ReplayedPartition.listPartitions(context.flows).size() > 1;
    // Raised versions have new ids, so no order matters.
    if (!context.raisesVersions()) {
      findUnkeyedJunctions(context).forEach(this::addComparisons);
    }
  }

  /**
   * Returns the junctions with a {@code deduplicate} whose duplicates can be in any two partitions,
   * each with the node keys of its inputs.
   */
  static Map<FlowNode, Set<Long>> findUnkeyedJunctions(ReplayContext context) {
    Map<FlowNode, Set<Long>> inputKeysByNode = new LinkedHashMap<>();
    if (ReplayedPartition.listPartitions(context.flows).size() < 2
        && context.listNodes().stream().noneMatch(FlowNode::holdsRows)) {
      return inputKeysByNode;
    }
    for (FlowGraph flow : context.flows.flows()) {
      String keyName = readLogic(flow.getIngestor()).path("key").asString();
      // The versions after which the field keyName need not equal the key.
      Set<String> overwritingSignatures = new HashSet<>();
      for (FlowNode node : flow.nodes()) {
        Set<String> inputs =
            node.inputs().stream().map(FlowNode.Input::signature).collect(Collectors.toSet());
        boolean isOverwritten = inputs.stream().anyMatch(overwritingSignatures::contains);
        for (JsonNode step : readLogic(node).path("steps")) {
          if (step.has("deduplicate") && (isOverwritten || !comparesField(step, keyName))) {
            inputKeysByNode.put(
                node,
                flow.nodes().stream()
                    .filter(input -> inputs.contains(input.signature()))
                    .map(FlowNode::nodeKey)
                    .collect(Collectors.toSet()));
          }
          isOverwritten |= writesField(step, keyName);
        }
        if (isOverwritten) {
          overwritingSignatures.add(node.signature());
        }
      }
    }
    return inputKeysByNode;
  }

  private static JsonNode readLogic(FlowNode node) {
    return GraphJson.MAPPER.readTree(node.logicJson());
  }

  private static boolean comparesField(JsonNode step, String name) {
    return step.at("/deduplicate/fields")
        .valueStream()
        .anyMatch(field -> field.asString("").equals(name));
  }

  private static boolean writesField(JsonNode step, String name) {
    return Stream.of("/set", "/lookup/fields").anyMatch(path -> step.at(path).has(name))
        || Stream.of("/explode/as", "/explode/index", "/resample/as")
            .anyMatch(path -> step.at(path).asString("").equals(name));
  }

  private void addComparisons(FlowNode node, Set<Long> inputKeys) {
    holdersByNodeId.put(
        node.nodeId(),
        Stream.concat(
                context.listNodes().stream()
                    .takeWhile(other -> other.nodeKey() != node.nodeKey())
                    .filter(FlowNode::holdsRows),
                Stream.of(node).filter(DuplicateOrderCheck::deduplicatesHeldRows))
            .toList());
    long withinNanos =
        WarmUpPlanner.computeHorizonNanos(context, List.of(node), "deduplicate"::equals);
    Junction junction = context.junctions.apply(node);
    for (Function<Records, @Nullable KeyIndex> reader : listValueReaders(junction, node)) {
      comparisons.add(
          new Comparison(node.nodeId(), inputKeys, reader, withinNanos, new LinkedHashMap<>()));
    }
    if (deduplicatesHeldRows(node)) {
      for (Function<Records, @Nullable KeyIndex> reader :
          listValueReaders(junction.selectLaterSteps(), node)) {
        comparisons.add(
            new Comparison(node.nodeId(), Set.of(), reader, withinNanos, new LinkedHashMap<>()));
      }
    }
  }

  /** Returns whether a {@code deduplicate} follows a {@code window} or {@code sort} in the node. */
  static boolean deduplicatesHeldRows(FlowNode node) {
    return node.holdsRows()
        && node.getLogic().laterStateSteps().stream().anyMatch(step -> step.has("deduplicate"));
  }

  /**
   * Returns, for each {@code deduplicate} of {@code junction}, what reads its fields from the input
   * of {@code junction}.
   */
  static List<Function<Records, @Nullable KeyIndex>> listValueReaders(
      Junction junction, FlowNode node) {
    List<Function<Records, @Nullable KeyIndex>> readers = new ArrayList<>();
    junction
        .getKeyReaders(node.stateId())
        .forEach((tableName, reader) -> {
          if (tableName.split("/", 2)[1].startsWith("deduplicate")) {
            readers.add(reader);
          }
        });
    return readers;
  }

  static long hashValues(KeyIndex values, int row) {
    return Hashing.farmHashFingerprint64().hashBytes(values.copyKey(values.getGroup(row))).asLong();
  }

  boolean hasComparisons() {
    return !comparisons.isEmpty();
  }

  /** Registers the outputs of the node {@code nodeKey} at the ingest time {@code nowNanos}. */
  void addRecords(long nodeKey, Records records, long nowNanos) {
    if (records.getRowCount() > 0) {
      comparisons.removeIf(comparison ->
          comparison.inputKeys.contains(nodeKey)
              && reportUnknownOrder(comparison, records, nowNanos));
    }
  }

  /** Registers the rows that {@code holder} passes to its own later steps. */
  void addHeldRows(FlowNode holder, Records rows, long nowNanos) {
    if (rows.getRowCount() > 0) {
      comparisons.removeIf(comparison ->
          comparison.inputKeys.isEmpty()
              && comparison.nodeId.equals(holder.nodeId())
              && reportUnknownOrder(comparison, rows, nowNanos));
    }
  }

  /** Returns whether it has reported a gap. */
  private boolean reportUnknownOrder(Comparison comparison, Records records, long nowNanos) {
    SequencedMap<Long, Occurrence> occurrences = comparison.occurrencesByValueHash;
    while (!occurrences.isEmpty()
        && nowNanos - occurrences.firstEntry().getValue().timeNanos > comparison.withinNanos) {
      occurrences.pollFirstEntry();
    }
    // It is null if the junction computes a compared field, whose values are then unknown here.
    KeyIndex values = comparison.valueReader.apply(records);
    boolean isUnordered = values == null && hasPartitions;
    // Any two rows that the junction releases can then be duplicates.
    boolean isCompared = values != null || comparison.inputKeys.isEmpty();
    for (int row = 0; isCompared && !isUnordered && row < records.getRowCount(); row++) {
      long valueHash = values == null ? 0 : hashValues(values, row);
      Occurrence current =
          new Occurrence(
              IdleKeyCheck.hashKey(records, row), records.origin().partitionId(), nowNanos);
      Occurrence previous = occurrences.putLast(valueHash, current);
      if (previous != null && previous.keyHash != current.keyHash) {
        duplicatedIds.add(comparison.nodeId);
        // The rows of a split, a drain or a sweep have no partition.
        isUnordered = previous.partitionId != current.partitionId || current.partitionId == 0;
      }
    }
    if (isUnordered) {
      reportDuplicates(comparison.nodeId);
    }
    return isUnordered;
  }

  /** Returns the keys of the junctions whose idle keys {@link #reportHeldDuplicates} asks for. */
  Set<Long> getHolderKeys() {
    return holdersByNodeId.values().stream()
        .flatMap(List::stream)
        .map(FlowNode::nodeKey)
        .collect(Collectors.toSet());
  }

  /** {@code isTimed} tests whether a junction has emitted a row other than at a record. */
  void reportHeldDuplicates(Predicate<FlowNode> isTimed) {
    duplicatedIds.stream()
        .filter(
            nodeId -> holdersByNodeId.getOrDefault(nodeId, List.of()).stream().anyMatch(isTimed))
        .forEach(this::reportDuplicates);
  }

  private void reportDuplicates(String nodeId) {
    context.reportGap(
        "The step 'deduplicate' of %s can have duplicates in different partitions, or among rows that were released by time, and no log stores which one passed, so an output can differ or get a second id"
            .formatted(nodeId));
  }

  long getMemoryBytes() {
    return comparisons.stream()
        .mapToLong(comparison ->
            2L * IdleKeyCheck.BYTES_PER_KEY * comparison.occurrencesByValueHash.size())
        .sum();
  }
}
