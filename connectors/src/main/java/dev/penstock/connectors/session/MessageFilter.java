package dev.penstock.connectors.session;

import dev.penstock.connectors.session.PacketIdTable.Submitted;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a redelivered message before it is decoded, so the outcome depends on neither the
 * schema nor the number of readings in a message. Equal bytes are not enough, because a publisher
 * may return to an earlier value. A redelivery has the DUP flag, equals the latest message with its
 * packet identifier, and precedes the connection's new messages. Acknowledgements are in order, so
 * redeliveries also continue up to the last stored message. The identifier replaces the last 16
 * bits of the stored hash. A hash of release 0.2.0 has none, and matches nothing. If the broker
 * reuses identifiers early, a new message can have all those marks, so none is dropped. Not
 * thread-safe.
 */
public final class MessageFilter {
  private static final int PACKET_ID_MASK = 0xFFFF;

  /** The most messages that a broker may have unacknowledged. Identifiers repeat after 65,535. */
  public static final int MAX_REDELIVERY_DISTANCE = 60_000;

  private static final int HALF_CYCLE_LENGTH = 1 << 15;

  /** Stored among the hashes: the earlier ones are of a session that has ended. */
  private static final UUID SESSION_MARKER = new UUID(1, 0);

  /** Stored among the hashes: messages that are not stored have used packet identifiers. */
  private static final UUID GAP_MARKER = new UUID(2, 0);

  /** Stored among the hashes: the broker has not used its packet identifiers in turn. */
  private static final UUID REUSE_MARKER = new UUID(3, 0);

  private final IdentityHasher hasher = new IdentityHasher(Schema.of(), List.of(), null);
  private final PacketIdTable latestByPacketId = new PacketIdTable();
  private final SessionHashes session;
  private final List<UUID> pending = new ArrayList<>();

  private boolean dropsRedeliveries = true;
  private long nextSequence;

  /** The sequence up to which the latest {@link #REUSE_MARKER} applies. */
  private long reuseEndSequence;

  /** The identifier that the next new message should follow, or 0 if it is unknown. */
  private int previousPacketId;

  /** The same without the pending messages. */
  private int retainedPacketId;

  private boolean isReusePending;

  /** The sequence of this connection's first new message, or -1 before it. */
  private long firstNewSequence = -1;

  private int lastPacketId;

  /** The sequence of this connection's latest match in {@link #previewMessage}, or -1. */
  private long previewSequence = -1;

  /** The packet identifier of the match at {@link #previewSequence}. */
  private int previewPacketId;

  private boolean isPreviewFinished;

  /** {@code sessionId} is a hash of the broker's address and the client id. */
  public MessageFilter(long[] hashes, long sessionId) {
    session = new SessionHashes(sessionId);
    session
        .selectHashes(WholeHashFormat.decodeHashes(hashes))
        .forEach(hash -> retainHash(hash, true));
    previousPacketId = retainedPacketId;
  }

  /**
   * Creates the filter of a removed source. A broker that restarts from an older save sends only a
   * window of its repetitions before an acknowledgement, so their end cannot be previewed. If
   * messages do not repeat, a match is enough.
   */
  public static MessageFilter createForRemoval(long[] hashes, long sessionId) {
    MessageFilter filter = new MessageFilter(hashes, sessionId);
    filter.isPreviewFinished =
        SessionHashes.hasDistinctMessages(WholeHashFormat.decodeHashes(hashes));
    return filter;
  }

  /**
   * Returns whether a removed source has submitted the message, as records or as a dead letter. A
   * broker that restarts from an older save omits the DUP flag, and no successor may exist that
   * recognizes the readings. So the flag is not required.
   */
  public boolean isAppended(String location, byte[] payload, PacketHeader header) {
    UUID hash = hasher.hashMessage(location, payload);
    boolean isAppended = isStored(hash, header);
    if (!isAppended && header.packetId() != 0) {
      endRedeliveries();
    }
    return isAppended;
  }

  /** Returns whether apparent redeliveries may be new messages of another broker. */
  public boolean isSessionUnproven() {
    return session.isUnproven();
  }

  /** If not set, every message is new. Hashes are still stored, for a later definition. */
  public void setDropsRedeliveries(boolean dropsRedeliveries) {
    this.dropsRedeliveries = dropsRedeliveries;
  }

