package dev.penstock.connectors.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Selects the stored message hashes of one broker session. A source can move between brokers and
 * return, so markers among the hashes name the session of those that follow. Not thread-safe.
 */
final class SessionHashes {
  /** The first half of a marker whose second half is a session id: the source moved there. */
  private static final long SWITCH_MARKER = 4;

  /** The same, if the preceding hashes belong to that session too. */
  private static final long CONTINUATION_MARKER = 5;

  /** Markers are repeated, because the oldest hashes are overwritten. */
  private static final int MARKER_INTERVAL = 1 << 14;

  private static final int MIN_DISTINCT_COUNT = 256;

  private final long sessionId;
  private long nextMarker = CONTINUATION_MARKER;
  private boolean isMarked;
  private boolean hasUnprovenHashes;
  private int unmarkedCount = MARKER_INTERVAL;

  SessionHashes(long sessionId) {
    this.sessionId = sessionId;
  }

  /**
   * Returns the session's hashes. An unknown session may be the latest one under another address.
   * It gets that one's hashes; see {@link #isUnproven}.
   */
  List<UUID> selectHashes(List<UUID> stored) {
    Map<Long, List<UUID>> hashesBySession = new HashMap<>();
    List<UUID> current = new ArrayList<>();
    for (UUID hash : stored) {
      if (hash.getMostSignificantBits() == SWITCH_MARKER) {
        current =
            hashesBySession.computeIfAbsent(hash.getLeastSignificantBits(), _ -> new ArrayList<>());
      } else if (hash.getMostSignificantBits() == CONTINUATION_MARKER) {
        hashesBySession.put(hash.getLeastSignificantBits(), current);
      } else {
        current.add(hash);
      }
    }
    List<UUID> own = hashesBySession.get(sessionId);
    if (own == null || own.equals(current)) {
      hasUnprovenHashes =
          own == null && !hashesBySession.isEmpty() && !hasDistinctMessages(current);
      return current;
    }
    nextMarker = SWITCH_MARKER;
    return own;
  }

  /**
   * Returns whether the hashes are those of another address, and repeat so often that another
   * broker's messages could match them.
   */
  boolean isUnproven() {
    return hasUnprovenHashes && !isMarked;
  }

  /** Returns the marker that must precede the next hashes, if any. */
  Stream<UUID> findDueMarker() {
    return unmarkedCount < MARKER_INTERVAL
        ? Stream.empty()
        : Stream.of(new UUID(nextMarker, sessionId));
  }

  /** Notes that {@code count} hashes were submitted, after any due marker. */
  void recordSubmission(int count) {
    if (count > 0) {
      unmarkedCount = count + (unmarkedCount < MARKER_INTERVAL ? unmarkedCount : 0);
      nextMarker = CONTINUATION_MARKER;
      isMarked = true;
    }
  }

  /** Notes that the broker has no session, so that it is not that of another address. */
  void endSession() {
    if (!isMarked) {
      nextMarker = SWITCH_MARKER;
    }
  }

  /** Returns whether {@code hash} is a marker of this class or of {@link MessageFilter}. */
  static boolean isMarker(UUID hash) {
    return Long.compareUnsigned(hash.getMostSignificantBits(), CONTINUATION_MARKER) <= 0;
  }

  /** Returns whether there are many messages, and they hardly ever repeat. */
  static boolean hasDistinctMessages(List<UUID> hashes) {
    List<Long> contents =
        hashes.stream().filter(hash -> !isMarker(hash)).map(UUID::getMostSignificantBits).toList();
    long distinctCount = contents.stream().distinct().count();
    return distinctCount >= MIN_DISTINCT_COUNT
        && contents.size() - distinctCount < distinctCount / MIN_DISTINCT_COUNT;
  }
}
