package dev.penstock.control.state;

import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.SourceLogic;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.EmitterRepair;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node that is in the graph, or that was removed and is still in use.
 *
 * @param definition its newest version
 * @param sinkJsonByDestination an emitter's newest sink settings for each retained destination
 * @param activeRevision the highest barrier of the node's own stream whose activation is committed
 * @param forcedBarriers an ingestor's active barriers that a partition may still lack
 * @param removedGeneration the highest generation of a task that a lower count has removed
 * @param importingKey the key of the junction's child while that copies its state; otherwise 0
 * @param succession set for a deleted ingestor and its former partitions; see {@link
 *     RetainedParents}
 */
public record NodeRecord(
    GraphNode definition,
    int instanceCount,
    Map<String, String> sinkJsonByDestination,
    boolean removed,
    long activeRevision,
    List<Barrier> forcedBarriers,
    EmitterRepair repair,
    long removedGeneration,
    long importingKey,
    @Nullable Succession succession) {
  /**
   * Which ingestor continues a deleted one.
   *
   * @param successorId the ingestor that has this id, now or later; empty if none can
   * @param revision the change that deleted it
   * @param retentionJson an object with the {@code retention} that it had then, if any
   */
  public record Succession(String successorId, long revision, String retentionJson) {}

  static NodeRecord create(GraphNode definition, int instanceCount) {
    return new NodeRecord(
        definition, instanceCount, Map.of(), false, 0, List.of(), EmitterRepair.NONE, 0, 0, null);
  }

  public long getKey() {
    return definition.nodeKey();
  }

  public boolean isIngestor() {
    return definition.kind() == NodeKind.INGESTOR;
  }

  /** Returns the log ids or task ids of the instances. */
  public List<Long> getInstanceIds() {
    return IntStream.range(0, instanceCount).mapToObj(index -> getKey() + index).toList();
  }

  /** Returns the id of the instance that instance {@code index} of a consumer follows. */
  public static long getAnchorId(long inputKey, int inputInstanceCount, long index) {
    return inputKey + index % inputInstanceCount;
  }

  /** Returns an ingestor's logic for a barrier; null if it is removed, or of another kind. */
  Barrier.@Nullable IngestorLogic createIngestorLogic() {
    return removed || !isIngestor()
        ? null
        : new Barrier.IngestorLogic(
            definition.outputSchema(),
            definition.getKeyField(),
            SourceLogic.describeSource(definition),
            SourceLogic.readOptions(definition));
  }

  NodeRecord withDefinition(GraphNode newDefinition) {
    Map<String, String> sinks = new TreeMap<>(sinkJsonByDestination);
    if (newDefinition.sink() != null) {
      sinks.put(newDefinition.sink().destination(), newDefinition.sink().sinkJson());
    }
    return new NodeRecord(
        newDefinition,
        instanceCount,
        sinks,
        removed,
        activeRevision,
        forcedBarriers,
        repair,
        removedGeneration,
        importingKey,
        succession);
  }

  NodeRecord withSinks(Map<String, String> sinks) {
    return new NodeRecord(
        definition,
        instanceCount,
        sinks,
        removed,
        activeRevision,
        forcedBarriers,
        repair,
        removedGeneration,
        importingKey,
        succession);
  }

  NodeRecord withRemoval() {
    return new NodeRecord(
        definition,
        instanceCount,
        sinkJsonByDestination,
        true,
        activeRevision,
        forcedBarriers,
        repair,
        removedGeneration,
        importingKey,
        succession);
  }

  /** A barrier that is not forced is in every partition, and so are all before it. */
  public NodeRecord withActiveBarrier(Barrier barrier, boolean isForced) {
    List<Barrier> barriers =
        isForced ? Stream.concat(forcedBarriers.stream(), Stream.of(barrier)).toList() : List.of();
    return new NodeRecord(
        definition,
        instanceCount,
        sinkJsonByDestination,
        removed,
        barrier.revision(),
        barriers,
        repair,
        removedGeneration,
        importingKey,
        succession);
  }

  NodeRecord withInstanceCount(int count, long newRemovedGeneration) {
    return new NodeRecord(
        definition,
        count,
        sinkJsonByDestination,
        removed,
        activeRevision,
        forcedBarriers,
        repair,
        newRemovedGeneration,
        importingKey,
        succession);
  }

  NodeRecord withImportingKey(long childKey) {
    return new NodeRecord(
        definition,
        instanceCount,
        sinkJsonByDestination,
        removed,
        activeRevision,
        forcedBarriers,
        repair,
        removedGeneration,
        childKey,
        succession);
  }

  NodeRecord withSuccession(Succession newSuccession) {
    return new NodeRecord(
        definition,
        instanceCount,
        sinkJsonByDestination,
        removed,
        activeRevision,
        forcedBarriers,
        repair,
        removedGeneration,
        importingKey,
        newSuccession);
  }

  NodeRecord withRepair(EmitterRepair newRepair) {
    return new NodeRecord(
        definition,
        instanceCount,
        sinkJsonByDestination,
        removed,
        activeRevision,
        forcedBarriers,
        newRepair,
        removedGeneration,
        importingKey,
        succession);
  }
}
