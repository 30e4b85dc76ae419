package dev.penstock.log;

import dev.penstock.log.ReplicationMessage.Entries;
import dev.penstock.log.ReplicationMessage.FetchRetained;
import dev.penstock.log.ReplicationMessage.FetchedRetained;
import dev.penstock.log.storage.RetainedEntries;
import dev.penstock.log.storage.StoredLog;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies the retained entries that this server's replicas lack from their peers, newest first. The
 * replicas take turns, with one request in flight, and they vote and serve meanwhile. Used only on
 * the event loop.
 */
final class Backfiller {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Each answer becomes a file, so it is this many replication chunks. */
  private static final int CHUNK_COUNT = 2;

  private final ServerContext context;
  private final LinkedHashSet<ReplicaRetention> waiting = new LinkedHashSet<>();
  private final LinkedHashSet<ReplicaRetention> retrying = new LinkedHashSet<>();
  private @Nullable Round round;
  private long requestId;

  Backfiller(ServerContext context) {
    this.context = context;
    requestId = context.incarnation();
  }

  /** Queues {@code replica} if it lacks retained entries. */
  void checkReplica(ReplicaRetention replica) {
    if (replica.isBackfilling()) {
      waiting.add(replica);
      startRound();
    }
  }

  void handleFetch(Peer sender, StoredLog log, FetchRetained fetch) {
    log.getRetained()
        .readLastEntries(
            new RetainedEntries.Range(fetch.minOffset(), fetch.endOffset()),
            CHUNK_COUNT * context.config().chunkBytes(),
            payloads -> {
              long offset = fetch.endOffset() - payloads.size();
              Entries entries = new Entries(log.getGenerationAt(offset), offset, payloads);
              FetchedRetained answer =
                  new FetchedRetained(
                      fetch.logId(), fetch.requestId(), entries, log.getGenerationAt(offset - 1));
              context
                  .loop()
                  .schedule(
                      context.transport().catchUpThrottle.reserveBytes(entries.getByteCount()),
                      () -> sender.getCatchUpChannel().sendMessage(answer, entries.getByteCount()));
            });
  }

  void handleFetched(FetchedRetained answer) {
    if (round != null && answer.requestId() == requestId) {
      requestId++;
      round.handleAnswer(answer);
    }
  }

  private void startRound() {
    while (round == null && !waiting.isEmpty()) {
      ReplicaRetention replica = waiting.removeFirst();
      RetainedEntries.Range range = replica.getStoredLog().getRetained().findMissingRange();
      if (range != null && replica.isBackfilling()) {
        round = new Round(replica, range);
        context.loop().execute(round::askNextPeer);
      } else {
        replica.reportProgress();
      }
    }
  }

  private void retryLater(ReplicaRetention replica) {
    if (retrying.add(replica)) {
      context
          .loop()
          .schedule(
              RETRY_NANOS,
              () -> {
                retrying.remove(replica);
                replica.getStoredLog().getRetained().reconsiderRanges();
                checkReplica(replica);
              });
    }
  }

  /** Asks one replica's peers in turn for one range, until one has its end. */
  private final class Round {
    private final ReplicaRetention replica;
    private final StoredLog log;
    private final RetainedEntries.Range range;
    private final ArrayDeque<String> servers;
    private EventLoop.Timer timeout = () -> {};
    private int unansweredCount;
    private boolean hasAnswer;

    Round(ReplicaRetention replica, RetainedEntries.Range range) {
      this.replica = replica;
      this.range = range;
      log = replica.getStoredLog();
      servers = new ArrayDeque<>(replica.getPeers());
      unansweredCount = servers.size();
    }

    void askNextPeer() {
      String server = servers.poll();
      if (server == null) {
        finishWithoutEntries();
        return;
      }
      Peer peer = context.transport().getPeer(server);
      if (peer.isReachable()) {
        peer.sendMessage(
            new FetchRetained(log.getLogId(), ++requestId, range.minOffset(), range.endOffset()));
        timeout =
            context
                .loop()
                .schedule(
                    TIMEOUT_NANOS,
                    () -> {
                      requestId++;
                      replica.demotePeer(server);
                      askNextPeer();
                    });
      } else {
        askNextPeer();
      }
    }

    void handleAnswer(FetchedRetained answer) {
      timeout.cancel();
      hasAnswer = true;
      unansweredCount--;
      Entries entries = answer.entries();
      if (entries.payloads().isEmpty()
          || entries.entryGeneration() != log.getGenerationAt(range.endOffset() - 1)) {
        askNextPeer();
        return;
      }
      log.getRetained()
          .storeEntries(
              entries.entryGeneration(),
              answer.previousGeneration(),
              entries.offset(),
              entries.payloads(),
              () -> finish(!range.equals(log.getRetained().findMissingRange())));
    }

    /** One absent peer must not keep the replica from counting as caught up. */
    private void finishWithoutEntries() {
      if (hasAnswer) {
        log.getRetained().abandonRange(range);
      }
      if (unansweredCount > 0) {
        retryLater(replica);
      }
      finish(hasAnswer);
    }

    private void finish(boolean hasProgressed) {
      round = null;
      replica.reportProgress();
      if (hasProgressed) {
        checkReplica(replica);
      } else {
        retryLater(replica);
      }
      startRound();
    }
  }
}
