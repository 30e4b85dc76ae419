package dev.penstock.log;

import dev.penstock.log.storage.EntryRange;
import dev.penstock.log.storage.LogState;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.log.storage.RetainedChunk;
import dev.penstock.log.storage.StoredLog;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replication protocol; docs/storage.md describes it. */
sealed interface ReplicationMessage {
  long logId();

  /**
   * One attempt of a primary to replicate to one incarnation of a follower. Both ends drop the
   * messages of any other session.
   */
  record Session(long generation, long number) {}

  /** A message from a primary. */
  sealed interface Request extends ReplicationMessage {
    Session session();
  }

  /** A message to a primary. */
  sealed interface Response extends ReplicationMessage {
    Session session();
  }

  /** Opens a session and fences older generations. {@code voters} are the old and new replicas. */
  record Seal(long logId, Session session, List<String> voters) implements Request {}

  /** The seal and {@code state} are durable. An untrusted replica may have forgotten entries. */
  record Sealed(long logId, Session session, boolean isTrusted, LogState state)
      implements Response {}

  /**
   * Tells a follower where the primary's entries will continue.
   *
   * @param isRestart whether to discard all entries, instead of those from {@code offset}
   * @param previousGeneration the generation of the entry before {@code offset}
   * @param catchUpOffset the follower is trusted once it has synced the entries below this
   */
  record Align(
      long logId,
      Session session,
      long offset,
      boolean isRestart,
      long previousGeneration,
      long catchUpOffset)
      implements Request {}

  /**
   * Consecutive entries that the primary of {@code entryGeneration} appended.
   *
   * @param releasedCount if not 0, the number of entries, which are released and have no payloads
   * @param deferredCount the same for committed entries that the follower has no space for
   */
  record Entries(
      long entryGeneration,
      long offset,
      List<byte[]> payloads,
      long releasedCount,
      long deferredCount) {
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    Entries(long entryGeneration, long offset, List<byte[]> payloads) {
      this(entryGeneration, offset, payloads, 0, 0);
    }

    /** Reads entries of one generation for a peer. They are empty if the first is unreadable. */
    static void read(StoredLog log, long offset, int maxBytes, Consumer<Entries> callback) {
      long generation = log.getGenerationAt(offset);
      long releasedCount = log.countReleasedEntries(offset);
      if (releasedCount > 0) {
        callback.accept(new Entries(generation, offset, List.of(), releasedCount, 0));
      } else {
        log.getReader()
            .readEntries(
                offset,
                log.getEndOf(generation),
                maxBytes,
                payloads -> callback.accept(new Entries(generation, offset, payloads)));
      }
    }

    boolean isEmpty() {
      return getEndOffset() == offset;
    }

    /** Appends the entries below {@code limitOffset} to a log that ends at their offset. */
    void appendTo(StoredLog log, long limitOffset) {
      long count = Math.min(getEndOffset(), limitOffset) - offset;
      if (releasedCount > 0) {
        log.skipReleasedEntries(entryGeneration, count);
      } else if (deferredCount > 0) {
        log.deferEntries(entryGeneration, count);
      } else {
        payloads
            .subList(0, (int) count)
            .forEach(payload -> log.appendEntry(entryGeneration, payload));
      }
    }

    /** Returns the size that flow control charges for one entry. */
    static int getCharge(byte[] payload) {
      return payload.length + ENTRY_OVERHEAD_BYTES;
    }

    long getByteCount() {
      long byteCount = 0;
      for (byte[] payload : payloads) {
        byteCount += getCharge(payload);
      }
      return byteCount;
    }

    long getEndOffset() {
      return offset + payloads.size() + releasedCount + deferredCount;
    }
  }

  /**
   * The next entries, if any, and the primary's offsets. Only entries are acknowledged.
   *
   * @param releasedRanges null unless they have changed
   */
  record Append(
      long logId,
      Session session,
      @Nullable Entries entries,
      long commitOffset,
      long releaseOffset,
      @Nullable OffsetRanges releasedRanges)
      implements Request {}

  /** The follower's log equals the primary's, and is durable, below {@code syncedOffset}. */
  record Acknowledge(
      long logId,
      Session session,
      long syncedOffset,
      boolean isOutOfSpace,
      boolean isReplaying,
      boolean isSpaceCritical,
      boolean hasDeferredEntries,
      List<String> backfillSources,
      boolean lacksMemory)
      implements Response {}

  /** Asks whether the follower still has the session, and so no newer seal. */
  record Ping(long logId, Session session, long number) implements Request {}

  /** The positive answer to {@link Ping}. */
  record Pong(long logId, Session session, long number) implements Response {}

  /** The follower has no such session, because of a newer seal or because it is not admitted. */
  record Refuse(long logId, Session session, long sealedGeneration) implements Response {}

  /** Asks for the sealed generation. A server without the replica does not answer. */
  record QuerySeal(long logId) implements ReplicationMessage {}

  /** The answer to {@link QuerySeal}. */
  record ReportSeal(long logId, long sealedGeneration) implements ReplicationMessage {}

  /** Asks for entries. Generation and offset identify their content, so any replica may answer. */
  record Fetch(long logId, long entryGeneration, long offset) implements ReplicationMessage {}

  /** The answer to {@link Fetch}. No payloads means unknown, never absent. */
  record Fetched(long logId, Entries entries) implements ReplicationMessage {}

  /** Asks for the newest of the released {@code offsets} that a replica has. */
  record FetchRetained(long logId, long requestId, OffsetRanges offsets)
      implements ReplicationMessage {}

  /**
   * The answer to {@link FetchRetained}.
   *
   * @param ranges all entries that the replica retains
   */
  record FetchedRetained(
      long logId, long requestId, @Nullable RetainedChunk chunk, List<EntryRange> ranges)
      implements ReplicationMessage {}
}
