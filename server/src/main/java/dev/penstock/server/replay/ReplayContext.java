package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import dev.penstock.operator.StateLineage;
import dev.penstock.operator.state.ClockSteps;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.repair.StatedSuffixes;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What the planning and the evaluation of one replay share. Blocks; confined to one thread, unless
 * a method says otherwise.
 */
public final class ReplayContext {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  final ClusterServices services;
  final NodeFlows flows;
  final ReplayRequest statedRequest;

  /** Has no end if outputs after the range can be wrong because of it. */
  final ReplayRequest request;

  final Function<FlowNode, Junction> junctions;

  /** What the replay has had to skip. */
  final Set<String> gaps = new LinkedHashSet<>();

  /**
   * The steps in the entries that have been read. A partition's next entry is always among those,
   * so its step is known before other partitions advance the time.
   */
  ClockSteps clockSteps = ClockSteps.NONE;

  /** Whether {@link #reportGap} has thrown. */
  boolean isRefused;

  private final Duration retryTimeout;
  private final boolean raisesVersions;
  private final Map<Long, ReplayIds> idsByIngestor = new HashMap<>();

  /** A request that is unavailable is repeated for {@code retryTimeout}. */
  public ReplayContext(
      ClusterServices services, NodeFlows flows, ReplayRequest request, Duration retryTimeout) {
    this.services = services;
    this.flows = flows;
    statedRequest = request;
    this.request =
        listNodes().stream().anyMatch(node -> node.hasStep("resample") || hasCorrections(node))
                || movesRowsBetweenWindows()
            ? request.withoutEnd()
            : request;
    this.retryTimeout = retryTimeout;
    raisesVersions = request.installState() && canRaiseVersions();
    junctions = raisesVersions ? createResetJunctionCache() : services.createJunctionCache();
  }

  void addClockStep(Origin origin) {
    if (origin.clockStepNanos() > 0) {
      clockSteps = clockSteps.addEntry(origin);
    }
  }

  /** Returns the junctions that encode their windows as they will after the installation. */
  private Function<FlowNode, Junction> createResetJunctionCache() {
    Map<Long, Junction> cache = new HashMap<>();
    return node ->
        cache.computeIfAbsent(
            node.nodeKey(),
            _ ->
                services
                    .compiler()
                    .compile(
                        StateLineage.removeFromLogic(GraphJson.MAPPER.readTree(node.logicJson())),
                        node.inputSchema()));
  }

  /**
   * Refuses the replay if a node is paused or has changed, or has state that the request does not
   * rebuild.
   */
  public void requireReplayable() {
    requireUnchanged(request, flows);
    Redelivery.requireRunning(flows);
    if (!request.rebuildState() && !listStatefulNodes().isEmpty()) {
      throw new HttpProblem(
          409,
          "Cannot replay through the stateful junction %s with its live state. To replay on temporary state, set rebuildState in POST /v1/replays (--rebuild-state)"
              .formatted(listStatefulNodes().getFirst().nodeId()));
    }
    Redelivery.requireUnpaused(services.control(), listNodes().stream());
  }

  /**
   * Throws a 409 if a change after the revision of {@code request} has had its emitter in scope.
   */
  static void requireUnchanged(ReplayRequest request, NodeFlows flows) {
    String conflict =
        new AdminCommand.RepairLimits(request.revision(), List.of())
            .findConflict(request.nodeId(), flows.getChangedRevision());
    if (conflict != null) {
      throw new HttpProblem(409, conflict);
    }
  }

  /** Returns one version of the emitter and of each node upstream. */
  List<FlowNode> listNodes() {
    return listNodes(flows.flows());
  }

  FlowNode getEmitter() {
    return flows.flows().getFirst().nodes().getLast();
  }

  static List<FlowNode> listNodes(Collection<FlowGraph> graphs) {
    Map<Long, FlowNode> nodes = new LinkedHashMap<>();
    graphs.forEach(flow -> flow.nodes().forEach(node -> nodes.putIfAbsent(node.nodeKey(), node)));
    return List.copyOf(nodes.values());
  }

  static boolean hasCorrections(FlowNode node) {
    return GraphJson.MAPPER
        .readTree(node.logicJson())
        .path("steps")
        .valueStream()
        .anyMatch(step ->
            step.path("window").has("correctFor") || step.path("resample").has("correctFor"));
  }