  void startConnection() {
    firstNewSequence = -1;
    previewSequence = -1;
    isPreviewFinished = false;
  }

  /**
   * Checks that the connection's first messages repeat the stored ones up to the last. If they
   * deviate, all of them are new. Stored messages may be missing if their packet identifiers are
   * skipped too, because a broker deletes expired messages. Call it for each message before that is
   * added.
   */
  public void previewMessage(String location, byte[] payload, PacketHeader header) {
    if (!dropsRedeliveries || isPreviewFinished || header.packetId() == 0 || payload.length == 0) {
      return;
    }
    UUID hash = hasher.hashMessage(location, payload);
    Submitted match = findLatest(hash, header);
    match = match == null ? findLatest(invertHash(hash), header) : match;
    if (!header.isDuplicate() || match == null || match.sequence() <= previewSequence) {
      previewNewPacketId(header.packetId());
      return;
    }
    previewSequence = match.sequence();
    previewPacketId = header.packetId();
    if (previewSequence == nextSequence - 1) {
      finishPreview(true);
    }
  }

  /**
   * Ends the preview at a message that is not stored. The matches before it are redeliveries if
   * {@code packetId} skips the identifiers of all later stored messages.
   */
  public void previewNewPacketId(int packetId) {
    int distance = Math.floorMod(packetId - lastPacketId, PACKET_ID_MASK);
    finishPreview(
        previewSequence >= 0
            && distance <= HALF_CYCLE_LENGTH
            && Math.floorMod(packetId - previewPacketId, PACKET_ID_MASK)
                > Math.floorMod(lastPacketId - previewPacketId, PACKET_ID_MASK));
  }

  /** Returns whether only a further message can tell that the previewed ones are redeliveries. */
  public boolean isPreviewPending() {
    return !isPreviewFinished && previewSequence >= 0;
  }

  /** Returns whether the preview has ended with redeliveries, and no new message has followed. */
  public boolean hasPreviewedRedeliveries() {
    return isPreviewFinished && previewSequence >= 0 && firstNewSequence < 0;
  }

  /** Returns whether the message has all the marks of a redelivery. */
  public boolean matchesStored(String location, byte[] payload, PacketHeader header) {
    return header.isDuplicate() && isStored(hasher.hashMessage(location, payload), header);
  }

  public void finishPreview(boolean hasRedeliveries) {
    isPreviewFinished = true;
    if (!hasRedeliveries) {
      endRedeliveries();
    }
  }

  /** Returns the latest message with the identifier of {@code header}, if it has {@code hash}. */
  private @Nullable Submitted findLatest(UUID hash, PacketHeader header) {
    Submitted latest = latestByPacketId.findMessage(header.packetId());
    return latest != null && latest.hash().equals(setPacketId(hash, header.packetId()))
        ? latest
        : null;
  }

  /** Makes the message pending, unless it is a redelivery. Returns whether to decode it. */
  boolean addMessage(String location, byte[] payload, PacketHeader header) {
    if (header.packetId() == 0) {
      return true;
    }
    if (payload.length == 0) {
      // The retained messages of a subscription can use any number of identifiers.
      if (previousPacketId != 0 && !header.isDuplicate()) {
        pending.add(GAP_MARKER);
        previousPacketId = 0;
      }
      return true;
    }
    UUID hash = hasher.hashMessage(location, payload);
    if (header.isDuplicate() && isStored(hash, header)) {
      return false;
    }
    endRedeliveries();
    if (isSessionUnproven() && pending.stream().allMatch(SessionHashes::isMarker)) {
      if (header.isDuplicate() && findLatest(hash, header) != null) {
        previousPacketId = 0; // It may be a redelivery, which is no early reuse.
      } else if (Math.floorMod(header.packetId() - lastPacketId, PACKET_ID_MASK) != 1) {
        endSession(); // The same broker would have continued its identifiers.
      }
    }
    checkPacketId(header.packetId());
    pending.add(setPacketId(hash, header.packetId()));
    return true;
  }

  long[] copyPendingHashes() {
    return pending.isEmpty()
        ? new long[0]
        : Stream.concat(session.findDueMarker(), pending.stream())
            .flatMapToLong(MessageFilter::splitHash)
            .toArray();
  }

  void discardPendingHashes() {
    pending.clear();
    isReusePending = false;
    previousPacketId = retainedPacketId;
  }

