package dev.penstock.control.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.GraphEdit;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.graph.GraphNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses servers for new primaries and replicas. */
final class Placer {
  static final int REPLICA_COUNT = 3;

  /** The number of a node's consumers that share one server. */
  static final int FAN_OUT_GROUP_SIZE = 32;

  /**
   * The number of servers over which one primary's followers spread. More spread a failed server's
   * load more widely and give {@link LoadBalancer} more moves without a copy, but cost more frames.
   */
  private static final int PEER_COUNT = Integer.getInteger("penstock.placement.peers", 4);

  /** The number of a server's successors on the ring among which a new peer is chosen. */
  private static final int CANDIDATE_COUNT = 3;

  /** In nanoseconds per second, the least that a primary is expected to cost in the future. */
  private static final long MIN_PRIMARY_COST = 100_000;

  /**
   * The number of primaries that overload counts as. It keeps the few other servers from getting
   * all.
   */
  private static final int OVERLOAD_PENALTY = 64;

  /** A starting process is overloaded for less than this. */
  private static final long MIN_OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ControlState state;
  private final ServerHealth health;
  private final CostTable costs;
  private final int minDataServerCount;

  Placer(ControlState state, ServerHealth health, CostTable costs, int minDataServerCount) {
    this.minDataServerCount = minDataServerCount;
    this.state = state;
    this.health = health;
    this.costs = costs;
  }

  /** Returns the instances that {@code edit} adds; null if no server is available. */
  @Nullable List<Assignment> placeNewNodes(GraphEdit edit) {
    Draft draft = new Draft(state.getAssignments(), costs);
    Map<Long, Integer> instanceCounts = new HashMap<>();
    for (GraphEdit.NodeEdit nodeEdit : edit.listPlacedNodes()) {
      GraphNode node = nodeEdit.node();
      int existingCount = countInstances(node.nodeKey());
      instanceCounts.put(node.nodeKey(), Math.max(existingCount, nodeEdit.instanceCount()));
      long inputKey = nodeEdit.firstInputKey();
      int inputCount = Math.max(1, instanceCounts.getOrDefault(inputKey, countInstances(inputKey)));
      if (existingCount == 0
          && inputKey == 0
          && node.getParentKey() != 0
          && node.server() == null) {
        spreadPartitions(draft, node);
      }
      for (int index = existingCount; index < nodeEdit.instanceCount(); index++) {
        long id = node.nodeKey() + index;
        long anchorId = NodeRecord.getAnchorId(inputKey, inputCount, index);
        if (!draft.isUpdated(id)
            && !placeInstance(draft, id, node.ownsLog(), node.server(), anchorId)) {
          return null;
        }
      }
    }
    return draft.getUpdates();
  }

  private int countInstances(long nodeKey) {
    NodeRecord node = state.findNode(nodeKey);
    return node == null ? 0 : node.instanceCount();
  }

  /**
   * Places the partitions of an ingestor that has had another count. Partition i stays on the
   * server of its consumers' task i, and the others go to the servers that have the fewest of them.
   */
  private void spreadPartitions(Draft draft, GraphNode ingestor) {
    Multiset<String> primaries = HashMultiset.create();
    for (int index = 0; index < ingestor.partitionCount(); index++) {
      Assignment parent = state.getAssignments().find(ingestor.getParentKey() + index);
      int minCount =
          state.getServers().stream()
              .map(ServerRecord::getName)
              .filter(health::isAvailable)
              .mapToInt(primaries::count)
              .min()
              .orElse(0);
      Predicate<String> isCandidate =
          server -> health.isAvailable(server) && primaries.count(server) == minCount;
      String primary =
          parent != null && health.isAvailable(parent.primary())
              ? parent.primary()
              : findLeastLoaded(draft, isCandidate);
      if (primary != null && placeInstance(draft, ingestor.nodeKey() + index, true, primary, 0)) {
        primaries.add(primary);
      }
    }
  }

  /** Names the reason why new nodes cannot be placed. */
  String describeShortage() {
    return hasEnoughDataServers()
        ? "no data server is available"
        : "registeredDataServers=%d is below minDataServers=%d; start the other data servers"
            .formatted(countDataServers(), minDataServerCount);
  }

  /** Returns whether a new log would lack no replica because of a server that has not started. */
  private boolean hasEnoughDataServers() {
    return countDataServers() >= minDataServerCount;
  }

  /** Counts the registered data servers, up to the minimum. */
  private long countDataServers() {
    return state.getServers().stream()
        .filter(server -> server.info().data())
        .limit(minDataServerCount)
        .count();
  }

