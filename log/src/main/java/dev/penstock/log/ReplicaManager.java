package dev.penstock.log;

import dev.penstock.log.storage.LogStore;
import dev.penstock.log.storage.StoredLog;
import dev.penstock.runtime.Disk;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.agrona.collections.LongHashSet;

/** The {@link LogService} of one server. Used only on the event loop. */
public final class ReplicaManager implements LogService {
  private final ServerContext context;
  private final Map<Long, Replica> replicas = new LinkedHashMap<>();

  private final LogExporter exporter;
  private final LogImporter importer;

  /** This process has forgotten these logs, so it no longer counts as their founder. */
  private final LongHashSet removedLogIds = new LongHashSet();

  /**
   * Recovers the replicas on {@code disk}, blocking until that is done.
   *
   * @param disk a directory that nothing else uses
   * @param incarnation a random number that identifies this start of the process
   * @throws UncheckedIOException if the disk fails or holds an unknown format version
   */
  public ReplicaManager(
      EventLoop loop,
      Network network,
      Disk disk,
      long incarnation,
      LogConfig config,
      Listener listener) {
    LogStore store;
    try {
      store = new LogStore(loop, disk, config.storage(), new StoreListener());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot recover the logs: " + e.getMessage(), e);
    }
    Transport transport =
        new Transport(loop, network, incarnation, config, store::flush, this::receiveMessage);
    context =
        new ServerContext(
            loop,
            network.getLocalName(),
            incarnation,
            config,
            store,
            transport,
            new Backfiller(loop, store, transport, incarnation),
            listener);
    for (StoredLog log : store.getLogs()) {
      replicas.put(log.getLogId(), new Replica(context, log, false));
    }
    exporter = new LogExporter(loop, replicas);
    importer = new LogImporter(store, replicas.keySet());
  }

  public LogExporter getExporter() {
    return exporter;
  }

  public LogImporter getImporter() {
    return importer;
  }

  /** Returns how long the unfinished write and its sync have taken, or 0. Thread-safe. */
  public long getWriteAgeNanos() {
    return context.store().getWriteAgeNanos();
  }

  /** See {@link LogStore#pollDiskFull}. Thread-safe. */
  public boolean pollDiskFull() {
    return context.store().pollDiskFull();
  }

  /** See {@link LogStore#chargeExternalFiles}. */
  public void chargeExternalFiles(LongSupplier sizeBytes) {
    context.store().chargeExternalFiles(sizeBytes);
  }

  @Override
  public void applyAssignment(LogAssignment assignment) {
    if (!assignment.replicas().contains(assignment.primary())) {
      throw new IllegalArgumentException("The primary is not a replica: " + assignment);
    }
    context.store().startReclamation();
    long logId = assignment.logId();
    Replica replica = replicas.get(logId);
    if (replica == null) {
      boolean isFounder =
          Objects.equals(assignment.founders().get(context.name()), context.incarnation())
              && !removedLogIds.contains(logId);
      exporter.deleteRemovedLog(logId);
      StoredLog imported = importer.takeLog(assignment);
      replica =
          imported == null
              ? new Replica(context, context.store().createLog(logId), isFounder)
              : new Replica(context, imported, true);
      replicas.put(logId, replica);
    }
    replica.applyAssignment(assignment);
  }

  @Override
  public void removeLog(long logId) {
    Replica replica = replicas.remove(logId);
    if (replica != null) {
      removedLogIds.add(logId);
      replica.close();
      exporter.deleteAfterCopy(replica);
    }
  }

  @Override
  public LogRetention getRetention(long logId) {
    return Objects.requireNonNull(replicas.get(logId)).getRetention();
  }

  @Override
  public void removeUnassignedLogs() {
    context.store().startReclamation();
    for (Replica replica : List.copyOf(replicas.values())) {
      if (!replica.isAssigned()) {
        removeLog(replica.getLogId());
      }
    }
  }

  @Override
  public boolean hasLogs() {
    return !replicas.isEmpty();
  }

  @Override
  public List<LogStatus> getStatuses() {
    List<LogStatus> statuses = new ArrayList<>();
    for (Replica replica : replicas.values()) {
      LogStatus status = replica.getStatus();
      if (status != null) {
        statuses.add(status);
      }
    }
    return statuses;
  }

  private void receiveMessage(Peer sender, long senderIncarnation, ReplicationMessage message) {
    context.store().startReclamation();
    Replica replica = replicas.get(message.logId());
    if (message instanceof ReplicationMessage.FetchRetained fetch) {
      context
          .backfiller()
          .handleFetch(sender, replica == null ? null : replica.getRetention(), fetch);
    } else if (message instanceof ReplicationMessage.FetchedRetained fetched) {
      context.backfiller().handleFetched(sender, fetched);
    } else if (replica != null) {
      replica.handleMessage(sender, senderIncarnation, message);
    } else if (message instanceof ReplicationMessage.Request request) {
      // Only an assignment creates a replica: a stale primary must not revive a removed one.
      sender.sendMessage(new ReplicationMessage.Refuse(request.logId(), request.session(), -1));
    }
  }

  private final class StoreListener implements LogStore.Listener {
    @Override
    public void onCorruption(long logId) {
      Replica replica = replicas.get(logId);
      if (replica != null) {
        replica.handleCorruption();
      }
    }

    @Override
    public void onSpaceChanged() {
      replicas.values().forEach(Replica::handleSpaceChange);
      exporter.handleSpaceChange();
    }
  }
}
