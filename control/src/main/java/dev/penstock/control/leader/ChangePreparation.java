package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.GraphEdit;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tentative placement of one change, and what each server in its scope must prepare. */
final class ChangePreparation {
  /** Bounds the sessions that are opened ahead for one flow, or for a change's partitions. */
  private static final int MAX_PEER_COUNT = 17;

  /** Bounds the time for which {@link #cannotFail} occupies the loop. */
  private static final int MAX_EARLY_FLOW_COUNT = 64;

  /** What one server must prepare. */
  private record Work(
      Set<FlowRecord.Version> versions,
      Set<Long> partitionIds,
      Map<String, String> ingestorJsonByNodeId,
      Set<String> peers) {}

  private record Request(long preparationId, Work work) {}

  private final LeaderContext context;
  private final ServerHealth health;
  private final Placer placer;
  private final SlicePublisher slices;
  private final Map<String, Request> requests = new TreeMap<>();
  private final Set<Long> awaitedIds = new HashSet<>();
  private @Nullable List<Assignment> assignments;
  private boolean allowsEarlyCommit;

  ChangePreparation(
      LeaderContext context, ServerHealth health, Placer placer, SlicePublisher slices) {
    this.context = context;
    this.health = health;
    this.placer = placer;
    this.slices = slices;
  }

  /** Returns the instances of the new nodes. */
  List<Assignment> getAssignments() {
    return Objects.requireNonNull(assignments);
  }

  /** Returns whether every server has answered, or no answer can be a reason not to commit. */
  boolean allowsCommit() {
    return assignments != null && (awaitedIds.isEmpty() || allowsEarlyCommit);
  }

  /** Returns whether a server that has a session with the leader has yet to answer. */
  boolean isInProgress() {
    return requests.entrySet().stream()
        .anyMatch(entry ->
            awaitedIds.contains(entry.getValue().preparationId())
                && health.isConnected(entry.getKey()));
  }

  /** Returns whether the preparation was awaited. */
  boolean completeRequest(long preparationId) {
    return awaitedIds.remove(preparationId);
  }

  /** Names what the preparation waits for. */
  String describeWait() {
    if (assignments == null) {
      return placer.describeShortage();
    }
    Map<String, Request> awaited = new TreeMap<>(requests);
    awaited.values().removeIf(request -> !awaitedIds.contains(request.preparationId()));
    List<String> unavailableReplicas =
        awaited.values().stream()
            .flatMap(request -> request.work().partitionIds().stream())
            .flatMap(id -> Stream.ofNullable(context.state.getAssignments().find(id)))
            .flatMap(partition -> partition.members().replicas().stream())
            .filter(server -> !health.isOperational(server))
            .distinct()
            .sorted()
            .toList();
    return "servers=%s have not prepared it".formatted(awaited.keySet())
        + (unavailableReplicas.isEmpty()
            ? ""
            : ", and the partitions in scope have unavailableReplicas=" + unavailableReplicas);
  }

  /** Asks the current primaries to prepare. A server whose work is unchanged is not asked again. */
  void updateRequests(GraphEdit edit) {
    if (assignments == null || !assignments.stream().allMatch(this::isUsable)) {
      assignments = placer.placeNewNodes(edit);
    }
    Map<String, Work> workByServer = assignments == null ? Map.of() : divideWork(edit, assignments);
    Map<Long, String> definitionJsonByKey = new HashMap<>();
    edit.nodes()
        .forEach(n -> definitionJsonByKey.put(n.node().nodeKey(), n.node().definitionJson()));
    LongFunction<String> getDefinitionJson =
        key ->
            Objects.requireNonNullElseGet(
                definitionJsonByKey.get(key),
                () -> context.state.getNode(key).definition().definitionJson());
    allowsEarlyCommit =
        workByServer.keySet().stream().allMatch(health::isOperational)
            && hasOneHealthyPartition(edit)
            && cannotFail(edit, getDefinitionJson);
    if (allowsEarlyCommit) {
      workByServer.values().forEach(work -> work.partitionIds().clear());
    }
    for (String server : List.copyOf(requests.keySet())) {
      if (!Objects.requireNonNull(requests.get(server)).work().equals(workByServer.get(server))) {
        withdrawRequest(server);
      }
    }
    workByServer.forEach((server, work) -> {
      if (!requests.containsKey(server)) {
        sendRequest(server, work, edit, getDefinitionJson);
      }
    });
  }

  /** Releases everything that was prepared. */
  void release() {
    List.copyOf(requests.keySet()).forEach(this::withdrawRequest);
    assignments = null;
  }

  /** A single partition needs no probe, because no gate closes before its barrier is durable. */
  private boolean hasOneHealthyPartition(GraphEdit edit) {
    if (edit.ingestorKeys().size() != 1) {
      return false;
    }
    List<Assignment> partitions = context.state.getInstances(edit.ingestorKeys().getFirst());
    return partitions.size() == 1
        && partitions.getFirst().members().replicas().stream().allMatch(health::isOperational);
  }