  /** Returns whether the emitter delivers several versions of an interval, with their numbers. */
  boolean deliversVersions() {
    return listNodes().stream().anyMatch(ReplayContext::hasCorrections)
        && getEmitter().outputSchema().fields().contains(VersionCounts.VERSION_FIELD);
  }

  /** Returns whether the replay delivers {@link RaisedVersions}, and installs its window. */
  boolean raisesVersions() {
    return raisesVersions;
  }

  /** Raised versions must keep rising, and correct whole intervals. */
  boolean ignoresResets(FlowNode node) {
    return raisesVersions && hasCorrections(node);
  }

  /** The emitter's versions must be those of the last state, and only that may hold rows. */
  boolean canRaiseVersions() {
    if (!deliversVersions()) {
      return false;
    }
    Set<Long> lastKeys = new HashSet<>();
    for (FlowGraph flow : flows.flows()) {
      List<FlowNode> nodes = flow.nodes().stream().filter(FlowEvaluator::isStateful).toList();
      if (nodes.isEmpty()
          || !hasCorrections(nodes.getLast())
          || (nodes.getLast().holdsRows() && nodes.getLast().getLogic().hasLaterState())
          || nodes.subList(0, nodes.size() - 1).stream().anyMatch(FlowNode::holdsRows)) {
        return false;
      }
      lastKeys.add(nodes.getLast().nodeKey());
    }
    return lastKeys.size() == 1;
  }

  /**
   * Returns whether a bad change can have passed a row to a window later or earlier than the
   * current steps do.
   */
  boolean movesRowsBetweenWindows() {
    return flows.flows().stream()
        .anyMatch(flow -> {
          List<String> types =
              flow.nodes().stream().flatMap(node -> node.getLogic().stepTypes().stream()).toList();
          List<String> earlierTypes = types.subList(0, Math.max(0, types.lastIndexOf("window")));
          return earlierTypes.contains("deduplicate") || earlierTypes.contains("resample");
        });
  }

  /** Returns whether another ingestor reaches a stateful junction of {@code flow}. */
  boolean sharesState(FlowGraph flow) {
    Set<Long> keys =
        flow.nodes().stream()
            .filter(FlowEvaluator::isStateful)
            .map(FlowNode::nodeKey)
            .collect(Collectors.toSet());
    return flows.flows().stream()
        .filter(other -> other.getIngestor().nodeKey() != flow.getIngestor().nodeKey())
        .flatMap(other -> other.nodes().stream())
        .anyMatch(node -> keys.contains(node.nodeKey()));
  }

  /** Returns null unless {@code definition} is that of an emitter. */
  @Nullable String findDestination(JsonNode definition) {
    JsonNode sink = definition.path("sink");
    return sink.isObject() ? services.connectors().getDestination(sink) : null;
  }

  boolean emitsIntervals() {
    return listStatefulNodes().stream().anyMatch(FlowEvaluator::emitsIntervals);
  }

  /**
   * Returns the context for reading an ingestor off the replay's paths, or null if it is deleted.
   */
  @Nullable ReplayContext findIngestor(String nodeId) {
    return callWithRetries(
            () -> Futures.awaitIfFound(services.control().getNodeFlows(nodeId, NodeKind.INGESTOR)))
        .filter(found -> found.node().kind() == NodeKind.INGESTOR && !found.flows().isEmpty())
        .map(found -> new ReplayContext(services, found, request, retryTimeout))
        .orElse(null);
  }

  /** Returns up to {@code limit} changes from {@code lastRevision} backwards. */
  List<ChangeView> readHistory(long lastRevision, int limit) {
    return callWithRetries(
        () -> awaitResult(services.control().getHistory(lastRevision + 1, limit)));
  }

  List<FlowNode> listStatefulNodes() {
    return listNodes().stream().filter(FlowEvaluator::isStateful).toList();
  }

  ReplayIds getIds(FlowGraph flow) {
    return idsByIngestor.computeIfAbsent(flow.getIngestor().nodeKey(), _ -> readIds(flow));
  }

