package dev.penstock.connectors.session;

import dev.penstock.core.connector.SourceConnection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Recognizes a redelivered message by its hash, before it is decoded. So the outcome depends on
 * neither the schema nor the number of readings in a message. Not thread-safe.
 */
final class MessageFilter {
  private final SequencedSet<UUID> submitted = new LinkedHashSet<>();
  private final SequencedSet<UUID> pending = new LinkedHashSet<>();

  MessageFilter(long[] storedHashes) {
    retainHashes(storedHashes);
  }

  /** Makes {@code hash} pending, and returns whether it is new. */
  boolean addHash(UUID hash) {
    return !submitted.contains(hash) && pending.add(hash);
  }

  /** Forgets {@code hash}, and returns it as two longs. */
  long[] removePendingHash(UUID hash) {
    pending.remove(hash);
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
      submitted.add(new UUID(hashes[i], hashes[i + 1]));
      if (submitted.size() > SourceConnection.MESSAGE_WINDOW) {
        submitted.removeFirst();
      }
    }
  }

  private static LongStream splitHash(UUID hash) {
    return LongStream.of(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
