package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.connector.SinkAddress;
import dev.penstock.graph.Operation;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds a change that gives a lagging emitter another host name or scheme for the same server, at
 * which its new records would overtake its backlog. Blocks; confined to one thread.
 */
final class AliasCheck {
  private static final long LOOKUP_TIMEOUT_MILLIS = 1000;

  /** Above this number, one query for all nodes is cheaper than one for each. */
  private static final int MAX_NODE_QUERY_COUNT = 32;

  private final RepairServices services;
  private final Map<String, String> newDestinationsById = new HashMap<>();
  private final Set<String> deletedIds = new HashSet<>();
  private final Map<String, Set<InetAddress>> addressesByHost = new HashMap<>();

  /** When the lookups of all hosts time out. */
  private long deadlineNanos;

  AliasCheck(RepairServices services, List<Operation> operations) {
    this.services = services;
    for (Operation operation : operations) {
      if (operation instanceof Operation.Put put) {
        addDestination(put);
      } else if (operation instanceof Operation.Delete(String nodeId)) {
        deletedIds.add(nodeId);
      }
    }
  }

  private void addDestination(Operation.Put put) {
    try {
      JsonNode sink = JsonMapper.shared().readTree(put.definitionJson()).path("sink");
      if (sink.isObject()) {
        newDestinationsById.put(put.nodeId(), services.connectors().getDestination(sink));
      }
    } catch (RuntimeException _) {
      // The planner reports what is wrong with the definition.
    }
  }

  /** Returns, by node id, why new records would overtake an emitter's backlog. */
  Map<String, String> findConflicts() {
    Map<String, String> conflicts = new HashMap<>();
    List<NodePlacement> aliasedEmitters = new ArrayList<>();
    List<NodePlacement> nodes = listEditedNodes();
    deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(LOOKUP_TIMEOUT_MILLIS);
    for (NodePlacement node : nodes) {
      String destination = node.destination();
      String newDestination = destination == null ? null : findAlias(node.nodeId(), destination);
      if (newDestination != null) {
        aliasedEmitters.add(node);
        conflicts.put(
            node.nodeId(),
            "New records would overtake the backlog of %s, because %s and %s lead to one server. To keep the order, edit or rename (renamedFrom) the emitter in a change with a new id and redirectBacklog=true (--redirect-backlog). To accept it, set allowReorder=true (--force)"
                .formatted(node.nodeId(), destination, newDestination));
      }
    }
    conflicts.keySet().retainAll(findLaggingIds(aliasedEmitters));
    return conflicts;
  }

  private List<NodePlacement> listEditedNodes() {
    if (newDestinationsById.isEmpty()) {
      return List.of();
    }
    Set<String> nodeIds = new HashSet<>(deletedIds);
    nodeIds.addAll(newDestinationsById.keySet());
    if (nodeIds.size() > MAX_NODE_QUERY_COUNT) {
      return awaitResult(services.control().listNodes()).stream()
          .filter(node -> nodeIds.contains(node.nodeId()))
          .toList();
    }
    List<NodePlacement> nodes = new ArrayList<>();
    for (var query : nodeIds.stream().map(services.control()::getNode).toList()) {
      Futures.awaitIfFound(query).ifPresent(nodes::add);
    }
    return nodes;
  }

  /** Any new emitter can continue a deleted one. */
  private @Nullable String findAlias(String nodeId, String destination) {
    SinkAddress address = SinkAddress.parseDestination(destination);
    return (deletedIds.contains(nodeId)
            ? newDestinationsById.values()
            : List.of(Objects.requireNonNull(newDestinationsById.get(nodeId))))
        .stream()
            .filter(other ->
                address.isResolvedAlias(SinkAddress.parseDestination(other), this::resolveHost))
            .findFirst()
            .orElse(null);
  }

  /** Takes one sample for all {@code emitters}, because each sample can wait for its timeout. */
  private Set<String> findLaggingIds(List<NodePlacement> emitters) {
    if (emitters.isEmpty()) {
      return Set.of();
    }
    List<NodePlacement> nodes = NodeStatuses.listUpstreamNodes(services.control(), emitters);
    NodeStatuses statuses = new NodeStatuses(nodes, new ClusterSample(services.inspector(), nodes));
    return emitters.stream()
        .filter(emitter -> statuses.getStatus(emitter).isLagging())
        .map(NodePlacement::nodeId)
        .collect(Collectors.toSet());
  }

  /** Returns no address for a host that is unknown, or whose lookup has timed out. */
  private Set<InetAddress> resolveHost(String host) {
    return addressesByHost.computeIfAbsent(
        host,
        _ ->
            awaitResult(
                CompletableFuture.supplyAsync(
                        () -> lookUpAddresses(host), services.connectors().getCheckExecutor())
                    .completeOnTimeout(
                        Set.of(), deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)));
  }

  private static Set<InetAddress> lookUpAddresses(String host) {
    try {
      return Set.copyOf(List.of(InetAddress.getAllByName(host)));
    } catch (UnknownHostException _) {
      return Set.of();
    }
  }
}
