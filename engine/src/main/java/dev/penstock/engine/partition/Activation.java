package dev.penstock.engine.partition;

import dev.penstock.engine.protocol.ActivationMessage;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends the barriers of committed changes and finds out when each change is active: when its
 * barrier is durable in every participant. The participants' primaries tell each other, so a gate
 * reopens after one message and without the control plane.
 */
public final class Activation {
  /** In a wider change, peers exchange messages along a tree, and only if the leader is late. */
  private static final int MAX_IMMEDIATE_PEER_COUNT = 16;

  private static final long FALLBACK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A coordinator opens a session with every participant, so it first gives the leader 1 s. */
  private static final int COORDINATOR_RETRY_COUNT = 4;

  private static final int MAX_REMEMBERED_REVISION_COUNT = 4096;

  /** Decides when a new partition appends its first barrier. */
  interface FirstBarrierHook {
    void runWhenReady(SliceItem.PendingChange change, Partition partition, Runnable appendBarrier);
  }

  /** What this server knows of a change that is not known to be active. */
  private static final class Progress {
    final Set<Long> durablePartitionIds = new HashSet<>();
    final Set<Long> drainedPartitionIds = new HashSet<>();
    SliceItem.@Nullable PendingChange change;
    @Nullable String informant;
    boolean isAnnouncementScheduled;
    int retryCount;

    /**
     * The servers that have asked for a reply, among which is a coordinator that has taken over.
     */
    final Set<String> askingServers = new TreeSet<>();
  }

  private final EventLoop loop;
  private final String localName;
  private final Network network;
  private final Network.Endpoint<ActivationMessage> peers;
  private final Map<Long, Partition> partitions;
  private final Consumer<Report> reports;
  private final TreeMap<Long, SliceItem.PendingChange> sliceChanges = new TreeMap<>();
  private final TreeMap<Long, Progress> pending = new TreeMap<>();
  private final TreeSet<Long> activeRevisions = new TreeSet<>();
  private final Map<Long, String> primaries = new HashMap<>();

  /** By revision, the partitions that have drained since its last {@code Drained} message. */
  private final Map<Long, Set<Long>> unannouncedDrains = new HashMap<>();

  private FirstBarrierHook firstBarrierHook = (_, _, appendBarrier) -> appendBarrier.run();

  Activation(
      EventLoop loop, Network network, Map<Long, Partition> partitions, Consumer<Report> reports) {
    this.loop = loop;
    this.localName = network.getLocalName();
    this.network = network;
    this.peers = network.openEndpoint(ActivationMessage.class, this::onMessage);
    this.partitions = partitions;
    this.reports = reports;
    warmUp();
  }

  /** Activates an empty revision 0, so that no gate is closed while the JVM links this code. */
  private void warmUp() {
    SliceItem.PendingChange change =
        new SliceItem.PendingChange(
            0, List.of(), List.of(), Map.of(), Map.of(), false, false, false);
    announce(change, getProgress(0), false);
    onMessage(localName, new ActivationMessage.ChangeRecord(0, change));
  }

  void setFirstBarrierHook(FirstBarrierHook hook) {
    firstBarrierHook = hook;
  }

  String findPrimary(SliceItem.Location location) {
    return primaries.getOrDefault(location.logId(), location.primary());
  }

  @Nullable String findCurrentPrimary(long logId) {
    return primaries.get(logId);
  }

  void setPrimary(long logId, @Nullable String primary) {
    primaries.compute(logId, (_, _) -> primary);
  }

  public void putChange(SliceItem.PendingChange change) {
    sliceChanges.put(change.revision(), change);
    startChange(change);
  }

  public void removeChange(long revision) {
    sliceChanges.remove(revision);
  }

  /** Applies the active revision and the lost or forced barriers in a partition's slice item. */
  public void onItemChanged(long partitionId) {
    Partition partition = partitions.get(partitionId);
    if (partition != null) {
      partition.getOutageRecorder().onItemChanged();
    }
    if (partition != null && partition.getLog().getItem().activeRevision() > 0) {
      partition.appendMissingBarriers();
      long revision = partition.getLog().getItem().activeRevision();
      partition.getLog().publishActiveRevision(partitionId, revision);
      markActive(revision);
    }
  }

  /** Adds a report for each barrier that the leader may still be waiting for. */
  public void collectReports(List<Report> collected) {
    partitions.forEach((partitionId, partition) -> {
      if (partition.getDurableRevision() > partition.getLog().getItem().activeRevision()) {
        collected.add(new Report.BarrierDurable(partitionId, partition.getDurableRevision()));
      }
      reportIfDispensable(partition, collected::add);
    });
  }

