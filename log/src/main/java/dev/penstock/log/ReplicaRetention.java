package dev.penstock.log;

import dev.penstock.log.storage.RetainedEntries;
import dev.penstock.log.storage.StoredLog;
import java.util.Comparator;
import java.util.List;

/** The {@link LogRetention} of one replica. Used only on the event loop. */
final class ReplicaRetention implements LogRetention {
  private final ServerContext context;
  private final Backfiller backfiller;
  private final StoredLog log;
  private final RetainedEntries retained;
  private final Runnable onBackfillChange;
  private List<String> peers = List.of();
  private boolean wasBackfilling;

  ReplicaRetention(
      ServerContext context, Backfiller backfiller, StoredLog log, Runnable onBackfillChange) {
    this.context = context;
    this.backfiller = backfiller;
    this.log = log;
    this.onBackfillChange = onBackfillChange;
    retained = log.getRetained();
  }

  @Override
  public void retainFrom(String group, long offset) {
    retained.retainFrom(group, offset);
    checkMissingEntries();
  }

  @Override
  public long getRetainOffset() {
    return retained.getRetainOffset();
  }

  @Override
  public boolean isBackfilling() {
    return retained.findMissingRange() != null && !peers.isEmpty();
  }

  @Override
  public Status getRetentionStatus() {
    return new Status(
        retained.getSizeBytes(),
        context.store().getRetentionLimitBytes(),
        retained.getEvictedOffset() > 0);
  }

  StoredLog getStoredLog() {
    return log;
  }

  List<String> getPeers() {
    return peers;
  }

  /** Sets the other voters, or none once the replica is removed. */
  void setPeers(List<String> servers) {
    peers = servers;
    checkMissingEntries();
  }

  /** Makes {@code server} the last peer to be asked. */
  void demotePeer(String server) {
    peers = peers.stream().sorted(Comparator.comparing(server::equals)).toList();
  }

  /** Call it when the replica may have lost entries. */
  void checkMissingEntries() {
    backfiller.checkReplica(this);
    reportProgress();
  }

  void reportProgress() {
    if (wasBackfilling != isBackfilling()) {
      wasBackfilling = !wasBackfilling;
      onBackfillChange.run();
    }
  }
}
