package dev.penstock.log;

import dev.penstock.log.storage.LogPolicy;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.log.storage.RetainedReader;
import dev.penstock.log.storage.StoredLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The {@link LogRetention} of one replica. Used only on the event loop. */
final class ReplicaRetention implements LogRetention {
  final StoredLog log;
  final RetainedReader reader;

  private final ServerContext context;
  private final Replica replica;
  private List<String> peers = List.of();

  /** For each peer, the offsets of the last request of which it had none. */
  private final Map<String, OffsetRanges> absentOffsetsByPeer = new HashMap<>();

  private List<String> backfillSources = List.of();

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
    if (!newPeers.equals(peers)) {
      peers = newPeers;
      absentOffsetsByPeer.keySet().retainAll(peers);
      checkMissingEntries();
    }
  }

  /** Call it when the replica may have skipped or lost released entries. */
  void checkMissingEntries() {
    context.backfiller().checkReplica(this);
    updateBackfillSources();
  }

  /** Returns the peers that may hold records within a stated retention which this replica lacks. */
  List<String> getBackfillSources() {
    return backfillSources;
  }

  /** Records that {@code peer} has none of {@code absentOffsets}, and may have any other offset. */
  void recordAnswer(String peer, OffsetRanges absentOffsets) {
    absentOffsetsByPeer.put(peer, absentOffsets);
    updateBackfillSources();
  }

  void updateBackfillSources() {
    OffsetRanges missing =
        log.getRetained().getPolicy().retentionNanos() > 0
            ? log.getRetained().findMissingOffsets()
            : OffsetRanges.EMPTY;
    List<String> sources =
        peers.stream()
            .filter(peer ->
                !missing
                    .removeAll(absentOffsetsByPeer.getOrDefault(peer, OffsetRanges.EMPTY))
                    .isEmpty())
            .toList();
    if (!sources.equals(backfillSources)) {
      backfillSources = sources;
      replica.reportToPrimary();
      replica.markStatusChanged();
    }
  }
}