  /** Adds a new assignment to {@code draft}. Returns false if too few servers are available. */
  boolean placeInstance(Draft draft, long id, boolean isLog, @Nullable String pin, long anchorId) {
    if (isLog && !hasEnoughDataServers()) {
      return false;
    }
    Assignment anchor = draft.find(anchorId);
    String primary;
    if (pin != null && health.isAvailable(pin)) {
      primary = pin;
    } else if (anchor != null) {
      int groupIndex = draft.getFollowerCount(anchorId) / FAN_OUT_GROUP_SIZE;
      primary = findAvailableSuccessor(anchor.primary(), groupIndex);
    } else {
      primary = findLeastLoaded(draft, health::isAvailable);
    }
    if (primary == null) {
      primary = findLeastLoaded(draft, health::isOperational);
    }
    if (primary == null) {
      return false;
    }
    boolean follows = !isLog && anchor != null && anchor.primary().equals(primary);
    List<String> replicas = isLog ? chooseReplicas(draft, primary) : List.of();
    String preferred = pin != null || follows ? pin : primary;
    draft.put(
        Assignment.create(id, primary, replicas, preferred, anchorId)
            .withGeneration(state.getAssignments().getRestoreEpoch().getFirstGeneration()));
    return true;
  }

  /**
   * Returns the least loaded server that passes {@code filter}, or null. The measured cost and the
   * number of primaries have equal weight, because a new primary's cost is not known yet.
   */
  @Nullable String findLeastLoaded(Draft draft, Predicate<String> filter) {
    long primaryCost = Math.max(MIN_PRIMARY_COST, draft.getMeanPrimaryCost());
    String best = null;
    long bestLoad = Long.MAX_VALUE;
    for (ServerRecord server : state.getServers()) {
      String name = server.getName();
      int count =
          draft.getPrimaryCount(name)
              + (health.isOverloadedFor(name, MIN_OVERLOAD_NANOS) ? OVERLOAD_PENALTY : 0);
      long load = draft.getCost(name) + count * primaryCost;
      if (load < bestLoad && filter.test(name)) {
        best = name;
        bestLoad = load;
      }
    }
    return best;
  }

  /**
   * Returns a server that is none of {@code members} and passes {@code filter}. Once {@code
   * primary} has enough peers, it is the peer with the fewest of its logs, so that logs share
   * frames. Otherwise it is the server with the fewest replicas among the next few on the ring.
   */
  @Nullable String findPeer(
      Draft draft, String primary, List<String> members, Predicate<String> filter) {
    Predicate<String> isCandidate = server -> !members.contains(server) && filter.test(server);
    Map<String, Integer> logCounts = draft.getPeerLogCounts(primary);
    Optional<String> peer =
        logCounts.entrySet().stream()
            .filter(entry -> isCandidate.test(entry.getKey()))
            .min(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey);
    return peer.filter(_ -> logCounts.size() + countNewPeers(logCounts, members) >= PEER_COUNT)
        .or(() ->
            state
                .streamRing(primary)
                .filter(isCandidate.and(server -> !logCounts.containsKey(server)))
                .limit(CANDIDATE_COUNT)
                .min(Comparator.comparingInt(draft::getMemberCount)))
        .or(() -> peer)
        .orElse(null);
  }

  /** Counts the members that are neither the primary nor among its peers. */
  private static long countNewPeers(Map<String, Integer> logCounts, List<String> members) {
    return Math.max(
        0, members.stream().filter(server -> !logCounts.containsKey(server)).count() - 1);
  }

  boolean isInOtherZone(String server, List<String> members) {
    String zone = state.getServer(server).getZone();
    return members.stream().noneMatch(member -> state.getServer(member).getZone().equals(zone));
  }

  /**
   * The second replica must be available, so that the log can commit. The third may be down if that
   * gives it a zone of its own, or if no other server exists. A draining server is better than a
   * missing replica.
   */
  List<String> chooseReplicas(Draft draft, String primary) {
    List<String> replicas = new ArrayList<>(List.of(primary));
    Predicate<String> inOtherZone = server -> isInOtherZone(server, replicas);
    Predicate<String> available = health::isAvailable;
    Predicate<String> returning =
        server -> !state.getServer(server).draining() && !state.getServer(server).lost();
    Predicate<String> existing = server -> !state.getServer(server).lost();
    while (replicas.size() < REPLICA_COUNT) {
      List<Predicate<String>> filters =
          replicas.size() == 1
              ? List.of(
                  available.and(inOtherZone),
                  available,
                  existing.and(health::isConnected),
                  existing)
              : List.of(
                  available.and(inOtherZone),
                  returning.and(inOtherZone),
                  available,
                  returning,
                  existing);
      Optional<String> peer =
          filters.stream()
              .flatMap(filter -> Stream.ofNullable(findPeer(draft, primary, replicas, filter)))
              .findFirst();
      if (peer.isEmpty()) {
        break;
      }
      replicas.add(peer.get());
    }
    return List.copyOf(replicas);
  }

  /** Returns the available server at {@code distance} from {@code start} on the ring, or null. */
  private @Nullable String findAvailableSuccessor(String start, int distance) {
    List<String> servers =
        state.streamRing(start).filter(health::isAvailable).limit(distance + 1L).toList();
    return servers.isEmpty() ? null : servers.get(distance % servers.size());
  }
}