  void onServing(Partition partition) {
    long partitionId = partition.getLog().getLogId();
    onItemChanged(partitionId);
    reportIfDispensable(partition, reports);
    if (partition.getDurableRevision() > partition.getLog().getItem().activeRevision()) {
      onDurable(partition, partition.getDurableRevision());
    }
    for (SliceItem.PendingChange change : sliceChanges.values()) {
      for (Barrier barrier : change.barriers()) {
        if (barrier.ingestorKey() == FlowNode.getNodeKey(partitionId)) {
          startBarrier(
              change, barrier, partition, key -> findPartitionedIngestors(change).contains(key));
        }
      }
    }
  }

  private void startChange(SliceItem.PendingChange change) {
    Map<Long, Barrier> barriers = new HashMap<>();
    change.barriers().forEach(barrier -> barriers.put(barrier.ingestorKey(), barrier));
    if (!activeRevisions.contains(change.revision())) {
      getProgress(change.revision()).change = change;
    }
    Set<Long> partitionedKeys = findPartitionedIngestors(change);
    for (Partition partition : List.copyOf(partitions.values())) {
      Barrier barrier = barriers.get(FlowNode.getNodeKey(partition.getLog().getLogId()));
      if (barrier != null) {
        startBarrier(change, barrier, partition, partitionedKeys::contains);
      }
    }
    checkProgress(change.revision());
  }

  private void startBarrier(
      SliceItem.PendingChange change,
      Barrier barrier,
      Partition partition,
      LongPredicate isPartitioned) {
    Runnable onDurable = () -> onDurable(partition, barrier.revision());
    if (partition.needsDrain(barrier) && isPartitioned.test(barrier.ingestorKey())) {
      partition.startDrain(barrier, () -> onDrained(change, partition), onDurable);
    } else if (partition.getRevision() == 0 && !partition.isLost()) {
      firstBarrierHook.runWhenReady(
          change,
          partition,
          () -> {
            if (barrier.followsWindows()
                || change.barriers().stream().anyMatch(other -> other.ingestor() == null)) {
              partition.getWriter().markAsReplacement();
            }
            partition.appendBarrier(barrier, onDurable);
          });
    } else {
      partition.appendBarrier(barrier, onDurable);
    }
  }

  /** Partitions drain together, so one message to each server reports all that have by then. */
  private void onDrained(SliceItem.PendingChange change, Partition partition) {
    unannouncedDrains
        .computeIfAbsent(
            change.revision(),
            _ -> {
              loop.execute(() -> announceDrains(change));
              return new TreeSet<>();
            })
        .add(partition.getLog().getLogId());
  }

  private void announceDrains(SliceItem.PendingChange change) {
    Set<Long> partitionIds = Objects.requireNonNull(unannouncedDrains.remove(change.revision()));
    ActivationMessage message =
        new ActivationMessage.Drained(change.revision(), List.copyOf(partitionIds));
    getSiblingPeers(change, partitionIds.stream()).forEach(server -> send(server, message));
    onMessage(localName, message);
  }

  /** Returns the other servers that have a participant of the ingestor of one of the partitions. */
  private Set<String> getSiblingPeers(SliceItem.PendingChange change, Stream<Long> partitionIds) {
    Set<Long> ingestorKeys = partitionIds.map(FlowNode::getNodeKey).collect(Collectors.toSet());
    return getPeers(
        change.participants().stream()
            .filter(location -> ingestorKeys.contains(FlowNode.getNodeKey(location.logId())))
            .toList());
  }

  /** Returns the keys of the ingestors that have several participants. */
  private static Set<Long> findPartitionedIngestors(SliceItem.PendingChange change) {
    Set<Long> seenKeys = new HashSet<>();
    Set<Long> repeatedKeys = new HashSet<>();
    for (SliceItem.Location location : change.participants()) {
      long ingestorKey = FlowNode.getNodeKey(location.logId());
      if (!seenKeys.add(ingestorKey)) {
        repeatedKeys.add(ingestorKey);
      }
    }
    return repeatedKeys;
  }

