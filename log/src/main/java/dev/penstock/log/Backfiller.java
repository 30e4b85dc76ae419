package dev.penstock.log;

import dev.penstock.log.ReplicationMessage.FetchRetained;
import dev.penstock.log.ReplicationMessage.FetchedRetained;
import dev.penstock.log.storage.LogStore;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.log.storage.RetainedEntries;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private static final long DISK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Each answer becomes a file, so it has this many replication chunks. */
  private static final int CHUNK_COUNT = 2;

  /** One replica's turn, in which it asks {@code servers} until one has some of the offsets. */
  private record Turn(ReplicaRetention replica, OffsetRanges offsets, ArrayDeque<String> servers) {}

  private final EventLoop loop;
  private final LogStore store;
  private final Transport transport;

  /** The first one has the turn. */
  private final LinkedHashSet<ReplicaRetention> pending = new LinkedHashSet<>();

  private final Set<ReplicaRetention> retrying = new HashSet<>();

  /** When to ask each server again whose last request has timed out. */
  private final Map<String, Long> retryNanosBySilentServer = new HashMap<>();

  private @Nullable Turn turn;
  private EventLoop.Timer timeout = () -> {};
  private boolean isRunning;
  private long requestId;
  private int turnCount;

  Backfiller(EventLoop loop, LogStore store, Transport transport, long incarnation) {
    this.loop = loop;
    this.store = store;
    this.transport = transport;
    requestId = incarnation;
  }

  /** Queues {@code replica} if it lacks retained entries. */
  void checkReplica(ReplicaRetention replica) {
    if (!findMissingOffsets(replica).isEmpty()) {
      pending.add(replica);
    } else if (replica.log.getRetained().awaitsSpace()) {
      retryLater(replica);
    }
    if (!isRunning && !pending.isEmpty()) {
      isRunning = true;
      loop.execute(this::startTurn);
    }
  }

  boolean isPending(ReplicaRetention replica) {
    return pending.contains(replica);
  }

  /** Answers a peer. {@code replica} is null if this server has none of the log. */
  void handleFetch(Peer sender, @Nullable ReplicaRetention replica, FetchRetained fetch) {
    if (replica == null) {
      sender.sendMessage(new FetchedRetained(fetch.logId(), fetch.requestId(), null, List.of()));
      return;
    }
    replica.reader.readNewestChunk(
        fetch.offsets(),
        CHUNK_COUNT * transport.config.chunkBytes(),
        chunk -> {
          long byteCount = chunk == null ? 0 : chunk.getByteCount();
          FetchedRetained answer =
              new FetchedRetained(
                  fetch.logId(), fetch.requestId(), chunk, replica.log.getRetained().getRanges());
          loop.schedule(
              transport.catchUpThrottle.reserveBytes(byteCount),
              () -> sender.getCatchUpChannel().sendMessage(answer, byteCount));
        });
  }

  void handleFetched(Peer sender, FetchedRetained answer) {
    retryNanosBySilentServer.remove(sender.getName());
    Turn current = turn;
    if (current == null || answer.requestId() != requestId) {
      return;
    }
    requestId++;
    timeout.cancel();
    RetainedEntries retained = current.replica.log.getRetained();
    retained.dropConflicts(answer.ranges());
    current.replica.recordAnswer(
        sender.getName(), answer.chunk() == null ? current.offsets : OffsetRanges.EMPTY);
    if (answer.chunk() != null) {
      retained.storeChunk(
          answer.chunk(),
          isStored -> loop.schedule(isStored ? 0 : DISK_RETRY_NANOS, () -> finishTurn(true)));
      return;
    }
    askNextServer(current);
  }

  private void startTurn() {
    isRunning = !pending.isEmpty();
    if (!isRunning) {
      return;
    }
    ReplicaRetention replica = pending.getFirst();
    OffsetRanges offsets = findMissingOffsets(replica);
    if (offsets.isEmpty()) {
      replica.log.getRetained().finishBackfill(offsets);
      finishTurn(false);
    } else if (store.canWriteRetainedFiles()) {
      List<String> servers = new ArrayList<>(replica.getPeers());
      Collections.rotate(servers, turnCount++ / pending.size());
      turn = new Turn(replica, offsets, new ArrayDeque<>(servers));
      askNextServer(turn);
    } else {
      loop.schedule(DISK_RETRY_NANOS, this::startTurn);
    }
  }

  private void askNextServer(Turn current) {
    String server = current.servers.poll();
    if (server == null) {
      current.replica.log.getRetained().finishBackfill(current.offsets);
      finishTurn(!findMissingOffsets(current.replica).removeAll(current.offsets).isEmpty());
      return;
    }
    Long retryNanos = retryNanosBySilentServer.get(server);
    if (retryNanos != null && retryNanos - loop.getMonotonicNanos() > 0) {
      askNextServer(current);
      return;
    }
    transport
        .getPeer(server)
        .sendMessage(
            new FetchRetained(current.replica.log.getLogId(), ++requestId, current.offsets));
    timeout =
        loop.schedule(
            TIMEOUT_NANOS,
            () -> {
              requestId++;
              retryNanosBySilentServer.put(server, loop.getMonotonicNanos() + RETRY_NANOS);
              askNextServer(current);
            });
  }

  private void finishTurn(boolean continues) {
    turn = null;
    ReplicaRetention replica = pending.removeFirst();
    if (continues) {
      pending.add(replica);
    } else if (replica.log.getRetained().awaitsSpace() || !findMissingOffsets(replica).isEmpty()) {
      // A peer may return, or get the entries from a former replica.
      retryLater(replica);
    }
    replica.updateBackfillSources();
    loop.execute(this::startTurn);
  }

  private void retryLater(ReplicaRetention replica) {
    if (!replica.getPeers().isEmpty() && retrying.add(replica)) {
      store.scheduleSpacePoll();
      loop.schedule(
          RETRY_NANOS,
          () -> {
            retrying.remove(replica);
            checkReplica(replica);
          });
    }
  }

  private static OffsetRanges findMissingOffsets(ReplicaRetention replica) {
    return replica.getPeers().isEmpty()
        ? OffsetRanges.EMPTY
        : replica.log.getRetained().findMissingOffsets();
  }
}
