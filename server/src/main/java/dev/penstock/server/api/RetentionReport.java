package dev.penstock.server.api;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** What the replicas of one node's logs retain. */
final class RetentionReport {
  private record Replica(String server, Inspector.RetentionUsage usage) {}

  private final List<Replica> replicas;

  RetentionReport(NodePlacement node, ClusterSample sample) {
    replicas =
        sample.getRetentions(node.nodeId()).entrySet().stream()
            .flatMap(
                entry -> entry.getValue().stream().map(usage -> new Replica(entry.getKey(), usage)))
            .toList();
  }

  /** Adds {@code retention} to the node's {@code document}, unless it retains nothing. */
  void putRetention(ObjectNode document) {
    if (replicas.isEmpty()) {
      return;
    }
    Map<Long, Long> bytesByLogId = new TreeMap<>();
    replicas.forEach(replica ->
        bytesByLogId.merge(replica.usage().logId(), replica.usage().sizeBytes(), Math::max));
    ObjectNode retention =
        document
            .putObject("retention")
            .put("seconds", toSeconds(replicas.getFirst().usage().retentionNanos()))
            .put("oldestAgeSeconds", toSeconds(getOldestAgeNanos()))
            .put("sizeBytes", bytesByLogId.values().stream().mapToLong(Long::longValue).sum());
    Documents.putStrings(
        retention, "evictingServers", listServers(Inspector.RetentionUsage::evicted));
    Documents.putStrings(
        retention, "backfillingServers", listServers(Inspector.RetentionUsage::backfilling));
  }

  /**
   * Returns how far back a replay reaches. A young log, such as a new partition, limits that only
   * if it has evicted entries.
   */
  private long getOldestAgeNanos() {
    Map<Long, Long> agesByLogId = new TreeMap<>();
    replicas.forEach(replica ->
        agesByLogId.merge(replica.usage().logId(), replica.usage().oldestAgeNanos(), Math::min));
    return replicas.stream()
        .filter(replica -> replica.usage().evicted())
        .map(replica -> replica.usage().oldestAgeNanos())
        .min(Long::compare)
        .orElseGet(() -> Collections.max(agesByLogId.values()));
  }

  /** Describes the replica that the disk budget has shortened most, or returns null. */
  @Nullable String findWarning() {
    return replicas.stream()
        .filter(replica -> replica.usage().evicted())
        .min(Comparator.comparingLong(replica -> replica.usage().oldestAgeNanos()))
        .map(replica ->
            "The retention budget of %s is full, so it holds only the last %d s of retention=%d s: limitBytes=%d. Add disk space or shorten the retention"
                .formatted(
                    replica.server(),
                    toSeconds(replica.usage().oldestAgeNanos()),
                    toSeconds(replica.usage().retentionNanos()),
                    replica.usage().limitBytes()))
        .orElse(null);
  }

  private List<String> listServers(Predicate<Inspector.RetentionUsage> isIncluded) {
    return replicas.stream()
        .filter(replica -> isIncluded.test(replica.usage()))
        .map(Replica::server)
        .distinct()
        .toList();
  }

  private static long toSeconds(long nanos) {
    return TimeUnit.NANOSECONDS.toSeconds(nanos);
  }
}
