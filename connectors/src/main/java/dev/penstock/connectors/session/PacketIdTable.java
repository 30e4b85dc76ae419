package dev.penstock.connectors.session;

import java.util.Arrays;
import java.util.UUID;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** The latest message of each packet identifier, in 24 bytes each. Not thread-safe. */
final class PacketIdTable {
  private static final int ENTRY_LENGTH = 3;

  record Submitted(UUID hash, long sequence) {}

  /** For each identifier, the halves of the hash and the sequence. An unused entry is zero. */
  private long[] entries = {};

  @Nullable Submitted findMessage(int packetId) {
    int index = ENTRY_LENGTH * packetId;
    return index >= entries.length || entries[index] == 0
        ? null
        : new Submitted(new UUID(entries[index], entries[index + 1]), entries[index + 2]);
  }

  /** Replaces the entry of the packet identifier in {@code hash}. */
  void putMessage(UUID hash, long sequence) {
    int packetId = MessageFilter.getPacketId(hash);
    int index = ENTRY_LENGTH * packetId;
    if (index >= entries.length) {
      entries =
          Arrays.copyOf(entries, ENTRY_LENGTH * BitUtil.findNextPositivePowerOfTwo(packetId + 1));
    }
    entries[index] = hash.getMostSignificantBits();
    entries[index + 1] = hash.getLeastSignificantBits();
    entries[index + 2] = sequence;
  }

  boolean isEmpty() {
    return entries.length == 0;
  }

  void clear() {
    entries = new long[0];
  }
}
