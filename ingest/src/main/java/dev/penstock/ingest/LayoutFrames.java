package dev.penstock.ingest;

import dev.penstock.client.protocol.Frame;
import dev.penstock.ingest.ClusterDirectory.Lookup;
import java.util.concurrent.TimeUnit;

/** Chooses what a native producer is told of its ingestor's partitions. */
final class LayoutFrames {
  private static final int BATCH_INTERVAL_MICROS = 2_000;

  /**
   * A producer that cannot change its partitions stops at the first current layout with other ones.
   * For this long after the change it gets none, so that it collects its outstanding receipts, also
   * through a failover of a parent.
   */
  private static final long RECEIPT_GRACE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private LayoutFrames() {}

  static Frame.Layout createLayout(IngestorRoute route, boolean isCurrent) {
    return new Frame.Layout(
        isCurrent,
        BATCH_INTERVAL_MICROS,
        route.schema(),
        route.keyField(),
        route.firstPartitionId(),
        route.primaries().stream().map(IngestorRoute.Server::nativeAddress).toList(),
        route.replicas().stream().map(IngestorRoute.Server::nativeAddress).toList(),
        new Frame.Ancestry(
            route.rootKey(),
            route.layoutNumber(),
            route.parents().stream().map(IngestorRoute.Parent::firstPartitionId).toList()));
  }

  /**
   * Returns the answer to a producer that cannot change its partitions.
   *
   * @param usedPartitionId a partition to which the connection has sent, or 0
   */
  static Frame createFixedLayout(
      String ingestorId, Lookup.Found found, long usedPartitionId, long epochNanos) {
    IngestorRoute route = found.route();
    boolean isInGrace =
        route.parents().stream()
            .anyMatch(parent -> Math.abs(epochNanos - parent.closedNanos()) < RECEIPT_GRACE_NANOS);
    if (route.hasPartition(usedPartitionId)) {
      return createLayout(route, found.current());
    }
    IngestorRoute parent = route.findLayout(usedPartitionId);
    if (parent == null) {
      return createLayout(route, found.current() && !isInGrace);
    }
    return isInGrace
        ? createLayout(parent, found.current())
        : new Frame.Failure(
            Frame.Status.INGESTOR_NOT_FOUND,
            "Ingestor %s now has partitions=%d, which this client cannot follow; open a new producer and send the unacknowledged records again"
                .formatted(ingestorId, route.primaries().size()));
  }
}
