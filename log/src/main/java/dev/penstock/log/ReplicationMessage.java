package dev.penstock.log;

import dev.penstock.log.storage.LogState;
import java.util.List;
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

  /** Consecutive entries that the primary of {@code entryGeneration} appended. */
  record Entries(long entryGeneration, long offset, List<byte[]> payloads) {
    private static final int ENTRY_OVERHEAD_BYTES = 64;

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
      return offset + payloads.size();
    }
  }

  /** The next entries, if any, and the primary's offsets. Only entries are acknowledged. */
  record Append(
      long logId, Session session, @Nullable Entries entries, long commitOffset, long releaseOffset)
      implements Request {}

  /** The follower's log equals the primary's, and is durable, below {@code syncedOffset}. */
  record Acknowledge(
      long logId, Session session, long syncedOffset, boolean isOutOfSpace, boolean isReplaying)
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
}
