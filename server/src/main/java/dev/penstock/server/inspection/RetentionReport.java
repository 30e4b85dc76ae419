package dev.penstock.server.inspection;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.RetentionUsage;
import dev.penstock.graph.ByteSizes;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.response.Documents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** How far back the ingestors in a sample reach, and whether the disks can hold their retention. */
public final class RetentionReport {
  /** The bytes on disk for one byte of entries, until a replica has written a file. */
  private static final double DEFAULT_STORED_RATIO = 0.5;

  private record Replica(String server, RetentionUsage usage) {}

  private final Map<String, List<Replica>> replicasByNode = new HashMap<>();
  private final Map<Long, Long> bytesPerSecondByLogId = new HashMap<>();
  private final Map<String, Double> requiredBytesByServer = new HashMap<>();
  private final Map<String, Long> plannedNanosByNode;

  public RetentionReport(ClusterSample sample) {
    this(sample, Map.of());
  }

  /** {@code plannedNanosByNode} replaces the {@code retention} of ingestors; -1 removes it. */
  public RetentionReport(ClusterSample sample, Map<String, Long> plannedNanosByNode) {
    this.plannedNanosByNode = plannedNanosByNode;
    Map<String, Inspector.ServerStatus> statuses = sample.getStatuses();
    statuses.values().stream()
        .flatMap(status -> status.logs().stream())
        .forEach(
            log -> bytesPerSecondByLogId.merge(log.logId(), log.appendBytesPerSecond(), Math::max));
    statuses.forEach((server, status) -> {
      for (RetentionUsage usage : status.retentions()) {
        replicasByNode
            .computeIfAbsent(usage.nodeId(), _ -> new ArrayList<>())
            .add(new Replica(server, usage));
        requiredBytesByServer.merge(server, estimateRequiredBytes(usage), Double::sum);
      }
    });
  }

  /** Adds {@code retention} to the status of an ingestor, and a warning if it has been evicted. */
  public void putRetention(ObjectNode document, NodePlacement node) {
    List<Replica> replicas = getReplicas(node.nodeId());
    if (node.kind() != NodeKind.INGESTOR || node.removed() || replicas.isEmpty()) {
      return;
    }
    ObjectNode retention = document.putObject("retention");
    long retentionNanos = getRetentionNanos(replicas);
    if (retentionNanos >= 0) {
      retention.put("seconds", retentionNanos / 1e9);
    }
    List<RetentionUsage> longest = selectLongestReplicas(replicas);
    boolean hasAllLayouts =
        longest.stream()
            .map(usage -> FlowNode.getNodeKey(usage.logId()))
            .collect(Collectors.toSet())
            .containsAll(node.formerKeys());
    retention
        .put("reachSeconds", getReachNanos(longest) / 1e9)
        .put("complete", hasAllLayouts && longest.stream().allMatch(RetentionUsage::isComplete))
        .put("sizeBytes", longest.stream().mapToLong(RetentionUsage::sizeBytes).sum());
    List<String> evictingServers = listServers(replicas, RetentionUsage::isEvicted);
    Documents.putStrings(retention, "evictingServers", evictingServers);
    Documents.putStrings(
        retention, "backfillingServers", listServers(replicas, RetentionUsage::isBackfilling));
    if (!evictingServers.isEmpty()) {
      document.put(
          "warning",
          (document.has("warning") ? document.path("warning").asString() + "; " : "")
              + "The servers %s have dropped delivered records within retention=%s for lack of disk space. Add disk space, shorten the retention, or repair the backlogs there"
                  .formatted(evictingServers, formatDuration(retentionNanos)));
    }
  }

  /** Returns what an operator must know before the planned retentions are committed. */
  public List<String> listPlanWarnings() {
    List<String> warnings = new ArrayList<>();
    plannedNanosByNode.forEach((nodeId, nanos) -> {
      List<Replica> replicas = getReplicas(nodeId);
      if (nanos < 0 || replicas.isEmpty()) {
        return;
      }
      long currentNanos = getRetentionNanos(replicas);
      long reachNanos = getReachNanos(selectLongestReplicas(replicas));
      if (nanos < reachNanos && (currentNanos < 0 || nanos < currentNanos)) {
        warnings.add(
            "%s reaches back %s, and retention=%s deletes its older delivered records. A revert does not restore them"
                .formatted(nodeId, formatDuration(reachNanos), formatDuration(nanos)));
      }
      replicas.stream()
          .filter(replica -> nanos > 0 && getMissingBytes(replica) > 0)
          .max(Comparator.comparingDouble(this::getMissingBytes))
          .ifPresent(replica -> warnings.add(describeShortage(replica, nanos)));
    });
    return warnings;
  }