  /** Makes the next submission record that no earlier message can be redelivered. */
  void endSession() {
    session.endSession();
    if (!latestByPacketId.isEmpty()) {
      pending.add(SESSION_MARKER);
      previousPacketId = 0;
    }
  }

  /** Remembers the hashes of a submission, two longs each. */
  void retainHashes(long[] hashes) {
    WholeHashFormat.decodeHashes(hashes).forEach(hash -> retainHash(hash, false));
    previousPacketId = retainedPacketId;
    session.recordSubmission(hashes.length / 2);
  }

  private void retainHash(UUID hash, boolean isStored) {
    if (hash.equals(SESSION_MARKER)) {
      latestByPacketId.clear();
      reuseEndSequence = 0;
      retainedPacketId = 0;
    } else if (hash.equals(GAP_MARKER)) {
      retainedPacketId = 0;
    } else if (hash.equals(REUSE_MARKER)) {
      reuseEndSequence = nextSequence + PACKET_ID_MASK;
    } else if (!SessionHashes.isMarker(hash)) {
      int packetId = getPacketId(hash);
      Submitted previous = latestByPacketId.findMessage(packetId);
      if (previous != null
          && nextSequence >= reuseEndSequence
          && isSameMessage(previous.hash(), hash)
          && isRecent(previous, packetId)) {
        // A redelivered dead letter keeps its position in the sequence.
        latestByPacketId.putMessage(hash, previous.sequence());
        return;
      }
      // The last bits of a stored hash are an identifier only if they continue a sequence.
      retainedPacketId = !isStored || packetId == lastPacketId + 1 || packetId == 1 ? packetId : 0;
      lastPacketId = packetId;
      latestByPacketId.putMessage(hash, nextSequence++);
    }
  }

  private static boolean isSameMessage(UUID first, UUID second) {
    return first.equals(second)
        || first.getMostSignificantBits() == ~second.getMostSignificantBits();
  }

  /** Records it if the identifier of a new message repeats or precedes the previous one. */
  private void checkPacketId(int packetId) {
    int distance = Math.floorMod(packetId - previousPacketId, PACKET_ID_MASK);
    if (previousPacketId != 0
        && (distance == 0 || distance > HALF_CYCLE_LENGTH)
        && !isReusePending
        && reuseEndSequence - nextSequence < HALF_CYCLE_LENGTH) {
      isReusePending = true;
      pending.add(REUSE_MARKER);
    }
    previousPacketId = packetId;
  }

  private void endRedeliveries() {
    if (firstNewSequence < 0) {
      firstNewSequence = nextSequence;
    }
  }

  /** Returns whether the message was submitted as records or as a dead letter. */
  private boolean isStored(UUID hash, PacketHeader header) {
    return isSubmitted(hash, header) || isSubmitted(invertHash(hash), header);
  }

  private boolean isSubmitted(UUID hash, PacketHeader header) {
    if (!dropsRedeliveries || isReusePending || nextSequence < reuseEndSequence) {
      return false;
    }
    Submitted latest = findLatest(hash, header);
    return latest != null
        && latest.sequence() >= firstNewSequence
        && isRecent(latest, header.packetId());
  }

  /** Messages that were not stored use identifiers too, so a long distance counts those as well. */
  private boolean isRecent(Submitted message, int packetId) {
    long distance = nextSequence - message.sequence();
    return distance <= HALF_CYCLE_LENGTH
        || Math.max(distance, Math.floorMod(lastPacketId - packetId, PACKET_ID_MASK))
            <= MAX_REDELIVERY_DISTANCE;
  }

  static int getPacketId(UUID hash) {
    return (int) (hash.getLeastSignificantBits() & PACKET_ID_MASK);
  }

  /** One bit is flipped, so that the result never equals the whole hash. */
  static UUID setPacketId(UUID hash, int packetId) {
    return new UUID(
        hash.getMostSignificantBits() ^ 1,
        (hash.getLeastSignificantBits() & ~PACKET_ID_MASK) | packetId);
  }

  /** Releases before 0.4.0 stored this for a message that became a dead letter. */
  private static UUID invertHash(UUID hash) {
    return new UUID(~hash.getMostSignificantBits(), ~hash.getLeastSignificantBits());
  }

  private static LongStream splitHash(UUID hash) {
    return LongStream.of(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
