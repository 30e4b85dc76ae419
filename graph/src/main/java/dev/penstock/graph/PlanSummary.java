package dev.penstock.graph;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.penstock.operator.expression.ExpressionVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a change does, as operators see it. Everything is sorted by name.
 *
 * @param planHash covers the diff, the gates and the effects on state only, so neither the identity
 *     seed nor an unrelated change affects it
 * @param pipelines the pipelines of the gates' nodes
 * @param renames the old id of each renamed node by its new id. The diff removes one and adds the
 *     other, or replaces an id that passes to another node.
 * @param streams the junctions whose own stream gets a barrier, upstream first
 * @param instances the nodes whose number of instances the change alters, or decides anew
 * @param waits the flows that get no barrier, but can wait in one stream with those of {@code
 *     gates}. The leader adds them, because they depend on backlogs, so the hash omits them
 * @param pausedInputs added by the leader too
 */
public record PlanSummary(
    String planHash,
    List<NodeDiff> diff,
    List<Gate> gates,
    List<String> pipelines,
    List<Discard> discards,
    List<Windows> windows,
    Map<String, String> renames,
    List<StreamChange> streams,
    List<KeyMove> keyMoves,
    List<Instances> instances,
    List<Gate> waits,
    List<PausedInput> pausedInputs) {
  /** Creates the summary of a change that affects no state. */
  public PlanSummary(
      String planHash, List<NodeDiff> diff, List<Gate> gates, List<String> pipelines) {
    this(
        planHash, diff, gates, pipelines, List.of(), List.of(), Map.of(), List.of(), List.of(),
        List.of(), List.of(), List.of());
  }

  public PlanSummary withStreams(List<StreamChange> newStreams) {
    return new PlanSummary(
        planHash,
        diff,
        gates,
        pipelines,
        discards,
        windows,
        renames,
        newStreams,
        keyMoves,
        instances,
        waits,
        pausedInputs);
  }

  public PlanSummary withWaits(List<Gate> newWaits, List<PausedInput> newPausedInputs) {
    return new PlanSummary(
        planHash,
        diff,
        gates,
        pipelines,
        discards,
        windows,
        renames,
        streams,
        keyMoves,
        instances,
        newWaits,
        newPausedInputs);
  }

  /**
   * Returns the announced scope: {@code gates} and {@code waits}, with one element for each node.
   */
  public List<Gate> listScope() {
    if (waits.isEmpty()) {
      return gates;
    }
    Map<String, Set<String>> idsByNode = new TreeMap<>();
    Stream.concat(gates.stream(), waits.stream())
        .forEach(gate ->
            idsByNode.computeIfAbsent(gate.node, _ -> new TreeSet<>()).addAll(gate.ingestors));
    return idsByNode.entrySet().stream()
        .map(entry -> new Gate(entry.getKey(), List.copyOf(entry.getValue())))
        .toList();
  }

  /** Returns the id after the change of each node that it renames, by its id before. */
  public Map<String, String> invertRenames() {
    Map<String, String> newIds = new HashMap<>();
    renames.forEach((newId, oldId) -> newIds.put(oldId, newId));
    return newIds;
  }

  /** What happens to a node. */
  public enum Action {
    ADD,
    EDIT,
    /** The name gets a new identity, and the old node drains as if it were removed. */
    REPLACE,
    REMOVE
  }

  /**
   * A node whose definition, identity or state changes.
   *
   * @param beforeJson the definition as submitted earlier; null for {@code ADD}
   * @param afterJson null for {@code REMOVE}
   * @param resetState whether any of the node's state is discarded
   * @param beforeExpressionVersion the {@link GraphNode#expressionVersion} of {@code beforeJson}
   */
  public record NodeDiff(
      String node,
      Action action,
      @Nullable String beforeJson,
      @Nullable String afterJson,
      boolean resetState,
      int beforeExpressionVersion) {
    public NodeDiff(
        String node,
        Action action,
        @Nullable String beforeJson,
        @Nullable String afterJson,
        boolean resetState) {
      this(node, action, beforeJson, afterJson, resetState, ExpressionVersion.INITIAL);
    }
  }

  /** A node in scope, and the ingestors whose flows through it differ. */
  public record Gate(String node, List<String> ingestors) {
    /** The history holds one list for each node and change, and most of them are equal. */
    private static final Interner<List<String>> INGESTOR_LISTS = Interners.newWeakInterner();

    public Gate {
      ingestors = INGESTOR_LISTS.intern(List.copyOf(ingestors));
    }
  }

  /**
   * State that the change ends.
   *
   * @param stateNames such as {@code state.total}, {@code deduplicate} and {@code window.time}
   */
  public record Discard(String node, List<String> stateNames, Reason reason) {
    /** Why the state ends. */
    public enum Reason {
      NODE_REMOVED,
      NODE_REPLACED,
      /** The junction keeps its other state. */
      STEP_REMOVED,
      RESET
    }
  }

  /**
   * A node's number of instances.
   *
   * @param previousCount 0 for a new node
   * @param reason why a stateful junction or a replicated relay has only one
   */
  public record Instances(String node, int previousCount, int count, @Nullable String reason) {}

  /**
   * The other ingestors of a stateful junction or keyed relay in scope can wait for the backlog of
   * a paused junction upstream.
   */
  public record PausedInput(String node, String pausedNode) {}

  /** Keys can move from one junction to another, and leave their state behind. */
  public record KeyMove(String fromNode, String toNode) {}

  /** What happens to open windows, or to the records in a sort. */
  public enum WindowEffect {
    /** They end at the change, and are marked partial. */
    SPLIT,
    /** They stay open, and will reach other destinations than they would have. */
    REROUTE,
    /** They stay open, and will be emitted under the new revision. */
    KEEP,
    /** A sort releases its records at the change. */
    DRAIN,
    /** A sort keeps its records, and will release each under its own revision. */
    HOLD;

    public boolean concernsSort() {
      return this == DRAIN || this == HOLD;
    }
  }

  /**
   * The open windows or the held records of one junction.
   *
   * @param emitters the nodes whose sink or state the windows lose or gain
   */
  public record Windows(
      String node,
      long nodeKey,
      WindowEffect effect,
      List<Long> ingestorKeys,
      List<String> emitters) {}
}
