package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ExpiredHistory;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.Origin;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.StreamChange;
import dev.penstock.operator.expression.ExpressionVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The definitions that a replay's emitter, its stateful junctions and everything upstream have had,
 * and the repairs. It reads the changes backwards, and gives each node and state its current name.
 * Blocks; used once.
 */
final class PathHistory {
  private static final int PAGE_SIZE = 100;

  /**
   * The revisions {@code [revision, endRevision)}, in which no change has affected the path.
   *
   * @param ingestorIds those that have the barrier of {@code revision}
   */
  record Period(
      long revision,
      long timeNanos,
      long endRevision,
      long endNanos,
      Set<String> ingestorIds,
      PathDefinitions path) {
    boolean startsBefore(ReplayRequest range) {
      return revision < range.fromRevision() || timeNanos < range.fromNanos();
    }
  }

  /**
   * A repair under {@code revision}.
   *
   * @param upstreamIds for a replay, the nodes that it has evaluated
   */
  record Repair(long revision, String nodeId, Set<String> upstreamIds, RepairEvent event) {
    /**
     * Returns whether it is a replay whose steps count at {@code node} for {@code emitterId}. One
     * to another emitter has altered neither this sink nor, uninstalled, the state.
     */
    boolean isAppliedTo(FlowNode node, String emitterId) {
      return event.kind() == RepairEvent.Kind.REPLAY_APPLIED
          && (event.installsState() || nodeId.equals(emitterId))
          && upstreamIds.contains(node.nodeId());
    }

    /** An installed state has all records from the start of the range on. */
    long getEndRevision() {
      return event.installsState() ? Long.MAX_VALUE : event.beforeRevision();
    }

    /** Returns whether the replay has evaluated the records at {@code origin} under its steps. */
    boolean containsRecord(Origin origin) {
      return origin.revision() >= event.fromRevision()
          && origin.ingestTimeNanos() >= event.fromNanos()
          && origin.revision() < getEndRevision();
    }
  }

  /** The changes or repairs before {@code endRevision} and {@code endNanos} are unknown. */
  record UnknownHistory(long endRevision, long endNanos, String cause) {}

  private final Set<String> targetIds = new HashSet<>();
  private final String emitterId;
  private final JsonNode sink;
  private final ExpressionHistory expressions;

  /** The definitions of all nodes at the revision being read. */
  private final Map<String, String> definitions = new HashMap<>();

  /** The current id of each node that has another one at the revision being read. */
  private final Map<String, String> currentIds = new HashMap<>();

  /** The deleted emitters that had the sink of the replay's emitter. */
  private final Set<String> formerEmitterIds = new HashSet<>();

  /**
   * By the id of a renamed or replaced ingestor in a path, the current one that has its records.
   */
  private final Map<String, String> successorIds = new HashMap<>();

  private final StateRenames stateRenames = new StateRenames();
  private final List<Period> periods = new ArrayList<>();
  private final List<Repair> repairs = new ArrayList<>();
  private @Nullable UnknownHistory unknown;

  /**
   * Reads up to the first change that affects the path and satisfies {@code isOldEnough}.
   *
   * @param expiredStart null, or the start of the state, since which no expired change has affected
   *     it
   */
  PathHistory(
      ReplayContext context,
      ExpiredHistory.@Nullable StateStart expiredStart,
      Predicate<Period> isOldEnough) {
    long revision = context.request.revision();
    emitterId = context.request.nodeId();
    context.listStatefulNodes().stream().map(FlowNode::nodeId).forEach(targetIds::add);
    definitions.putAll(
        context
            .callWithRetries(
                () -> awaitResult(context.services.control().getGraph(context.request.revision())))
            .definitionJsonByNodeId());
    sink = parseDefinition(emitterId).path("sink");
    expressions = new ExpressionHistory(context);
    PathDefinitions path = readPath(revision);
    long laterNanos = Long.MAX_VALUE;
    for (ArrayDeque<ChangeView> page = new ArrayDeque<>(); revision > 0; revision--) {
      if (page.isEmpty()) {
        page.addAll(context.readHistory(revision, PAGE_SIZE));
      }
      ChangeView change = page.poll();
      if (change == null && expiredStart != null) {
        addPeriod(
            expiredStart.revision(),
            expiredStart.timeNanos(),
            Set.copyOf(expiredStart.ingestorIds()),
            path);
        return;
      } else if (change == null) {
        recordUnknown(revision, laterNanos, "the history no longer holds revision " + revision);
        addPeriod(0, 0, Set.of(), path);
        return;
      }
      readRepairs(change, laterNanos);
      laterNanos = Math.max(change.committedNanos(), change.activeNanos());
      PlanSummary plan = Objects.requireNonNull(change.plan());
      PathDefinitions laterPath = path;
      Set<String> ingestorIds =
          plan.gates().stream()
              .flatMap(gate -> gate.ingestors().stream())
              .map(this::getCurrentId)
              .collect(Collectors.toSet());
      boolean isAffected = affectsPath(plan, path);
      undoChange(revision, plan);
      expressions.addChange(change);
      if (isAffected || !path.nodes().containsKey(emitterId) || affectsPath(plan, path)) {
        path = readPath(revision - 1);
      }
      if (isAffected || !path.equals(laterPath)) {
        addPeriod(revision, laterNanos, ingestorIds, laterPath);
        if (isOldEnough.test(periods.getFirst())) {
          return;
        }
      }
    }
  }

