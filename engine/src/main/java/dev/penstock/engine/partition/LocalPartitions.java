package dev.penstock.engine.partition;

import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.owner.LocalLogs;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The partitions that serve on this server, and the requests that wait for one to start. */
public final class LocalPartitions implements Partitions {
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long EXPIRY_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final String LOST_ERROR =
      "The partition's log is lost, so it accepts no records; delete the ingestor and create it again";

  private final EventLoop loop;
  private final LogLinks links;
  private final LocalLogs logs;
  private final Consumer<Report> reports;
  private final Activation activation;
  private final ReceiptHandover handover;
  private final ShareExchange exchange;
  private final ProducerBudget budget;
  private final Map<Long, Partition> partitions = new HashMap<>();
  private final Map<Long, SliceItem.PendingChange> prefetchesByRevision = new HashMap<>();

  /** The entry points bound the bytes that they have in flight, and so these lists. */
  private final Map<Long, List<Runnable>> waiting = new HashMap<>();

  /** Keeps the append of a released task from waiting a second time. */
  private boolean isReleasing;

  public LocalPartitions(
      EventLoop loop,
      Network network,
      LogLinks links,
      LocalLogs logs,
      Consumer<Report> reports,
      long maxReceiptBytes) {
    this.loop = loop;
    this.links = links;
    this.logs = logs;
    this.reports = reports;
    budget = new ProducerBudget(loop, logs, maxReceiptBytes);
    loop.schedule(EXPIRY_INTERVAL_NANOS, this::removeExpiredProducers);
    activation = new Activation(loop, network, partitions, reports);
    exchange = new ShareExchange(loop, network, this, partitions);
    handover = new ReceiptHandover(loop, network, partitions, activation::findPrimary);
    activation.setFirstBarrierHook((change, partition, appendBarrier) ->
        handover.runAfterHandover(
            change,
            partition,
            () -> {
              appendBarrier.run();
              releaseWaiting(partition.getLog().getLogId());
            }));
  }

  public void putChange(SliceItem.PendingChange change) {
    if (change.isPrefetch()) {
      prefetchesByRevision.put(change.revision(), change);
      partitions.values().forEach(partition -> startPrefetch(change, partition));
    } else {
      prefetchesByRevision.remove(change.revision());
      activation.putChange(change);
    }
  }

  public void removeChange(long revision) {
    prefetchesByRevision.remove(revision);
    activation.removeChange(revision);
  }

  private void startPrefetch(SliceItem.PendingChange change, Partition partition) {
    Report report = new Report.SuccessorReady(partition.getLog().getLogId());
    handover.startPrefetch(
        change,
        partition,
        () -> partition.getLog().getWriter().runAfterCommit(() -> reports.accept(report)));
  }

  public Activation getActivation() {
    return activation;
  }

  @Override
  public void append(AppendRequest request, Consumer<AppendResult> callback) {
    runAfterRecovery(
        request.partitionId(),
        () -> {
          Partition partition = findOpenPartition(request.partitionId());
          if (partition == null || handover.delaysRequest(request)) {
            refuse(callback);
          } else {
            partition.getLog().countRequest();
            partition.append(request, callback);
          }
        });
  }

  @Override
  public void runAfterRecovery(long partitionId, Runnable task) {
    boolean mustWait = findOpenPartition(partitionId) == null || waiting.containsKey(partitionId);
    if (mustWait && !isReleasing && logs.isAssignedPrimary(partitionId)) {
      waiting.computeIfAbsent(partitionId, this::startWaiting).add(task);
    } else {
      task.run();
    }
  }

  private @Nullable Partition findOpenPartition(long partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition != null && partition.getRevision() > 0 ? partition : null;
  }

  /** Records where a log's primary is; null if this server no longer needs to know. */
  public void setPrimary(long logId, @Nullable String primary) {
    activation.setPrimary(logId, primary);
    exchange.setPrimary(logId, primary);
  }

