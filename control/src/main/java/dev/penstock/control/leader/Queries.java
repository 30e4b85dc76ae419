package dev.penstock.control.leader;

import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.GraphView;
import dev.penstock.control.api.HistoryFilter;
import dev.penstock.control.api.IngestorLocation;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.protocol.TokenSet;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.SourceLogic;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The read-only calls. */
final class Queries {
  /** A server on a lossy link is often down for less than this. */
  private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_HISTORY_PAGE_SIZE = 1000;

  private final ControlState state;
  private final ServerHealth health;
  private final LogStatuses statuses;
  private final ProgressTracker progress;
  private final SliceRenderer renderer;

  Queries(
      ControlState state,
      ServerHealth health,
      LogStatuses statuses,
      ProgressTracker progress,
      SliceRenderer renderer) {
    this.renderer = renderer;
    this.state = state;
    this.health = health;
    this.statuses = statuses;
    this.progress = progress;
  }

  /**
   * While the barriers of a new partition count or of a replacement are withheld, the former
   * partitions take the records.
   */
  Result locateOpenIngestor(String nodeId) {
    GraphNode node = state.getGraph().findNode(nodeId);
    long revision = node == null ? 0 : state.getPendingRevision(node.nodeKey());
    if (node != null && renderer.withholdsBarriers(revision)) {
      NodeRecord parent = state.findNode(node.getParentKey());
      if (parent != null
          && parent.isIngestor()
          && state.getPendingRevision(parent.getKey()) == revision) {
        return locatePartitions(
            state, parent.definition(), this::isSlow, state.getHistory().getRevision());
      }
      NodeRecord replaced = findReplacedIngestor(node, revision);
      if (replaced != null) {
        // Only the revision shows a server that the successor's route is the later one.
        return locatePartitions(state, replaced.definition(), this::isSlow, revision - 1);
      }
    }
    return locateIngestor(state, nodeId, this::isSlow);
  }

  /** Returns the ingestor that had the id of {@code successor} until the pending revision. */
  private @Nullable NodeRecord findReplacedIngestor(GraphNode successor, long revision) {
    // A change also has a barrier for an ingestor that was deleted earlier, and is closed.
    boolean wasOpen =
        state.getHistory().findRenames(revision).isEmpty()
            && state
                .getHistory()
                .streamCommittedBefore(revision + 1)
                .limit(1)
                .flatMap(change -> Objects.requireNonNull(change.view().plan()).diff().stream())
                .filter(diff -> diff.node().equals(successor.nodeId()))
                .flatMap(diff -> Stream.ofNullable(diff.beforeJson()))
                .map(json -> JsonMapper.shared().readTree(json).path("kind").asString(""))
                .anyMatch("ingestor"::equals);
    Long key =
        wasOpen
            ? renderer
                .findReplacedKeys(Objects.requireNonNull(state.findPendingChange(revision)))
                .get(successor.nodeKey())
            : null;
    return key == null ? null : state.getNode(key);
  }

  private boolean isSlow(String server) {
    return health.findSlowness(server) != null;
  }

  /** Needs only the replicated state, so a follower can answer too. */
  static Result locateIngestor(ControlState state, String nodeId, Predicate<String> isSlow) {
    GraphNode node = state.getGraph().findNode(nodeId);
    if (node == null || node.kind() != NodeKind.INGESTOR) {
      return createNotFound("Unknown ingestor: id=" + nodeId);
    }
    return locatePartitions(state, node, isSlow, state.getHistory().getRevision());
  }

  private static Result locatePartitions(
      ControlState state, GraphNode node, Predicate<String> isSlow, long revision) {
    List<ServerInfo> primaries =
        state.getInstances(node.nodeKey()).stream()
            .map(partition -> state.getServer(partition.primary()).info())
            .toList();
    List<ServerInfo> replicas =
        state.getInstances(node.nodeKey()).stream()
            .flatMap(partition -> partition.members().replicas().stream())
            .distinct()
            .filter(isSlow.negate())
            .map(state::getServer)
            .filter(ServerRecord::up)
            .map(ServerRecord::info)
            .toList();
    return new Result.Ingestor(
        new IngestorLocation(
            node.nodeId(),
            node.nodeKey(),
            node.outputSchema(),
            node.getKeyField(),
            primaries,
            replicas,
            SourceLogic.readOptions(node),
            node.formerKeys(),
            state.getRestoreGaps(),
            state.getLineages().listPeriods(node.nodeId()),
            revision));
  }

