package dev.penstock.control.leader;

import com.google.common.collect.Lists;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.GraphEdit;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.SliceItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tentative placement of one change, and what each server in its scope must prepare. */
final class ChangePreparation {
  /** What one server must prepare. */
  private record Work(
      List<FlowRecord.Version> versions,
      Set<Long> partitionIds,
      Map<String, String> ingestorJsonByNodeId) {}

  /**
   * One server's work. It is sent in parts, one at a time, so that other changes pass between them.
   */
  private static final class Request {
    final Work work;
    final ArrayDeque<SliceRenderer.Overlay> unsentParts = new ArrayDeque<>();
    final Map<Long, Set<Long>> nodeKeysByPreparationId = new LinkedHashMap<>();

    Request(Work work) {
      this.work = work;
    }
  }

  private static final int VERSIONS_PER_PART = 1024;

  private final LeaderContext context;
  private final ServerHealth health;
  private final Placer placer;
  private final SlicePublisher slices;
  private final Map<String, Request> requests = new TreeMap<>();
  private final Map<Long, String> awaitedServersById = new HashMap<>();
  private @Nullable List<Assignment> assignments;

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

  boolean isComplete() {
    return assignments != null && awaitedServersById.isEmpty();
  }

  /** Returns whether the preparation was awaited. */
  boolean completeRequest(long preparationId) {
    String server = awaitedServersById.remove(preparationId);
    if (server != null) {
      sendNextPart(server);
    }
    return server != null;
  }

  /** Names what the preparation waits for. */
  String describeWait() {
    return assignments == null
        ? placer.describeShortage()
        : "no answer from servers=" + new TreeSet<>(awaitedServersById.values());
  }

  /** Asks the current primaries to prepare. A server whose work is unchanged is not asked again. */
  void updateRequests(GraphEdit edit) {
    if (assignments == null || !assignments.stream().allMatch(this::isUsable)) {
      assignments = placer.placeNewNodes(edit);
    }
    Map<String, Work> workByServer = assignments == null ? Map.of() : divideWork(edit, assignments);
    for (String server : List.copyOf(requests.keySet())) {
      if (!Objects.requireNonNull(requests.get(server)).work.equals(workByServer.get(server))) {
        withdrawRequest(server);
      }
    }
    Map<Long, String> definitionJsonByKey = new HashMap<>();
    edit.nodes()
        .forEach(n -> definitionJsonByKey.put(n.node().nodeKey(), n.node().definitionJson()));
    workByServer.forEach((server, work) -> {
      if (!requests.containsKey(server)) {
        sendRequest(server, work, edit, definitionJsonByKey);
      }
    });
  }

  /** Releases everything that was prepared. */
  void release() {
    List.copyOf(requests.keySet()).forEach(this::withdrawRequest);
    assignments = null;
  }

  private boolean isUsable(Assignment assignment) {
    return !health.isVacating(assignment.primary())
        && assignment.members().replicas().stream()
            .allMatch(server -> context.state.findServer(server) != null);
  }

  private Map<String, Work> divideWork(GraphEdit edit, List<Assignment> newAssignments) {
    Map<Long, List<Assignment>> newInstances =
        newAssignments.stream().collect(Collectors.groupingBy(a -> FlowNode.getNodeKey(a.id())));
    Map<String, Work> workByServer = new TreeMap<>();
    Function<String, Work> getWork =
        server ->
            workByServer.computeIfAbsent(
                server, _ -> new Work(new ArrayList<>(), new TreeSet<>(), new TreeMap<>()));
    for (long ingestorKey : edit.ingestorKeys()) {
      for (Assignment partition : context.state.getInstances(ingestorKey)) {
        getWork.apply(partition.primary()).partitionIds().add(partition.id());
      }
    }
    for (GraphEdit.NodeEdit edited : edit.nodes()) {
      GraphNode node = edited.node();
      if (node.kind() == NodeKind.INGESTOR && node.definitionJson().contains("\"source\"")) {
        newInstances
            .getOrDefault(node.nodeKey(), context.state.getInstances(node.nodeKey()))
            .stream()
            .filter(partition -> partition.id() == node.nodeKey())
            .forEach(first ->
                getWork
                    .apply(first.primary())
                    .ingestorJsonByNodeId()
                    .put(node.nodeId(), node.definitionJson()));
      }
    }
    Map<Long, List<Work>> workByNodeKey = new HashMap<>();
    for (GraphEdit.FlowEdit flow : edit.flows()) {
      FlowRecord.Version version = flow.version();
      if (version != null) {
        workByNodeKey
            .computeIfAbsent(
                flow.id().nodeKey(),
                key ->
                    newInstances.getOrDefault(key, context.state.getInstances(key)).stream()
                        .map(Assignment::primary)
                        .distinct()
                        .map(getWork)
                        .toList())
            .forEach(work -> work.versions().add(version));
      }
    }
    return workByServer;
  }

