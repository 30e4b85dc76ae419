package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.GraphEdit;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.SliceItem;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tentative placement of one change, and what each server in its scope must prepare. */
final class ChangePreparation {
  /** What one server must prepare. */
  private record Work(
      Set<FlowRecord.Version> versions,
      Set<Long> partitionIds,
      Map<String, String> ingestorJsonByNodeId) {}

  private record Request(long preparationId, Work work) {}

  private final LeaderContext context;
  private final ServerHealth health;
  private final Placer placer;
  private final SlicePublisher slices;
  private final Map<String, Request> requests = new TreeMap<>();
  private final Set<Long> awaitedIds = new HashSet<>();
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
    return assignments != null && awaitedIds.isEmpty();
  }

  /** Returns whether the preparation was awaited. */
  boolean completeRequest(long preparationId) {
    return awaitedIds.remove(preparationId);
  }

  /** Names what the preparation waits for. */
  String describeWait() {
    return assignments == null
        ? placer.describeShortage()
        : "no answer from servers="
            + requests.entrySet().stream()
                .filter(entry -> awaitedIds.contains(entry.getValue().preparationId()))
                .map(Map.Entry::getKey)
                .toList();
  }

  /** Asks the current primaries to prepare. A server whose work is unchanged is not asked again. */
  void updateRequests(GraphEdit edit) {
    if (assignments == null || !assignments.stream().allMatch(this::isUsable)) {
      assignments = placer.placeNewNodes(edit);
    }
    Map<String, Work> workByServer = assignments == null ? Map.of() : divideWork(edit, assignments);
    for (String server : List.copyOf(requests.keySet())) {
      if (!Objects.requireNonNull(requests.get(server)).work().equals(workByServer.get(server))) {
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
    Function<Assignment, Work> getWork =
        instance ->
            workByServer.computeIfAbsent(
                instance.primary(),
                _ -> new Work(new LinkedHashSet<>(), new TreeSet<>(), new TreeMap<>()));
    for (long ingestorKey : edit.ingestorKeys()) {
      for (Assignment partition : context.state.getInstances(ingestorKey)) {
        getWork.apply(partition).partitionIds().add(partition.id());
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
                    .apply(first)
                    .ingestorJsonByNodeId()
                    .put(node.nodeId(), node.definitionJson()));
      }
    }
    for (GraphEdit.FlowEdit flow : edit.flows()) {
      FlowRecord.Version version = flow.version();
      if (version != null) {
        long nodeKey = flow.id().nodeKey();
        newInstances
            .getOrDefault(nodeKey, context.state.getInstances(nodeKey))
            .forEach(instance -> getWork.apply(instance).versions().add(version));
      }
    }
    return workByServer;
  }

  private void sendRequest(
      String server, Work work, GraphEdit edit, Map<Long, String> definitionJsonByKey) {
    Set<String> programSignatures = new LinkedHashSet<>();
    Map<String, String> emitterJsonBySignature = new TreeMap<>();
    for (FlowRecord.Version version : work.versions()) {
      programSignatures.addAll(version.programSignatures());
      if (version.destination() != null) {
        long nodeKey = edit.getProgram(version.signature()).nodeKey();
        emitterJsonBySignature.put(
            version.signature(),
            Objects.requireNonNullElseGet(
                definitionJsonByKey.get(nodeKey),
                () -> context.state.getNode(nodeKey).definition().definitionJson()));
      }
    }
    long preparationId = context.generateId();
    SliceItem.Preparation item =
        new SliceItem.Preparation(
            preparationId,
            work.versions().stream().map(FlowRecord.Version::signature).toList(),
            List.copyOf(work.partitionIds()),
            emitterJsonBySignature,
            work.ingestorJsonByNodeId());
    List<FlowNode> programs = programSignatures.stream().map(edit::getProgram).toList();
    slices.setPreparation(preparationId, new SliceRenderer.Overlay(server, item, programs));
    requests.put(server, new Request(preparationId, work));
    awaitedIds.add(preparationId);
  }

  private void withdrawRequest(String server) {
    long preparationId = Objects.requireNonNull(requests.remove(server)).preparationId();
    awaitedIds.remove(preparationId);
    slices.setPreparation(preparationId, null);
  }
}