  static Result createNotFound(String detail) {
    return new Result.Failure(ControlException.Code.NOT_FOUND, detail);
  }

  static Result createExpiredChange(ControlState state, String changeId) {
    return new Result.Failure(
        ControlException.Code.EXPIRED,
        "The change was committed, and has left the history: id=%s, oldestRevision=%d"
            .formatted(changeId, state.getHistory().getOldestRevision()));
  }

  Result getHistory(long beforeRevision, int limit) {
    return createViews(
        state
            .getHistory()
            .streamCommittedBefore(beforeRevision)
            .limit(Math.clamp(limit, 0, MAX_HISTORY_PAGE_SIZE))
            .toList());
  }

  /** Returns a search that may run on another thread. */
  Supplier<List<ChangeRecord>> createHistorySearch(
      long beforeRevision, int limit, HistoryFilter filter) {
    List<ChangeRecord> changes = state.getHistory().copyCommittedAfter(0);
    return () ->
        changes.reversed().stream()
            .filter(change ->
                change.view().revision() < beforeRevision && filter.matchesChange(change.view()))
            .limit(Math.clamp(limit, 0, MAX_HISTORY_PAGE_SIZE))
            .toList();
  }

  Result createViews(List<ChangeRecord> changes) {
    return new Result.Changes(changes.stream().map(progress::createView).toList());
  }

  /** Returns a reader that may run on another thread. It undoes the diffs after an old revision. */
  Supplier<Result> createGraphReader(@Nullable Long requestedRevision) {
    long currentRevision = state.getHistory().getRevision();
    long oldestRevision = state.getHistory().getOldestRevision();
    long revision = Objects.requireNonNullElse(requestedRevision, currentRevision);
    if (revision < 0 || revision > currentRevision) {
      return () ->
          createNotFound("Unknown revision=" + revision + "; currentRevision=" + currentRevision);
    }
    if (revision < oldestRevision) {
      return () ->
          new Result.Failure(
              ControlException.Code.EXPIRED,
              "The history no longer has revision="
                  + revision
                  + "; oldestRevision="
                  + oldestRevision);
    }
    Graph graph = state.getGraph();
    List<ChangeRecord> laterChanges = state.getHistory().copyCommittedAfter(revision);
    return () -> {
      Map<String, String> definitions = new TreeMap<>();
      graph.getNodes().forEach(node -> definitions.put(node.nodeId(), node.definitionJson()));
      for (ChangeRecord change : laterChanges.reversed()) {
        for (PlanSummary.NodeDiff diff : Objects.requireNonNull(change.view().plan()).diff()) {
          definitions.compute(diff.node(), (_, _) -> diff.beforeJson());
        }
      }
      return new Result.Definitions(
          new GraphView(
              revision,
              definitions,
              currentRevision,
              traceRenames(definitions.keySet(), laterChanges)));
    };
  }

  /**
   * Returns the last id of each of {@code nodeIds} that {@code changes} rename and do not remove.
   */
  private static Map<String, String> traceRenames(Set<String> nodeIds, List<ChangeRecord> changes) {
    Map<String, String> firstIds = new HashMap<>();
    nodeIds.forEach(id -> firstIds.put(id, id));
    for (ChangeRecord change : changes) {
      PlanSummary plan = Objects.requireNonNull(change.view().plan());
      Map<String, String> renamedFirstIds = new HashMap<>();
      plan.renames()
          .forEach(
              (newId, oldId) -> renamedFirstIds.compute(newId, (_, _) -> firstIds.remove(oldId)));
      plan.renames().keySet().forEach(firstIds::remove);
      plan.diff().stream()
          .filter(diff -> diff.afterJson() == null)
          .forEach(diff -> firstIds.remove(diff.node()));
      firstIds.putAll(renamedFirstIds);
    }
    Map<String, String> lastIds = new TreeMap<>();
    firstIds.forEach((lastId, firstId) -> {
      if (!lastId.equals(firstId)) {
        lastIds.put(firstId, lastId);
      }
    });
    return lastIds;
  }

