package dev.penstock.connectors.session;

import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Recognizes a redelivered message by its hash, before it is decoded. So the outcome depends on
 * neither the schema nor the number of readings in a message. A broker redelivers at the start of a
 * connection, before any new message. A known hash after that is a message that was published
 * again, which may be a correction back to an earlier value. Not thread-safe.
 */
public final class MessageFilter {
  private final IdentityHasher hasher = new IdentityHasher(Schema.of(), List.of(), null);
  private final SequencedSet<UUID> submitted = new LinkedHashSet<>();
  private final SequencedSet<UUID> pending = new LinkedHashSet<>();

  private boolean expectsRedelivery = true;

  public MessageFilter(long[] storedHashes) {
    retainHashes(storedHashes);
  }

  /** Returns whether the message was submitted, as records or as a dead letter. */
  public boolean isAppended(String location, byte[] payload) {
    UUID hash = hasher.hashMessage(location, payload);
    return submitted.contains(hash) || submitted.contains(invertHash(hash));
  }

  void startConnection() {
    expectsRedelivery = true;
  }

  /** Makes the message pending, unless it is a redelivery. Returns whether it is pending. */
  boolean addMessage(String location, byte[] payload) {
    UUID hash = hasher.hashMessage(location, payload);
    if (expectsRedelivery && submitted.contains(hash)) {
      return false;
    }
    expectsRedelivery = expectsRedelivery && submitted.contains(invertHash(hash));
    pending.addLast(hash);
    return true;
  }

  /**
   * Marks a pending message as a dead letter, and returns its identity. A later copy counts as new,
   * because a later schema may accept it.
   */
  long[] markUndecodable(String location, byte[] payload) {
    UUID hash = hasher.hashMessage(location, payload);
    pending.remove(hash);
    pending.add(invertHash(hash));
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

  private static UUID invertHash(UUID hash) {
    return new UUID(~hash.getMostSignificantBits(), ~hash.getLeastSignificantBits());
  }

  private static LongStream splitHash(UUID hash) {
    return LongStream.of(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
