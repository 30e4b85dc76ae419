package dev.penstock.connectors.session;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Reads stored message hashes. At feature level 1, release 0.3.0 stored whole hashes, and a marker
 * after each run of consecutive packet identifiers holds the run's length and its last identifier.
 */
final class WholeHashFormat {
  private static final long RUN_MARKER = 6;

  private WholeHashFormat() {}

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