  /** A partition whose barrier is durable gives no verdict under the old schema either. */
  private void finishDrains(SliceItem.PendingChange change, Progress progress) {
    Set<Long> undrainedIngestorKeys =
        change.participants().stream()
            .map(SliceItem.Location::logId)
            .filter(id ->
                !progress.drainedPartitionIds.contains(id)
                    && !progress.durablePartitionIds.contains(id))
            .map(FlowNode::getNodeKey)
            .collect(Collectors.toSet());
    for (Partition partition : List.copyOf(partitions.values())) {
      if (partition.getDrainingRevision() == change.revision()
          && !undrainedIngestorKeys.contains(FlowNode.getNodeKey(partition.getLog().getLogId()))) {
        partition.finishDrain();
      }
    }
  }

  private static void reportIfDispensable(Partition partition, Consumer<Report> receiver) {
    if (partition.isDispensable()) {
      long partitionId = partition.getLog().getLogId();
      long nextRecordNumber =
          partition
              .getLog()
              .getWriter()
              .getState()
              .getStream(partitionId)
              .head()
              .nextRecordNumber();
      receiver.accept(new Report.NoReceipts(partitionId, nextRecordNumber > 0));
    }
  }

  private void onDurable(Partition partition, long revision) {
    long partitionId = partition.getLog().getLogId();
    reportIfDispensable(partition, reports);
    reports.accept(new Report.BarrierDurable(partitionId, revision));
    if (activeRevisions.contains(revision)) {
      partition.getLog().publishActiveRevision(partitionId, revision);
      return;
    }
    Progress progress = getProgress(revision);
    progress.durablePartitionIds.add(partitionId);
    SliceItem.PendingChange change = progress.change;
    if (change != null && !progress.isAnnouncementScheduled) {
      progress.isAnnouncementScheduled = true;
      loop.execute(() -> {
        progress.isAnnouncementScheduled = false;
        if (getPeers(change.participants()).size() <= MAX_IMMEDIATE_PEER_COUNT) {
          announce(change, progress, false);
        }
        checkProgress(revision);
      });
    }
  }

  private void onMessage(String server, ActivationMessage message) {
    long revision = message.revision();
    switch (message) {
      case ActivationMessage.Active _ -> markActive(revision);
      case ActivationMessage.ChangeRecord record -> {
        if (!record.change().partial() || !sliceChanges.containsKey(revision)) {
          startChange(record.change());
        }
      }
      case ActivationMessage.ChangeRequest _ -> {
        Progress progress = pending.get(revision);
        if (progress != null && progress.change != null && !progress.change.partial()) {
          send(
              server,
              new ActivationMessage.ChangeRecord(revision, selectPart(progress.change, server)));
        }
      }
      case ActivationMessage.Drained drained -> {
        Progress progress = getProgress(revision);
        progress.drainedPartitionIds.addAll(drained.partitionIds());
        progress.informant = server;
        checkProgress(revision);
      }
      case ActivationMessage.Durable durable when activeRevisions.contains(revision) -> {
        if (durable.needsReply()) {
          send(server, new ActivationMessage.Active(revision));
        }
      }
      case ActivationMessage.Durable durable -> {
        Progress progress = getProgress(revision);
        progress.durablePartitionIds.addAll(durable.partitionIds());
        progress.informant = server;
        if (durable.needsReply()) {
          progress.askingServers.add(server);
          if (progress.change != null) {
            send(server, createDurable(progress.change, progress, false));
          }
        }
        checkProgress(revision);
      }
    }
  }

  private Progress getProgress(long revision) {
    return pending.computeIfAbsent(
        revision,
        _ -> {
          loop.schedule(FALLBACK_DELAY_NANOS, () -> retry(revision));
          return new Progress();
        });
  }

  /** Repeats the exchange while a partition on this server still waits for the change. */
  private void retry(long revision) {
    Progress progress = pending.get(revision);
    if (progress == null) {
      return;
    }
    SliceItem.PendingChange change = progress.change;
    if (change == null && progress.informant != null) {
      // If the request is lost, the informant's next retry names the change again.
      // Of a partial change, only the coordinator answers.
      Stream.concat(Stream.of(progress.informant), progress.askingServers.stream())
          .distinct()
          .forEach(server -> send(server, new ActivationMessage.ChangeRequest(revision)));
      progress.informant = null;
    } else if (change != null
        && (sliceChanges.containsKey(revision) || hasWaitingPartition(revision))) {
      progress.retryCount++;
      announce(change, progress, true);
      querySiblings(change, progress);
      partitions.values().forEach(Partition::reportIfDrained);
    } else {
      pending.remove(revision);
      return;
    }
    loop.schedule(RETRY_NANOS, () -> retry(revision));
  }

