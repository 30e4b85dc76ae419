package dev.penstock.connectors.session;

import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a redelivered message before it is decoded, so the outcome depends on neither the
 * schema nor the number of readings in a message. Equal bytes are not enough, because a message
 * that is published again may be a correction back to an earlier value. A redelivery also has the
 * DUP flag and its earlier packet identifier, which replaces the last 16 bits of the stored hash.
 * Not thread-safe.
 */
public final class MessageFilter {
  private static final long PACKET_ID_MASK = 0xFFFF;

  private final IdentityHasher hasher = new IdentityHasher(Schema.of(), List.of(), null);
  private final SequencedSet<UUID> submitted = new LinkedHashSet<>();
  private final SequencedSet<UUID> pending = new LinkedHashSet<>();

  /**
   * The submitted hashes without their packet identifiers, if the broker has restarted its
   * numbering for this connection's redeliveries, as RabbitMQ does. Null before the first packet.
   */
  private @Nullable Set<UUID> renumberedHashes;

  public MessageFilter(long[] storedHashes) {
    retainHashes(storedHashes);
  }

  /**
   * Returns whether the message was submitted, as records or as a dead letter. It ignores the DUP
   * flag, which a broker that restarts from an older save omits. A running source recognizes such
   * messages by their readings, but a removed source may have no successor that does.
   */
  public boolean isAppended(String location, byte[] payload, PacketHeader header) {
    UUID hash = hasher.hashMessage(location, payload);
    detectRenumbering(hash, header);
    return isSubmitted(hash, header) || isSubmitted(invertHash(hash), header);
  }

  void startConnection() {
    renumberedHashes = null;
  }

  /** Makes the message pending, unless it is a redelivery. Returns whether it is pending. */
  boolean addMessage(String location, byte[] payload, PacketHeader header) {
    UUID hash = hasher.hashMessage(location, payload);
    detectRenumbering(hash, header);
    if (header.isDuplicate() && isSubmitted(hash, header)) {
      return false;
    }
    pending.addLast(setPacketId(hash, header.packetId()));
    return true;
  }

  /**
   * Marks a pending message as a dead letter, and returns its identity. A later copy counts as new,
   * because a later schema may accept it.
   */
  long[] markUndecodable(String location, byte[] payload, PacketHeader header) {
    UUID hash = hasher.hashMessage(location, payload);
    pending.remove(setPacketId(hash, header.packetId()));
    pending.add(setPacketId(invertHash(hash), header.packetId()));
    return splitHash(hash).toArray();
  }

  long[] copyPendingHashes() {
    return pending.stream().flatMapToLong(MessageFilter::splitHash).toArray();
  }

  void discardPendingHashes() {
    pending.clear();
  }

  /** Remembers the hashes of a submission, two longs each. */
  void retainHashes(long[] hashes) {
    for (int i = 0; i < hashes.length; i += 2) {
      submitted.addLast(new UUID(hashes[i], hashes[i + 1]));
      if (submitted.size() > SourceConnection.MESSAGE_WINDOW) {
        submitted.removeFirst();
      }
    }
  }

  private void detectRenumbering(UUID hash, PacketHeader header) {
    if (renumberedHashes == null && header.packetId() != 0) {
      boolean isRenumbered =
          header.isDuplicate()
              && header.packetId() == 1
              && !submitted.contains(setPacketId(hash, 1))
              && !submitted.contains(setPacketId(invertHash(hash), 1));
      renumberedHashes =
          isRenumbered
              ? submitted.stream().map(each -> setPacketId(each, 0)).collect(Collectors.toSet())
              : Set.of();
    }
  }

  /** Version 0.1.0 stored the whole hash, without a packet identifier. */
  private boolean isSubmitted(UUID hash, PacketHeader header) {
    return submitted.contains(setPacketId(hash, header.packetId()))
        || submitted.contains(hash)
        || (renumberedHashes != null && renumberedHashes.contains(setPacketId(hash, 0)));
  }

  private static UUID setPacketId(UUID hash, int packetId) {
    return new UUID(
        hash.getMostSignificantBits(),
        (hash.getLeastSignificantBits() & ~PACKET_ID_MASK) | packetId);
  }

  private static UUID invertHash(UUID hash) {
    return new UUID(~hash.getMostSignificantBits(), ~hash.getLeastSignificantBits());
  }

  private static LongStream splitHash(UUID hash) {
    return LongStream.of(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