  private void sendRequest(
      String server, Work work, GraphEdit edit, Map<Long, String> definitionJsonByKey) {
    // An emitter's flows have one sink and one schema, so the first part has all checks.
    Set<Long> nodeKeys = new HashSet<>();
    Map<String, String> emitterJsonBySignature = new TreeMap<>();
    List<FlowRecord.Version> firstVersions = new ArrayList<>();
    List<FlowRecord.Version> laterVersions = new ArrayList<>();
    for (FlowRecord.Version version : work.versions()) {
      long nodeKey = edit.getProgram(version.signature()).nodeKey();
      boolean isFirstOfNode = nodeKeys.add(nodeKey);
      (isFirstOfNode || firstVersions.size() < VERSIONS_PER_PART ? firstVersions : laterVersions)
          .add(version);
      if (isFirstOfNode && version.destination() != null) {
        emitterJsonBySignature.put(
            version.signature(),
            Objects.requireNonNullElseGet(
                definitionJsonByKey.get(nodeKey),
                () -> context.state.getNode(nodeKey).definition().definitionJson()));
      }
    }
    requests.put(server, new Request(work));
    addPart(
        server,
        edit,
        new Work(firstVersions, work.partitionIds(), work.ingestorJsonByNodeId()),
        emitterJsonBySignature);
    for (List<FlowRecord.Version> versions : Lists.partition(laterVersions, VERSIONS_PER_PART)) {
      addPart(server, edit, new Work(versions, Set.of(), Map.of()), Map.of());
    }
    sendNextPart(server);
  }

  private void addPart(
      String server, GraphEdit edit, Work part, Map<String, String> emitterJsonBySignature) {
    Set<String> programSignatures = new LinkedHashSet<>();
    part.versions().forEach(version -> programSignatures.addAll(version.programSignatures()));
    SliceItem.Preparation item =
        new SliceItem.Preparation(
            context.generateId(),
            part.versions().stream().map(FlowRecord.Version::signature).toList(),
            List.copyOf(part.partitionIds()),
            emitterJsonBySignature,
            part.ingestorJsonByNodeId());
    List<FlowNode> programs = programSignatures.stream().map(edit::getProgram).toList();
    Request request = Objects.requireNonNull(requests.get(server));
    request.unsentParts.add(new SliceRenderer.Overlay(server, item, programs));
    request.nodeKeysByPreparationId.put(
        item.preparationId(), programs.stream().map(FlowNode::nodeKey).collect(Collectors.toSet()));
  }

  private void sendNextPart(String server) {
    SliceRenderer.Overlay part = Objects.requireNonNull(requests.get(server)).unsentParts.poll();
    if (part != null) {
      awaitedServersById.put(part.item().preparationId(), server);
      slices.setPreparation(part.item().preparationId(), part);
    }
  }

  private void withdrawRequest(String server) {
    Objects.requireNonNull(requests.remove(server))
        .nodeKeysByPreparationId
        .forEach((id, nodeKeys) -> {
          awaitedServersById.remove(id);
          // The node versions must stay compiled until the committed flows require them.
          slices.runAfterNodes(nodeKeys, () -> slices.setPreparation(id, null));
        });
  }
}