  Result getNodes(@Nullable String nodeId) {
    if (nodeId == null) {
      return new Result.Nodes(
          state.getNodes().stream()
              .filter(node -> !state.isDrained(node))
              .map(this::createPlacement)
              .toList());
    }
    NodeRecord node = state.findNode(nodeId);
    return node == null
        ? createNotFound("Unknown node: id=" + nodeId)
        : new Result.Nodes(List.of(createPlacement(node)));
  }

  Result locateDeadLetters(String nodeId, boolean allowsUnknownNode) {
    if (!allowsUnknownNode
        && state.findNodes(nodeId).isEmpty()
        && !state.getHistory().hasEditedNode(nodeId)) {
      return createNotFound("Unknown node: id=" + nodeId);
    }
    Assignment log = state.getAssignments().find(SliceItem.getDeadLetterLogId(nodeId));
    return log == null
        ? new Result.Failure(
            ControlException.Code.UNAVAILABLE, "The dead-letter logs wait for data servers")
        : new Result.LogLocation(log.getLocation());
  }

  Result getCluster(String leader) {
    List<ClusterView.Server> servers = new ArrayList<>();
    for (ServerRecord server : state.getServers()) {
      servers.add(
          new ClusterView.Server(
              server.info(),
              getServerState(server.getName()),
              server.draining(),
              server.lost(),
              state.getAssignments().getIdsByPrimary(server.getName()).size(),
              state.getAssignments().getIdsByMember(server.getName()).size(),
              health.isDownFor(server.getName(), MIN_OUTAGE_NANOS)
                  ? null
                  : health.findSlowness(server.getName())));
    }
    return new Result.Cluster(
        new ClusterView(
            leader, state.getHistory().getRevision(), servers, state.getFeatureLevel()));
  }

  /** The returned supplier may run on another thread. */
  Supplier<Result> createTokenLister() {
    TokenSet tokens = state.getAccess().getTokens();
    return () ->
        new Result.Tokens(
            tokens.listTokens().stream().sorted(Comparator.comparing(Token::name)).toList());
  }

  /** Returns the server's logs without a serving primary. */
  List<Long> listStoppedLogIds(String server) {
    return state.getAssignments().getIdsByMember(server).stream()
        .map(state.getAssignments()::get)
        .filter(log -> !statuses.isServing(log) || !health.isConnected(log.primary()))
        .map(Assignment::id)
        .sorted()
        .toList();
  }

  private ClusterView.State getServerState(String server) {
    if (health.isDown(server)) {
      return ClusterView.State.DOWN;
    }
    boolean isIntact =
        state.getAssignments().getIdsByMember(server).stream()
            .map(state.getAssignments()::get)
            .allMatch(log ->
                statuses.isTrusted(log, server)
                    && statuses.listBackfillSources(log, server).stream()
                        .allMatch(health::isAbandoned));
    return isIntact && health.isConnected(server) && !health.isMissingTables(server)
        ? ClusterView.State.UP
        : ClusterView.State.RECOVERING;
  }

  private NodePlacement createPlacement(NodeRecord node) {
    List<NodePlacement.Instance> instances = new ArrayList<>();
    for (Assignment instance : state.getInstances(node.getKey())) {
      instances.add(
          new NodePlacement.Instance(
              instance.primary(),
              instance.isLog() ? instance.members().replicas() : List.of(instance.primary()),
              instance.generation(),
              statuses.getAwaitedServers(instance),
              statuses.getAwaitedServers(instance).stream()
                  .filter(server -> health.isDownFor(server, MIN_OUTAGE_NANOS))
                  .toList()));
    }
    Set<Long> inputLogIds = new TreeSet<>();
    for (FlowId id : state.getFlows().getIdsByNode(node.getKey())) {
      inputLogIds.addAll(state.getInputLogIds(state.getFlows().get(id)));
    }
    GraphNode definition = node.definition();
    Assignment deadLetterLog =
        state.getAssignments().find(SliceItem.getDeadLetterLogId(definition.nodeId()));
    return new NodePlacement(
        definition.nodeId(),
        definition.nodeKey(),
        definition.kind(),
        definition.ownsLog(),
        node.removed(),
        instances,
        inputLogIds.stream().map(id -> state.getAssignments().get(id).getLocation()).toList(),
        deadLetterLog == null ? null : deadLetterLog.getLocation(),
        definition.sink() == null ? null : definition.sink().destination(),
        definition.formerKeys());
  }
}
