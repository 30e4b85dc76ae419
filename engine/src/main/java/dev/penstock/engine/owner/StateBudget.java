package dev.penstock.engine.owner;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Bounds the memory that the keyed state of all replicas on this server occupies. Beyond the limit,
 * standbys discard their state, the largest first, and then the large primaries wait.
 */
final class StateBudget {
  /** A state below this fraction of the limit is not the cause of a shortage. */
  private static final int SMALL_STATE_DIVISOR = 64;

  private final long maxBytes;
  private final Map<Standby, Long> memoryBytes = new LinkedHashMap<>();
  private long totalBytes;

  StateBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  long getMaxBytes() {
    return maxBytes;
  }

  /** Records the size of a replica's state, which may make any standby discard its own. */
  void setMemoryBytes(Standby replica, long sizeBytes) {
    Long previous =
        sizeBytes == 0 ? memoryBytes.remove(replica) : memoryBytes.put(replica, sizeBytes);
    totalBytes += sizeBytes - (previous == null ? 0 : previous);
    while (totalBytes > maxBytes) {
      Optional<Standby> largest =
          memoryBytes.entrySet().stream()
              .filter(entry -> !entry.getKey().isPrimary() && !isSmall(entry.getValue()))
              .max(Map.Entry.comparingByValue())
              .map(Map.Entry::getKey);
      if (largest.isEmpty()) {
        return;
      }
      totalBytes -= Objects.requireNonNull(memoryBytes.remove(largest.get()));
      largest.get().becomeCold();
    }
  }

  /** Returns whether a serving primary with a state of this size may process records. */
  boolean allowsProcessing(long sizeBytes) {
    return totalBytes <= maxBytes || sizeBytes == 0 || (isSmall(sizeBytes) && isWithinReserve());
  }

  /**
   * Returns whether a new primary may replay its log. A state at the limit must be able to fail
   * over.
   */
  boolean allowsTakeover(long sizeBytes) {
    return isSmall(sizeBytes) || isWithinReserve();
  }

  /** Returns whether a cold standby may try to rebuild its state. */
  boolean allowsWarming() {
    return totalBytes <= maxBytes - maxBytes / 4;
  }

  private boolean isWithinReserve() {
    return totalBytes - maxBytes <= maxBytes / 4;
  }

  private boolean isSmall(long sizeBytes) {
    return sizeBytes <= maxBytes / SMALL_STATE_DIVISOR;
  }
}
