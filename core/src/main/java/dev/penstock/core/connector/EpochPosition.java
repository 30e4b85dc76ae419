package dev.penstock.core.connector;

import java.util.Map;

/**
 * A source's named position and its epoch, which is stored under a name of its own. Each is -1 if
 * it is absent.
 */
public record EpochPosition(long value, long epoch) {
  /** Precedes the name of a position in the name of its epoch. */
  public static final String EPOCH_PREFIX = "kafka-epoch/";

  public static EpochPosition readPosition(Map<String, Long> positions, String name) {
    return new EpochPosition(
        positions.getOrDefault(name, -1L), positions.getOrDefault(EPOCH_PREFIX + name, -1L));
  }

  /** After a truncation, a later position has a higher epoch and may have a lower value. */
  public boolean isAfter(EpochPosition other) {
    return (epoch >= 0 && other.epoch >= 0 && epoch != other.epoch)
        ? epoch > other.epoch
        : value > other.value;
  }
}
