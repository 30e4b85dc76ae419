package dev.penstock.graph;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.penstock.operator.state.SourceChange;
import dev.penstock.operator.state.SourceNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds what one change does to the sources of a {@code window} or {@code sort}. */
public final class SourceChanges {
  /** Bounds a barrier that replaces many ingestors by many unrelated ones. */
  private static final int MAX_REPLACEMENT_COUNT = 16;

  private final Graph oldGraph;
  private final Graph graph;
  private final Renames renames;

  SourceChanges(Graph oldGraph, Graph graph, Renames renames) {
    this.oldGraph = oldGraph;
    this.graph = graph;
    this.renames = renames;
  }

  /** Returns the changes for the barrier of the stream {@code nodeKey}. */
  List<SourceChange> listChanges(long nodeKey) {
    GraphNode node = graph.findNodeByKey(nodeKey);
    if (node == null || !tracksSources(node)) {
      return List.of();
    }
    GraphNode old = oldGraph.findNodeByKey(nodeKey);
    old = old != null ? old : oldGraph.findNodeByKey(node.getParentKey());
    if (old == null) {
      return List.of();
    }
    SetMultimap<SourceNode, Long> before = collectIngestorKeys(oldGraph, old);
    SetMultimap<SourceNode, Long> after = collectIngestorKeys(graph, node);
    List<SourceChange> changes = new ArrayList<>();
    for (SourceNode source : after.keySet()) {
      // An earlier window of the junction can have stored a disconnection.
      if (!before.containsKey(source) || !tracksSources(old)) {
        changes.add(new SourceChange(source, true, List.of()));
      }
    }
    if (after.keySet().containsAll(before.keySet())) {
      return changes;
    }
    Successors successors = new Successors(before, after);
    for (SourceNode source : before.keySet()) {
      if (!after.containsKey(source)) {
        changes.add(new SourceChange(source, false, successors.listSuccessors(source)));
      }
    }
    return changes;
  }

  /**
   * Returns a change for each former key of the ingestors that reach a window or sort through a
   * keyed relay. The barriers of release 0.4.0 have none.
   */
  public static List<SourceChange> listRekeyedRepartitionings(Graph graph, String nodeId) {
    GraphNode node = graph.findNode(nodeId);
    if (node == null || !tracksSources(node)) {
      return List.of();
    }
    List<SourceChange> changes = new ArrayList<>();
    for (SourceNode source : collectIngestorKeys(graph, node).keySet()) {
      for (long formerKey :
          source.isRekeyed()
              ? graph.getNodeByKey(source.nodeKey()).formerKeys()
              : List.<Long>of()) {
        // The former count is unknown. With a coprime one, each partition overlaps all new ones.
        SourceNode former = new SourceNode(formerKey, source.partitionCount() + 1, true);
        changes.add(new SourceChange(former, false, List.of(source)));
      }
    }
    return changes;
  }

  private static boolean tracksSources(GraphNode node) {
    return node.getLogic().holdingStep() != null && !node.getLogic().hasSilence();
  }

  /** Returns the ingestors behind each source of {@code junction}. */
  private static SetMultimap<SourceNode, Long> collectIngestorKeys(
      Graph version, GraphNode junction) {
    SetMultimap<SourceNode, Long> keys = LinkedHashMultimap.create();
    for (long streamKey : version.getExecutedFlows(junction.nodeKey()).inputs().keySet()) {
      GraphNode stream = version.getNodeByKey(streamKey);
      for (long ingestorKey : version.getFlows(stream.nodeId()).keySet()) {
        keys.put(createSource(version, stream, version.getNodeByKey(ingestorKey)), ingestorKey);
      }
    }
    return keys;
  }

  private static SourceNode createSource(Graph version, GraphNode stream, GraphNode ingestor) {
    if (!stream.isKeyedRelay()) {
      return new SourceNode(stream.nodeKey(), 1, false);
    }
    String key = ingestor.keyFields().getFirst().name();
    Flow flow = Objects.requireNonNull(version.findFlow(stream.nodeKey(), ingestor.nodeKey()));
    boolean keepsKey =
        key.equals(stream.getLogic().relayKey())
            && flow.getLinks().stream()
                .allMatch(link -> link.source().getKeyFields().names().contains(key));
    return new SourceNode(ingestor.nodeKey(), keepsKey ? 1 : ingestor.partitionCount(), true);
  }

  /** Returns the key that a node has after any rename, replacement or repartitioning, or 0. */
  private long findContinuationKey(long oldKey) {
    GraphNode node = graph.findNodeByKey(oldKey);
    if (node == null) {
      node = graph.findNode(renames.getNewId(oldGraph.getNodeByKey(oldKey).nodeId()));
    }
    return node == null ? 0 : node.nodeKey();
  }

  /** Finds the successors among the sources of one junction. */
  private final class Successors {
    private final SetMultimap<SourceNode, Long> before;
    private final SetMultimap<SourceNode, Long> after;
    private final Set<Long> ingestorKeys;

    /** By ingestor key, the sources that did not have that ingestor before. */
    private final SetMultimap<Long, SourceNode> gainingSources = LinkedHashMultimap.create();

    /** The sources that gain an ingestor which did not reach the junction before. */
    private final List<SourceNode> replacements;

    Successors(SetMultimap<SourceNode, Long> before, SetMultimap<SourceNode, Long> after) {
      this.before = before;
      this.after = after;
      ingestorKeys = new HashSet<>(after.values());
      after.forEach((source, ingestorKey) -> gainingSources.put(ingestorKey, source));
      Set<Long> continuedKeys = new HashSet<>();
      before.forEach((source, oldKey) -> {
        long ingestorKey = findContinuationKey(oldKey);
        continuedKeys.add(ingestorKey);
        gainingSources.remove(ingestorKey, findContinuation(source));
      });
      replacements =
          gainingSources.entries().stream()
              .filter(entry -> !continuedKeys.contains(entry.getKey()))
              .map(entry -> entry.getValue())
              .distinct()
              .limit(MAX_REPLACEMENT_COUNT)
              .toList();
    }

    /**
     * Returns the continuation of {@code source}, or else the sources that gain its ingestors. An
     * ingestor that the change disconnects may be replaced by any that it connects.
     */
    List<SourceNode> listSuccessors(SourceNode source) {
      SourceNode continuation = findContinuation(source);
      if (continuation != null) {
        return List.of(continuation);
      }
      Set<SourceNode> successors = new LinkedHashSet<>();
      for (long oldKey : before.get(source)) {
        long ingestorKey = findContinuationKey(oldKey);
        successors.addAll(
            ingestorKeys.contains(ingestorKey) ? gainingSources.get(ingestorKey) : replacements);
      }
      return List.copyOf(successors);
    }

    private @Nullable SourceNode findContinuation(SourceNode source) {
      long nodeKey = findContinuationKey(source.nodeKey());
      return after.keySet().stream()
          .filter(next -> next.nodeKey() == nodeKey && next.isRekeyed() == source.isRekeyed())
          .findFirst()
          .orElse(null);
    }
  }
}
