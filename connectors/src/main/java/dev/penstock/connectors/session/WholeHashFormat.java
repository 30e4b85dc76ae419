package dev.penstock.connectors.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * How message hashes are stored at feature level 1. Release 0.2.0 matches only whole hashes, so a
 * marker after each run of consecutive packet identifiers holds the run's length and its last
 * identifier.
 */
final class WholeHashFormat {
  private static final long RUN_MARKER = 6;

  private WholeHashFormat() {}

  /**
   * {@code wholeHashes} maps each element of {@code hashes} that is no marker to its whole hash.
   */
  static List<UUID> encodeHashes(List<UUID> hashes, Map<UUID, UUID> wholeHashes) {
    List<UUID> encoded = new ArrayList<>();
    long runLength = 0;
    for (int i = 0; i < hashes.size(); i++) {
      UUID hash = hashes.get(i);
      encoded.add(wholeHashes.getOrDefault(hash, hash));
      if (wholeHashes.containsKey(hash)) {
        runLength++;
        int packetId = MessageFilter.getPacketId(hash);
        if (i + 1 == hashes.size()
            || MessageFilter.getPacketId(hashes.get(i + 1)) != packetId + 1) {
          encoded.add(new UUID(RUN_MARKER, (runLength << Integer.SIZE) | packetId));
          runLength = 0;
        }
      }
    }
    return encoded;
  }

  /**
   * Returns the stored hashes, those of runs with their packet identifiers. A run's start may be
   * overwritten.
   */
  static List<UUID> decodeHashes(long[] stored) {
    List<UUID> hashes = new ArrayList<>();
    for (int i = 0; i < stored.length; i += 2) {
      if (stored[i] == RUN_MARKER) {
        int runLength = (int) Math.min(hashes.size(), stored[i + 1] >>> Integer.SIZE);
        for (int distance = 0; distance < runLength; distance++) {
          int index = hashes.size() - 1 - distance;
          hashes.set(
              index, MessageFilter.setPacketId(hashes.get(index), (int) stored[i + 1] - distance));
        }
      } else if (stored[i] != 0 || stored[i + 1] != 0) { // Two zeros are an unused slot.
        hashes.add(new UUID(stored[i], stored[i + 1]));
      }
    }
    return hashes;
  }
}