  /** Returns the warning for the deletion of an ingestor, unless it retains nothing. */
  Optional<String> describeDeletion(String nodeId) {
    long reachNanos = getReachNanos(selectLongestReplicas(getReplicas(nodeId)));
    return reachNanos == 0
        ? Optional.empty()
        : Optional.of(
            "%s reaches back %s, and a replay reads those records only once an ingestor has its id again, or names it in renamedFrom in this change"
                .formatted(nodeId, formatDuration(reachNanos)));
  }

  private String describeShortage(Replica replica, long nanos) {
    return "The disks cannot hold retention=%s of %s: at the current rates, the ingestors on %s need %s for their retention, and it has %s. The oldest records of the largest pipeline will be dropped early"
        .formatted(
            formatDuration(nanos),
            replica.usage.nodeId(),
            replica.server,
            ByteSizes.formatSize(
                requiredBytesByServer.getOrDefault(replica.server, 0.0).longValue()),
            ByteSizes.formatSize(replica.usage.capacityBytes()));
  }

  private double getMissingBytes(Replica replica) {
    return requiredBytesByServer.getOrDefault(replica.server, 0.0) - replica.usage.capacityBytes();
  }

  /** A long history gives the mean rate, which a burst or an idle moment does not distort. */
  private double estimateRequiredBytes(RetentionUsage usage) {
    long nanos =
        Math.max(0, plannedNanosByNode.getOrDefault(usage.nodeId(), usage.retentionNanos()));
    double currentRate =
        bytesPerSecondByLogId.getOrDefault(usage.logId(), 0L)
            * (usage.storedRatio() == 0 ? DEFAULT_STORED_RATIO : usage.storedRatio());
    double meanRate = usage.reachNanos() == 0 ? 0 : usage.sizeBytes() * 1e9 / usage.reachNanos();
    return Math.max(currentRate, meanRate) * nanos / 1e9;
  }

  private List<Replica> getReplicas(String nodeId) {
    return replicasByNode.getOrDefault(nodeId, List.of());
  }

  private static long getRetentionNanos(List<Replica> replicas) {
    return Collections.max(replicas, Comparator.comparingLong(replica -> replica.usage.logId()))
        .usage
        .retentionNanos();
  }

  /** Returns one replica of each log. A replay reads from whichever has an entry. */
  private static List<RetentionUsage> selectLongestReplicas(List<Replica> replicas) {
    BinaryOperator<RetentionUsage> selectLonger =
        BinaryOperator.maxBy(
            Comparator.comparing(RetentionUsage::isComplete)
                .thenComparingLong(RetentionUsage::reachNanos));
    return List.copyOf(
        replicas.stream()
            .map(Replica::usage)
            .collect(Collectors.toMap(RetentionUsage::logId, usage -> usage, selectLonger))
            .values());
  }

  /** A log that has all its records, such as a new partition, does not limit the reach. */
  private static long getReachNanos(List<RetentionUsage> logs) {
    return logs.stream()
        .filter(log -> !log.isComplete())
        .mapToLong(RetentionUsage::reachNanos)
        .min()
        .orElseGet(() -> logs.stream().mapToLong(RetentionUsage::reachNanos).max().orElse(0));
  }

  private static List<String> listServers(
      List<Replica> replicas, Predicate<RetentionUsage> isIncluded) {
    return replicas.stream()
        .filter(replica -> isIncluded.test(replica.usage))
        .map(Replica::server)
        .distinct()
        .toList();
  }

  private static String formatDuration(long nanos) {
    return Duration.ofSeconds(Math.ceilDiv(nanos, 1_000_000_000L))
        .toString()
        .substring("PT".length())
        .toLowerCase(Locale.ROOT);
  }
}
