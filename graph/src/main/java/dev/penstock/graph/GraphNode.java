package dev.penstock.graph;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.StateLineage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A validated node with everything that was resolved for it. Encodable with {@code RecordCodec}.
 * See {@link FlowNode} for the components that it shares.
 *
 * @param definitionJson the definition as submitted
 * @param server the preferred primary, if the node is pinned
 * @param partitionCount the number of logs that the node owns, or 1 if it owns none. Another count
 *     needs another {@code nodeKey}
 * @param maxBacklogBytes as stored; see {@link #getBacklogLimitBytes}
 * @param keyFields the distinct keys of the ingestors upstream, sorted by name; an ingestor's own
 * @param depth the number of edges on the longest path from an ingestor
 * @param state set exactly for a stateful junction
 * @param sink set exactly for an emitter
 * @param expressionVersion the {@code ExpressionVersion} of a junction, or of a line protocol
 *     emitter, which traces the key through expressions above 0; 0 for other nodes
 * @param idSuffixes null if release 0.3.0 or an earlier one stored the node, until a change gives
 *     it other suffixes than its names imply
 * @param formerKeys the keys that the node had with other partition counts, newest first. A long
 *     list omits some before the last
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
    int expressionVersion,
    @Nullable IdSuffixes idSuffixes,
    List<Long> formerKeys) {
  private static final int MAX_FORMER_KEY_COUNT = 128;

  private static final long FORMER_MAX_BACKLOG_BYTES = 8L << 30;

  /**
   * An input.
   *
   * @param nodeId the upstream node's full id
   * @param route the selected output of a junction, or null for all
   */
  public record Edge(String nodeId, @Nullable String route) {
    /** Parses an element of the {@code inputs} of {@code consumerId}, without validating it. */
    public static Edge parseReference(String reference, String consumerId) {
      String[] parts = reference.split(":", 2);
      return new Edge(
          parts[0].contains(".") ? parts[0] : NodeIds.getPipeline(consumerId) + "." + parts[0],
          parts.length == 2 ? parts[1] : null);
    }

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
   * @param priorLogicHashes for each part that an edit added, the hash of the logic before that
   *     edit
   * @param formerDestinationHashes for a window, the destinations that have stopped receiving the
   *     records of one of its ingestors since its last split
   * @param splitCount how often changes downstream have split the junction's windows
   * @param outlivesWindow whether another window has stopped reading one of its ingestors
   */
  public record State(
      long stateId,
      Map<String, String> layouts,
      @Nullable StateLineage lineage,
      Map<String, Long> priorLogicHashes,
      List<Long> formerDestinationHashes,
      long splitCount,
      boolean outlivesWindow) {
    public State {
      lineage = StateLineage.NONE.equals(lineage) ? null : lineage;
    }

    State withSplits(long count, List<Long> hashes, boolean endsOtherWindow) {
      return new State(
          stateId,
          layouts,
          lineage,
          priorLogicHashes,
          hashes,
          count,
          outlivesWindow || endsOtherWindow);
    }

    StateLineage getLineage() {
      return lineage == null ? StateLineage.NONE : lineage;
    }
  }

  /**
   * Where an emitter delivers.
   *
   * @param sinkJson the {@code sink} property as submitted
   * @param suffixedIngestorKeys for a node without {@code idSuffixes}, the ingestors whose ids get
   *     the emitter's id as a suffix
   */
  public record Sink(String sinkJson, String destination, List<Long> suffixedIngestorKeys) {}

  /** Returns the limit of each log that the node owns. Earlier releases stored their default. */
  public long getBacklogLimitBytes() {
    return maxBacklogBytes == FORMER_MAX_BACKLOG_BYTES
            && !GraphJson.MAPPER.readTree(definitionJson).has("maxBacklog")
        ? DefinitionParser.DEFAULT_MAX_BACKLOG_BYTES
        : maxBacklogBytes;
  }

  public NodeLogic getLogic() {
    return NodeLogic.of(logicJson);
  }

  /** Returns whether the node has a {@code window} or a {@code sort}, or is a keyed relay. */
  public boolean startsStream() {
    return state != null ? getLogic().holdingStep() != null : isKeyedRelay();
  }

  public boolean isKeyedRelay() {
    return kind == NodeKind.RELAY && ownsLog && getLogic().relayKey() != null;
  }

  /** Returns the name of an ingestor's key field. */
  public String getKeyField() {
    return keyFields.getFirst().name();
  }

  /** Returns a copy of this emitter with another {@code sink}. */
  GraphNode withSink(Sink newSink) {
    return createCopy(nodeId, state, newSink, idSuffixes);
  }

  /** Returns a copy of this junction with another {@code state}. */
  GraphNode withState(State newState) {
    return createCopy(nodeId, newState, sink, idSuffixes);
  }

  GraphNode withIdSuffixes(@Nullable IdSuffixes newSuffixes) {
    return createCopy(nodeId, state, sink, newSuffixes);
  }

  /** Returns an emitter's {@code idSuffix}, or null. */
  public @Nullable String findDeclaredSuffix() {
    return idSuffixes == null ? null : idSuffixes.declared();
  }

  /** Returns a removed node under another id. */
  public GraphNode withNodeId(String newId) {
    return createCopy(newId, state, sink, idSuffixes);
  }

  private GraphNode createCopy(
      String newId,
      @Nullable State newState,
      @Nullable Sink newSink,
      @Nullable IdSuffixes newSuffixes) {
    return new GraphNode(
        newId,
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
        newState,
        newSink,
        expressionVersion,
        newSuffixes,
        formerKeys);
  }

  /** Returns the first key that the node has had, which no change of its partition count alters. */
  public long getIdentityKey() {
    return formerKeys.isEmpty() ? nodeKey : formerKeys.getLast();
  }

  /** Returns the key that the node had with its previous partition count, or 0. */
  public long getParentKey() {
    return formerKeys.isEmpty() ? 0 : formerKeys.getFirst();
  }

  /** Returns a copy with other partitions. If {@code newKey} differs, this node is its parent. */
  GraphNode withPartitions(long newKey, int newCount, String newLogicJson) {
    List<Long> keys = new ArrayList<>(formerKeys);
    if (newKey != nodeKey) {
      keys.addFirst(nodeKey);
    }
    if (keys.size() > MAX_FORMER_KEY_COUNT) {
      keys.remove(keys.size() - 2);
    }
    return new GraphNode(
        nodeId,
        newKey,
        kind,
        definitionJson,
        newLogicJson,
        inputs,
        server,
        newCount,
        maxBacklogBytes,
        ownsLog,
        inputSchema,
        outputSchema,
        routeNames,
        keyFields,
        depth,
        state,
        sink,
        expressionVersion,
        idSuffixes,
        List.copyOf(keys));
  }
}