  /** Siblings need not be neighbors in a wide change, so a draining partition asks them itself. */
  private void querySiblings(SliceItem.PendingChange change, Progress progress) {
    if (!change.isCoordinator()
        && getPeers(change.participants()).size() <= MAX_IMMEDIATE_PEER_COUNT) {
      return;
    }
    ActivationMessage message = createDurable(change, progress, true);
    Stream<Long> drainingIds =
        partitions.values().stream()
            .filter(partition -> partition.getDrainingRevision() == change.revision())
            .map(partition -> partition.getLog().getLogId());
    getSiblingPeers(change, drainingIds).forEach(server -> send(server, message));
  }

  private boolean hasWaitingPartition(long revision) {
    return partitions.values().stream()
        .anyMatch(partition ->
            partition.getRevision() == revision || partition.getDrainingRevision() == revision);
  }

  private void announce(SliceItem.PendingChange change, Progress progress, boolean needsReply) {
    Set<String> servers = getPeers(change.participants());
    if (change.isCoordinator()) {
      if (progress.retryCount <= COORDINATOR_RETRY_COUNT) {
        return;
      }
    } else if (change.partial()) {
      if (servers.size() > MAX_IMMEDIATE_PEER_COUNT) {
        servers.clear();
      }
      servers.addAll(progress.askingServers);
    } else if (servers.size() > MAX_IMMEDIATE_PEER_COUNT) {
      servers =
          getPeers(
              ActivationTree.findNeighbors(
                  change.participants(),
                  location -> findPrimary(location).equals(localName),
                  localName));
    }
    if (!needsReply) {
      // The leader's answer takes one round trip, which is less than a handshake.
      servers.removeIf(server -> !network.isConnected(server));
    }
    ActivationMessage message = createDurable(change, progress, needsReply);
    servers.forEach(server -> send(server, message));
  }

  /** A coordinator names only its own partitions, because the others do not collect all. */
  private ActivationMessage createDurable(
      SliceItem.PendingChange change, Progress progress, boolean needsReply) {
    return new ActivationMessage.Durable(
        change.revision(),
        progress.durablePartitionIds.stream()
            .filter(id -> !change.isCoordinator() || partitions.containsKey(id))
            .toList(),
        needsReply);
  }

  /** Returns what the leader would have sent to {@code server} of its existing ingestors. */
  private SliceItem.PendingChange selectPart(SliceItem.PendingChange change, String server) {
    if (!change.isCoordinator()) {
      return change;
    }
    Set<Long> keys =
        change.participants().stream()
            .filter(location -> findPrimary(location).equals(server))
            .map(location -> FlowNode.getNodeKey(location.logId()))
            .collect(Collectors.toSet());
    return new SliceItem.PendingChange(
        change.revision(),
        change.participants().stream()
            .filter(location -> keys.contains(FlowNode.getNodeKey(location.logId())))
            .toList(),
        change.barriers().stream().filter(barrier -> keys.contains(barrier.ingestorKey())).toList(),
        Map.of(),
        Map.of(),
        true,
        false,
        false);
  }

  private Set<String> getPeers(List<SliceItem.Location> participants) {
    Set<String> servers = new TreeSet<>();
    participants.forEach(location -> servers.add(findPrimary(location)));
    servers.remove(localName);
    return servers;
  }

  private void checkProgress(long revision) {
    Progress progress = pending.get(revision);
    SliceItem.PendingChange change = progress == null ? null : progress.change;
    if (progress == null || change == null) {
      return;
    }
    if (!progress.drainedPartitionIds.isEmpty()) {
      finishDrains(change, progress);
    }
    if (!change.partial()
        && change.participants().stream()
            .allMatch(location -> progress.durablePartitionIds.contains(location.logId()))) {
      markActive(revision);
    }
  }

  private void markActive(long revision) {
    pending.remove(revision);
    if (!activeRevisions.add(revision)) {
      return;
    }
    if (activeRevisions.size() > MAX_REMEMBERED_REVISION_COUNT) {
      activeRevisions.pollFirst();
    }
    partitions.forEach((partitionId, partition) -> {
      if (partition.getRevision() == revision) {
        partition.getLog().publishActiveRevision(partitionId, revision);
      }
    });
  }

  private void send(String server, ActivationMessage message) {
    peers.send(server, Network.Lane.LIVE, message);
  }
}