  /**
   * Returns whether the servers only repeat what the planner has done. They can find new problems
   * with sources, lookup tables, secrets and external systems.
   */
  private boolean cannotFail(GraphEdit edit, LongFunction<String> getDefinitionJson) {
    return edit.flows().size() <= MAX_EARLY_FLOW_COUNT
        && edit.nodes().stream().noneMatch(edited -> edited.node().kind() == NodeKind.INGESTOR)
        && edit.ingestorKeys().stream().noneMatch(edit.removedNodeKeys()::contains)
        && edit.programs().values().stream()
            .noneMatch(program ->
                program.hasLookup()
                    || (program.kind() == NodeKind.EMITTER
                        && context
                            .environment
                            .planner()
                            .needsSinkCheck(program, getDefinitionJson.apply(program.nodeKey()))));
  }

  private boolean isUsable(Assignment assignment) {
    return !health.isVacating(assignment.primary())
        && assignment.members().replicas().stream()
            .allMatch(server -> context.state.findServer(server) != null);
  }

  private Map<String, Work> divideWork(GraphEdit edit, List<Assignment> newAssignments) {
    Map<Long, List<Assignment>> newInstances =
        newAssignments.stream().collect(Collectors.groupingBy(a -> FlowNode.getNodeKey(a.id())));
    LongFunction<List<Assignment>> getInstances =
        key ->
            Stream.concat(
                    context.state.getInstances(key).stream(),
                    newInstances.getOrDefault(key, List.of()).stream())
                .toList();
    Map<String, Work> workByServer = new TreeMap<>();
    Function<Assignment, Work> getWork =
        instance ->
            workByServer.computeIfAbsent(
                instance.primary(),
                _ ->
                    new Work(
                        new LinkedHashSet<>(), new TreeSet<>(), new TreeMap<>(), new TreeSet<>()));
    for (long ingestorKey : edit.ingestorKeys()) {
      for (Assignment partition : context.state.getInstances(ingestorKey)) {
        getWork.apply(partition).partitionIds().add(partition.id());
      }
    }
    if (workByServer.size() <= MAX_PEER_COUNT) {
      // The partitions' primaries tell each other when their barriers are durable.
      workByServer.values().forEach(work -> work.peers().addAll(workByServer.keySet()));
    }
    for (GraphEdit.NodeEdit edited : edit.nodes()) {
      GraphNode node = edited.node();
      if (node.kind() == NodeKind.INGESTOR && node.definitionJson().contains("\"source\"")) {
        getInstances.apply(node.nodeKey()).stream()
            .filter(partition -> partition.id() == node.nodeKey())
            .forEach(first ->
                getWork
                    .apply(first)
                    .ingestorJsonByNodeId()
                    .put(node.nodeId(), node.definitionJson()));
      }
    }
    for (GraphEdit.FlowEdit flow : edit.flows()) {
      FlowRecord.Version version = flow.version();
      if (version != null) {
        List<String> inputServers =
            version.inputLogKeys().stream()
                .flatMap(key -> getInstances.apply(key).stream())
                .map(Assignment::primary)
                .distinct()
                .limit(MAX_PEER_COUNT)
                .toList();
        for (Assignment instance : getInstances.apply(flow.id().nodeKey())) {
          getWork.apply(instance).versions().add(version);
          getWork.apply(instance).peers().addAll(inputServers);
        }
      }
    }
    return workByServer;
  }

  private void sendRequest(
      String server, Work work, GraphEdit edit, LongFunction<String> getDefinitionJson) {
    Set<String> programSignatures = new LinkedHashSet<>();
    Map<String, String> emitterJsonBySignature = new TreeMap<>();
    Set<Long> emitterKeys = new HashSet<>();
    for (FlowRecord.Version version : work.versions()) {
      programSignatures.addAll(version.programSignatures());
      if (version.destination() != null) {
        long nodeKey = edit.getProgram(version.signature()).nodeKey();
        emitterKeys.add(nodeKey);
        if (!allowsEarlyCommit) {
          emitterJsonBySignature.put(version.signature(), getDefinitionJson.apply(nodeKey));
        }
      }
    }
    long preparationId = context.generateId();
    SliceItem.Preparation item =
        new SliceItem.Preparation(
            preparationId,
            work.versions().stream().map(FlowRecord.Version::signature).toList(),
            List.copyOf(work.partitionIds()),
            emitterJsonBySignature,
            work.ingestorJsonByNodeId(),
            List.copyOf(work.peers()),
            findNewSinks(edit, emitterKeys),
            List.of());
    List<FlowNode> programs = programSignatures.stream().map(edit::getProgram).toList();
    slices.setPreparation(preparationId, new SliceRenderer.Overlay(server, item, programs));
    requests.put(server, new Request(preparationId, work));
    awaitedIds.add(preparationId);
  }

  private List<SliceItem.NewSink> findNewSinks(GraphEdit edit, Set<Long> emitterKeys) {
    List<SliceItem.NewSink> sinks = new ArrayList<>();
    for (GraphEdit.NodeEdit edited : edit.nodes()) {
      GraphNode node = edited.node();
      GraphNode.Sink sink = node.sink();
      if (sink != null && emitterKeys.contains(node.nodeKey())) {
        NodeRecord old = context.state.findNode(node.nodeKey());
        if (old == null || !old.sinkJsonByDestination().containsKey(sink.destination())) {
          sinks.add(new SliceItem.NewSink(node.nodeId(), sink.sinkJson()));
        }
      }
    }
    return sinks;
  }

  private void withdrawRequest(String server) {
    long preparationId = Objects.requireNonNull(requests.remove(server)).preparationId();
    awaitedIds.remove(preparationId);
    slices.setPreparation(preparationId, null);
  }
}
