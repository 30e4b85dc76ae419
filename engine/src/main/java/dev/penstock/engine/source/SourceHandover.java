package dev.penstock.engine.source;

import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.partition.LocalPartitions;
import dev.penstock.engine.partition.Partition;
import dev.penstock.engine.protocol.ShareMessage;
import dev.penstock.engine.state.SourceState;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Lets a new ingestor continue from the source of one that the same change deletes. Its partition 0
 * copies their positions and hashes before it appends its first barrier. The change is pending
 * until then, so the deleted ingestor's log still exists.
 *
 * <p>Without such a successor, the deleted source acknowledges what it has appended before its
 * barrier is reported to the leader, so that a failover repeats the attempt. Gates do not wait.
 * Used only on the event loop.
 */
final class SourceHandover {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long FINISH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Handover(
      Partition partition,
      long revision,
      String subscription,
      Set<Long> awaitedIds,
      Runnable appendBarrier) {}

  private final EventLoop loop;
  private final LocalPartitions partitions;
  private final Connectors connectors;
  private final BiConsumer<Long, ShareMessage> sender;
  private final Map<Long, Handover> handovers = new TreeMap<>();

  /** The deleted partitions for whose progress a successor has asked. */
  private final Set<Long> succeededIds = new HashSet<>();

  SourceHandover(
      EventLoop loop,
      LocalPartitions partitions,
      Connectors connectors,
      BiConsumer<Long, ShareMessage> sender) {
    this.loop = loop;
    this.partitions = partitions;
    this.connectors = connectors;
    this.sender = sender;
  }

  /** Runs {@code appendBarrier} once a new partition has what it continues from, if anything. */
  void runAfterHandover(
      SliceItem.PendingChange change, Partition partition, Runnable appendBarrier) {
    long logId = partition.getLog().getLogId();
    String subscription = findSubscription(partition);
    Set<Long> deletedIds = new TreeSet<>();
    if (subscription != null) {
      change.barriers().stream()
          .filter(barrier -> barrier.ingestor() == null)
          .forEach(barrier -> deletedIds.add(barrier.ingestorKey()));
    }
    if (subscription == null || deletedIds.isEmpty()) {
      appendBarrier.run();
    } else if (!handovers.containsKey(logId)) {
      handovers.put(
          logId,
          new Handover(partition, change.revision(), subscription, deletedIds, appendBarrier));
      sendRequests(logId, MIN_RETRY_NANOS);
    }
  }

  /** Runs {@code report} once a deleted partition's source has finished, or after a timeout. */
  void runAfterFinish(Partition deleted, Runnable report) {
    JsonNode source = findSource(deleted);
    if (source == null || succeededIds.contains(deleted.getLog().getLogId())) {
      report.run();
      return;
    }
    EventLoop.Timer timeout = loop.schedule(FINISH_TIMEOUT_NANOS, report);
    connectors.finishSource(
        createFinalState(deleted, source),
        () ->
            loop.execute(() -> {
              timeout.cancel();
              report.run();
            }));
  }

  static SourceConnection.FinalState createFinalState(Partition partition, JsonNode source) {
    SourceState state = partition.getLog().getWriter().getState().getSource();
    return new SourceConnection.FinalState(
        partition.getLog().getItem().nodeId(),
        source,
        state.copyPositions(),
        state.getMessages().copyHashes());
  }

  void cancelHandover(long logId) {
    succeededIds.remove(logId);
    handovers.remove(logId);
  }

  /** Answers only after the deleting barrier has committed, since the source stops there. */
  void answerRequest(ShareMessage.ProgressRequest request, Consumer<ShareMessage> reply) {
    Partition deleted = partitions.findPartition(request.deletedId());
    if (deleted == null) {
      return;
    }
    boolean isSuccessor = request.subscription().equals(findSubscription(deleted));
    if (isSuccessor) {
      succeededIds.add(request.deletedId());
    }
    if (deleted.getDurableRevision() >= request.revision()) {
      List<StateUpdate> updates =
          isSuccessor
              ? deleted.getLog().getWriter().getState().getSource().captureProgress()
              : List.of();
      reply.accept(new ShareMessage.Progress(request.deletedId(), request.successorId(), updates));
    }
  }

  void applyProgress(ShareMessage.Progress progress) {
    Handover handover = handovers.get(progress.successorId());
    if (handover == null
        || handover.partition.getRevision() > 0
        || !handover.awaitedIds.remove(progress.deletedId())) {
      return;
    }
    if (!progress.updates().isEmpty()) {
      handover.partition.getLog().getWriter().appendUpdates(progress.updates(), true);
      handover.awaitedIds.clear();
    }
    if (handover.awaitedIds.isEmpty()) {
      handovers.remove(progress.successorId());
      handover.appendBarrier.run();
    }
  }

  private void sendRequests(long logId, long retryNanos) {
    Handover handover = handovers.get(logId);
    if (handover == null || handover.partition.getRevision() > 0) {
      handovers.remove(logId); // An operator may have forced the activation.
      return;
    }
    for (long deletedId : List.copyOf(handover.awaitedIds)) {
      sender.accept(
          deletedId,
          new ShareMessage.ProgressRequest(
              deletedId, logId, handover.revision, handover.subscription));
    }
    loop.schedule(retryNanos, () -> sendRequests(logId, Math.min(MAX_RETRY_NANOS, 2 * retryNanos)));
  }

  private @Nullable String findSubscription(Partition partition) {
    JsonNode source = findSource(partition);
    return source == null
        ? null
        : connectors.getSubscription(partition.getLog().getItem().nodeId(), source);
  }

  /** Returns the source that this partition runs, which only partition 0 does. */
  private static @Nullable JsonNode findSource(Partition partition) {
    long logId = partition.getLog().getLogId();
    String definitionJson = partition.getLog().getItem().definitionJson();
    if (FlowNode.getNodeKey(logId) != logId || !definitionJson.contains("\"source\"")) {
      return null;
    }
    JsonNode source = JsonMapper.shared().readTree(definitionJson).path("source");
    return source.isObject() ? source : null;
  }
}