  /** Returns them oldest first. The last has the replay's revision. */
  List<Period> getPeriods() {
    return periods;
  }

  /** Returns the period that has {@code revision}, or null if that precedes the first. */
  @Nullable Period findPeriod(long revision) {
    return periods.reversed().stream()
        .filter(period -> period.revision <= revision)
        .findFirst()
        .orElse(null);
  }

  /** Returns the id in {@code period} of the ingestor whose records {@code ingestorId} has now. */
  String findFormerIngestorId(Period period, String ingestorId) {
    return period.path().listIngestorIds().stream()
        .filter(formerId -> getSuccessorId(formerId).equals(ingestorId))
        .findFirst()
        .orElse(ingestorId);
  }

  private String getSuccessorId(String ingestorId) {
    return successorIds.getOrDefault(ingestorId, ingestorId);
  }

  /** Returns whether the emitter's sink can have got outputs that were meant for a former one. */
  boolean wasRedirected(long revision, long endRevision) {
    return repairs.stream()
        .filter(repair -> repair.nodeId.equals(emitterId))
        .map(Repair::event)
        .anyMatch(event ->
            event.kind() == RepairEvent.Kind.OUTPUTS_REDIRECTED
                && event.fromRevision() < endRevision
                && revision < event.beforeRevision());
  }

  /** Returns whether an ingestor has had another schema, whose records may not fit the current. */
  boolean hasFormerSchema() {
    Map<String, JsonNode> current = periods.getLast().path.nodes();
    return periods.stream()
        .flatMap(period -> period.path.nodes().entrySet().stream())
        .anyMatch(node ->
            !node.getValue()
                .path("schema")
                .equals(current.getOrDefault(node.getKey(), node.getValue()).path("schema")));
  }

  /** Returns them newest first. */
  List<Repair> getRepairs() {
    return repairs;
  }

  @Nullable UnknownHistory getUnknownHistory() {
    return unknown;
  }

  private void addPeriod(
      long revision, long timeNanos, Set<String> ingestorIds, PathDefinitions path) {
    long endRevision = periods.isEmpty() ? Long.MAX_VALUE : periods.getFirst().revision;
    long endNanos = periods.isEmpty() ? Long.MAX_VALUE : periods.getFirst().timeNanos;
    periods.addFirst(new Period(revision, timeNanos, endRevision, endNanos, ingestorIds, path));
  }

  private void recordUnknown(long revision, long endNanos, String cause) {
    if (unknown == null) {
      unknown = new UnknownHistory(revision + 1, endNanos, cause);
    }
  }

  private void readRepairs(ChangeView change, long endNanos) {
    List<RepairEvent> events = change.repairs();
    if (events == null) {
      recordUnknown(
          change.revision(),
          endNanos,
          "the history does not record the repairs under revision %d, as for any from before release 0.5.0"
              .formatted(change.revision()));
      return;
    }
    for (RepairEvent event : events.reversed()) {
      if (event.kind() == RepairEvent.Kind.SPLIT) {
        continue;
      }
      Set<String> upstreamIds =
          readUpstream(List.of(event.nodeId()), (_, _) -> {}).nodes().keySet();
      repairs.add(new Repair(change.revision(), getCurrentId(event.nodeId()), upstreamIds, event));
    }
  }

  private boolean affectsPath(PlanSummary plan, PathDefinitions path) {
    return Stream.of(
            plan.gates().stream().map(PlanSummary.Gate::node),
            plan.streams().stream().map(StreamChange::node),
            plan.diff().stream().map(PlanSummary.NodeDiff::node))
        .flatMap(nodeIds -> nodeIds)
        .map(this::getCurrentId)
        .anyMatch(nodeId -> path.nodes().containsKey(nodeId) || targetIds.contains(nodeId));
  }