  @Override
  public boolean isAssignedPrimary(long partitionId) {
    return logs.isAssignedPrimary(partitionId);
  }

  @Override
  public Barrier.@Nullable IngestorLogic getLogic(long partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null
        ? null
        : partition.getLog().getWriter().getState().getPartition().getLogic();
  }

  public @Nullable Partition findPartition(long partitionId) {
    return partitions.get(partitionId);
  }

  /** Adds an error for each partition whose log is lost. */
  public void collectStatuses(@Nullable String nodeId, List<Inspector.TaskStatus> statuses) {
    partitions.forEach((partitionId, partition) -> {
      String id = partition.getLog().getItem().nodeId();
      if ((partition.isLost() || partition.isClosedAfterLoss())
          && (nodeId == null || nodeId.equals(id))) {
        long generation = partition.getLog().getWriter().getGeneration();
        statuses.add(
            new Inspector.TaskStatus(
                partitionId, id, generation, 0, 0, 0, 0, List.of(), LOST_ERROR));
      }
    });
  }

  public void onServing(ServingLog log) {
    Partition partition = new Partition(loop, log, links, exchange, budget);
    partitions.put(log.getLogId(), partition);
    requestRecoveryIfLost(partition, reports);
    handover.startForcedHandovers(partition, activation::findCurrentPrimary);
    prefetchesByRevision.values().forEach(change -> startPrefetch(change, partition));
    activation.onServing(partition);
    releaseWaiting(log.getLogId());
  }

  /** Applies a new version of a log's slice item. */
  public void onItemChanged(long logId) {
    activation.onItemChanged(logId);
    Partition partition = partitions.get(logId);
    if (partition != null) {
      handover.startForcedHandovers(partition, activation::findCurrentPrimary);
    }
  }

  /** Reports each lost partition that has no recovery. */
  public void requestRecoveries(Consumer<Report> receiver) {
    partitions.values().forEach(partition -> requestRecoveryIfLost(partition, receiver));
  }

  private void requestRecoveryIfLost(Partition partition, Consumer<Report> receiver) {
    if (partition.isLost()) {
      partition.getLog().requestRecovery(receiver);
    }
  }

  public void onDeposed(ServingLog log) {
    exchange.removeSender(log.getLogId());
    handover.cancelHandover(log.getLogId());
    Objects.requireNonNull(partitions.remove(log.getLogId())).close();
  }

  private void removeExpiredProducers() {
    if (loop.getShard().getCount() > 1) {
      budget.measureMemory();
    }
    removeExpiredProducers(new ArrayDeque<>(partitions.keySet()));
  }

  /** Each step removes a bounded number of one partition's producers. */
  private void removeExpiredProducers(ArrayDeque<Long> partitionIds) {
    while (!partitionIds.isEmpty()) {
      long partitionId = partitionIds.remove();
      Partition partition = partitions.get(partitionId);
      if (partition != null && partition.removeExpiredProducers()) {
        loop.schedule(EXPIRY_STEP_NANOS, () -> removeExpiredProducers(partitionIds));
        partitionIds.add(partitionId);
        return;
      }
    }
    loop.schedule(EXPIRY_INTERVAL_NANOS, this::removeExpiredProducers);
  }

  private List<Runnable> startWaiting(long partitionId) {
    List<Runnable> requests = new ArrayList<>();
    loop.schedule(
        MAX_WAIT_NANOS,
        () -> {
          if (!requests.isEmpty()) {
            releaseWaiting(partitionId);
          }
        });
    return requests;
  }

  private void releaseWaiting(long partitionId) {
    List<Runnable> requests = waiting.remove(partitionId);
    if (requests == null) {
      return;
    }
    isReleasing = true;
    requests.forEach(Runnable::run);
    isReleasing = false;
    requests.clear();
  }

  private static void refuse(Consumer<AppendResult> callback) {
    callback.accept(
        new AppendResult.Refused(
            Reason.NOT_PRIMARY, "This server is not the partition's primary", -1));
  }
}
