package dev.penstock.log;

import dev.penstock.log.storage.LogPolicy;
import dev.penstock.log.storage.RetainedReader;
import dev.penstock.log.storage.StoredLog;
import java.util.List;
import java.util.function.Consumer;

/** The {@link LogRetention} of one replica. Used only on the event loop. */
final class ReplicaRetention implements LogRetention {
  final StoredLog log;
  final RetainedReader reader;

  private final ServerContext context;
  private final Replica replica;
  private List<String> peers = List.of();
  private boolean isLearner;

  ReplicaRetention(ServerContext context, Replica replica, StoredLog log) {
    this.context = context;
    this.replica = replica;
    this.log = log;
    reader = new RetainedReader(context.store(), log);
  }

  @Override
  public void setPolicy(LogPolicy policy) {
    if (!policy.equals(log.getRetained().getPolicy())) {
      log.setPolicy(policy);
      checkMissingEntries();
    }
  }

  @Override
  public long getContiguousOffset() {
    return log.findContiguousOffset();
  }

  @Override
  public long getCommitOffset() {
    return log.getCommitOffset();
  }

  @Override
  public void readEntries(long offset, int maxBytes, Consumer<List<byte[]>> callback) {
    if (log.findUnreleasedOffset(offset) > offset) {
      reader.readEntries(offset, log.getCommitOffset(), maxBytes, callback);
      return;
    }
    replica
        .getHandle()
        .read(
            offset,
            maxBytes,
            payloads -> {
              if (payloads.isEmpty() && log.findUnreleasedOffset(offset) > offset) {
                readEntries(offset, maxBytes, callback);
              } else {
                callback.accept(payloads);
              }
            });
  }

  @Override
  public Status getStatus() {
    return new Status(
        log.getRetained().getSizeBytes(),
        context.store().getRetentionCapacityBytes(),
        log.getSpace().getStoredRatio(),
        log.getRetained().isEvicted(),
        context.backfiller().isPending(this));
  }

  /** Returns the other voters; none once the replica is removed. */
  List<String> getPeers() {
    return peers;
  }

  void setVoters(List<String> voters) {
    List<String> newPeers = voters.stream().filter(name -> !name.equals(context.name())).toList();
    isLearner = newPeers.size() == voters.size();
    if (!newPeers.equals(peers)) {
      peers = newPeers;
      checkMissingEntries();
    }
  }

  /** Call it when the replica may have skipped or lost released entries. */
  void checkMissingEntries() {
    context.backfiller().checkReplica(this);
  }

  /**
   * Returns whether a move must wait for this learner's backfill, so that moves cannot drop the
   * last copy. The replacement of a silent server does not wait: the log's redundancy comes first.
   */
  boolean delaysMove() {
    return isLearner
        && log.getRetained().getPolicy().retentionNanos() > 0
        && context.backfiller().isPending(this)
        && peers.stream().noneMatch(context.backfiller()::isSilent);
  }

  void reportProgress() {
    replica.reportToPrimary();
  }
}