  ReplayIds readIds(FlowGraph flow) {
    return readIds(
        flow,
        request.fromRevision(),
        new StatedSuffixes(request.idSuffix(), request.inputSuffixes()));
  }

  ReplayIds readIds(FlowGraph flow, long fromRevision, StatedSuffixes stated) {
    return callWithRetries(() ->
        new ReplayIds(
            services.control(), flow.nodes(), flow.getIngestor().nodeKey(), fromRevision, stated));
  }

  LogReader createReader(FlowGraph.Partition partition) {
    return new LogReader(services.inspector(), partition.log(), partition.replicas());
  }

  /** Call it before reporting that {@code reader} lacks records. Thread-safe. */
  void requireReplicas(LogReader reader) {
    if (!request.allowPartial()) {
      reader.requireReplicas();
    }
  }

  /** Thread-safe. */
  NodeFlows readCurrentFlows() {
    return awaitResult(services.control().getNodeFlows(flows.node().nodeId(), flows.node().kind()));
  }

  /** Thread-safe. */
  <T> T callWithRetries(Supplier<T> call) {
    return callWithRetries(retryTimeout, call);
  }

  /** Repeats {@code call} for {@code timeout} while it fails with status 503. */
  static <T> T callWithRetries(Duration timeout, Supplier<T> call) {
    BlockingRuntime runtime = BlockingRuntime.getCurrent();
    long startNanos = runtime.getMonotonicNanos();
    while (true) {
      try {
        return call.get();
      } catch (HttpProblem problem) {
        if (problem.getStatus() != 503
            || runtime.getMonotonicNanos() - startNanos >= timeout.toNanos()) {
          throw problem;
        }
        Futures.awaitDelay(RETRY_DELAY);
      }
    }
  }

  /**
   * Returns the records in the ingestor's current schema, or passes the reason to {@code
   * onMismatch} and returns null.
   */
  @Nullable Records projectRecords(
      FlowNode ingestor, Records records, Consumer<String> onMismatch) {
    Schema schema = records.batch().schema();
    if (schema.equals(ingestor.outputSchema())) {
      return records;
    }
    String mismatch = schema.findMismatch(ingestor.outputSchema());
    if (mismatch != null) {
      onMismatch.accept("The record does not fit the current schema: " + mismatch);
      return null;
    }
    String loss = schema.findPossibleRename(ingestor.outputSchema());
    if (loss != null) {
      reportGap("The schema of " + ingestor.nodeId() + " has changed: " + loss);
    }
    return records.withBatch(records.batch().project(ingestor.outputSchema()));
  }

  /**
   * Returns the revision before which a window must have opened, or a sorted record must have
   * arrived at {@code holder}, for the replay to correct it, or 0. A sorted record passes the later
   * nodes under the revision of its arrival, so their changes count too.
   */
  long findHeldEndRevision(FlowNode holder) {
    if (statedRequest.beforeRevision() != Long.MAX_VALUE) {
      return statedRequest.beforeRevision();
    }
    long revision =
        holder.getLogic().hasWindow()
            ? callWithRetries(() -> awaitResult(services.control().getNodeFlows(holder.nodeId())))
                .getChangedRevision()
            : flows.getChangedRevision();
    return revision > request.fromRevision() ? revision : 0;
  }

  /** Returns whether an idle timeout can emit an output in a range that has no record. */
  boolean hasWindow() {
    return listNodes().stream().anyMatch(node -> node.getLogic().hasWindow());
  }

  void reportHeldRows(FlowNode holder) {
    reportGap(
        (holder.getLogic().hasWindow()
                ? "%s has windows that are still open, and these are not corrected. Replay again once they have closed"
                : "The sort of %s still holds records, and these are not corrected. Replay again once it has released them")
            .formatted(holder.nodeId()));
  }

  void reportGap(FlowGraph flow, String cause) {
    reportGap(
        "The log of "
            + flow.getIngestor().nodeId()
            + " no longer holds the start of the replay: "
            + cause);
  }

  /** The only way for a replay to become inexact. It throws a 409 without {@code allowPartial}. */
  void reportGap(String detail) {
    if (!request.allowPartial()) {
      isRefused = true;
      throw new HttpProblem(409, detail + ". To replay anyway, set allowPartial (--allow-partial)");
    }
    gaps.add(detail);
  }
}