  /** An ingestor has its records only under one name, and since it was last added or replaced. */
  private void undoChange(long revision, PlanSummary plan) {
    Map<String, String> formerIds = new HashMap<>();
    Map<String, String> successorsByFormerId = new HashMap<>();
    for (PlanSummary.NodeDiff diff : plan.diff()) {
      if (diff.afterJson() != null
          && diff.action() != PlanSummary.Action.EDIT
          && PathDefinitions.isIngestor(parseDefinition(diff.node()))) {
        successorsByFormerId.put(
            plan.renames().getOrDefault(diff.node(), diff.node()),
            getSuccessorId(getCurrentId(diff.node())));
      }
      if (diff.action() == PlanSummary.Action.REMOVE || diff.afterJson() == null) {
        if (GraphJson.MAPPER.readTree(diff.beforeJson()).path("sink").equals(sink)) {
          formerEmitterIds.add(diff.node());
        }
      } else if (plan.renames().containsKey(diff.node())
          || (diff.action() != PlanSummary.Action.EDIT
              && PathDefinitions.isIngestor(parseDefinition(diff.node())))) {
        formerIds.put(diff.node(), diff.node() + "-before-" + revision);
      }
    }
    plan.renames()
        .forEach((newId, oldId) -> {
          if (!PathDefinitions.isIngestor(parseDefinition(newId))) {
            formerIds.put(oldId, getCurrentId(newId));
          }
        });
    currentIds.putAll(formerIds);
    successorsByFormerId.forEach(
        (nodeId, successorId) -> successorIds.put(getCurrentId(nodeId), successorId));
    var _ = stateRenames.undoChange(revision, plan);
    plan.diff().forEach(diff -> definitions.compute(diff.node(), (_, _) -> diff.beforeJson()));
  }

  private PathDefinitions readPath(long revision) {
    List<String> rootIds = new ArrayList<>(listFormerIds(Set.of(emitterId)));
    if (rootIds.isEmpty()) {
      rootIds.addAll(formerEmitterIds);
    }
    rootIds.addAll(listFormerIds(targetIds));
    return readUpstream(
        rootIds,
        (nodeId, definition) -> {
          if (PathDefinitions.isJunction(definition)) {
            int version = expressions.findVersion(nodeId, revision);
            if (version != ExpressionVersion.CURRENT) {
              definition.put(PathDefinitions.EXPRESSION_VERSION, version);
            }
          }
        });
  }

  /** Returns the ids that those of {@code nodeIds} which exist have at the revision being read. */
  private List<String> listFormerIds(Set<String> nodeIds) {
    return Stream.concat(nodeIds.stream(), currentIds.keySet().stream())
        .filter(nodeId -> definitions.containsKey(nodeId) && nodeIds.contains(getCurrentId(nodeId)))
        .toList();
  }

  /** {@code editor} gets each definition, with the id that its node has at the revision. */
  private PathDefinitions readUpstream(
      Collection<String> rootIds, BiConsumer<String, ObjectNode> editor) {
    Map<String, JsonNode> nodes = new TreeMap<>();
    for (ArrayDeque<String> pendingIds = new ArrayDeque<>(rootIds); !pendingIds.isEmpty(); ) {
      String nodeId = pendingIds.remove();
      if (!definitions.containsKey(nodeId) || nodes.containsKey(getCurrentId(nodeId))) {
        continue;
      }
      ObjectNode definition = FormerGraphs.retainLogic(parseDefinition(nodeId));
      editor.accept(nodeId, definition);
      List<GraphNode.Edge> inputs = PathDefinitions.listInputs(nodeId, definition);
      if (!inputs.isEmpty()) {
        ArrayNode references = definition.putArray("inputs");
        for (GraphNode.Edge input : inputs) {
          pendingIds.add(input.nodeId());
          references.add(
              new GraphNode.Edge(getCurrentId(input.nodeId()), input.route()).formatReference());
        }
      }
      nodes.put(getCurrentId(nodeId), definition);
    }
    return new PathDefinitions(nodes);
  }

  private ObjectNode parseDefinition(String nodeId) {
    return stateRenames.parseDefinition(nodeId, Objects.requireNonNull(definitions.get(nodeId)));
  }

  private String getCurrentId(String nodeId) {
    return currentIds.getOrDefault(nodeId, nodeId);
  }
}
