package dev.penstock.graph;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.StateLineage;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A validated node with everything that was resolved for it. Encodable with {@code RecordCodec}.
 * See {@link FlowNode} for the components that it shares.
 *
 * @param definitionJson the definition as submitted
 * @param server the preferred primary, if the node is pinned
 * @param partitionCount the number of logs that the node owns; 1 if it has none
 * @param maxBacklogBytes the limit of each log that the node owns
 * @param keyFields the distinct keys of the nearest ingestors and keyed relays upstream, sorted by
 *     name; their own
 * @param depth the number of edges on the longest path from an ingestor
 * @param state set exactly for a stateful junction
 * @param sink set exactly for an emitter
 * @param ancestry null unless a change of the partition count has created the node
 * @param keyPartitioned whether the key of a relay divides the records among several logs
 */
public record GraphNode(
    String nodeId,
    long nodeKey,
    NodeKind kind,
    String definitionJson,
    String logicJson,
    List<Edge> inputs,
    @Nullable String server,
    int partitionCount,
    long maxBacklogBytes,
    boolean ownsLog,
    Schema inputSchema,
    Schema outputSchema,
    List<String> routeNames,
    List<Field> keyFields,
    int depth,
    @Nullable State state,
    @Nullable Sink sink,
    @Nullable Ancestry ancestry,
    boolean keyPartitioned) {
  /**
   * An input.
   *
   * @param nodeId the upstream node's full id
   * @param route the selected output of a junction, or null for all
   */
  public record Edge(String nodeId, @Nullable String route) {
    /** Returns the input as graph files write it, with the full id. */
    public String formatReference() {
      return route == null ? nodeId : nodeId + ":" + route;
    }
  }

  /**
   * The identity of a junction's state.
   *
   * @param layouts the layout of each part, by name
   * @param lineage null if the junction inherits nothing but {@code stateId}
   */
  public record State(long stateId, Map<String, String> layouts, @Nullable StateLineage lineage) {
    public State {
      lineage = StateLineage.NONE.equals(lineage) ? null : lineage;
    }

    StateLineage getLineage() {
      return lineage == null ? StateLineage.NONE : lineage;
    }
  }

  /**
   * Where an emitter delivers.
   *
   * @param sinkJson the {@code sink} property as submitted
   * @param suffixedIngestorKeys the ingestors, ascending, whose ids get this emitter's id as a
   *     suffix, because another emitter delivered their records to the destination first
   */
  public record Sink(String sinkJson, String destination, List<Long> suffixedIngestorKeys) {}

  /**
   * A change of a log owner's partition count gives it a new key and new logs. The node with the
   * former key is its parent.
   *
   * @param rootKey the key that the node had before the first such change
   * @param layoutNumber the number of such changes
   */
  public record Ancestry(long rootKey, long parentKey, int layoutNumber) {}

  /** Returns the identity that a change of the partition count keeps. */
  public long getRootKey() {
    return ancestry == null ? nodeKey : ancestry.rootKey();
  }

  /** Returns how often the partition count has changed. */
  public int getLayoutNumber() {
    return ancestry == null ? 0 : ancestry.layoutNumber();
  }

  /** Returns the key of the parent, or 0. */
  public long getParentKey() {
    return ancestry == null ? 0 : ancestry.parentKey();
  }

  /** Returns the name of an ingestor's key field. */
  public String getKeyField() {
    return keyFields.getFirst().name();
  }

  /** Returns a copy of this emitter with another {@code sink}. */
  GraphNode withSink(Sink newSink) {
    return new GraphNode(
        nodeId,
        nodeKey,
        kind,
        definitionJson,
        logicJson,
        inputs,
        server,
        partitionCount,
        maxBacklogBytes,
        ownsLog,
        inputSchema,
        outputSchema,
        routeNames,
        keyFields,
        depth,
        state,
        newSink,
        ancestry,
        keyPartitioned);
  }
}
