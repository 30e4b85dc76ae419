package dev.penstock.log.storage;

/**
 * The releases between two epoch times, all within the offsets {@code [firstOffset, endOffset)}.
 */
public record ReleasePeriod(long firstOffset, long endOffset, long startNanos, long endNanos) {
  ReleasePeriod merge(ReleasePeriod other) {
    return new ReleasePeriod(
        Math.min(firstOffset, other.firstOffset),
        Math.max(endOffset, other.endOffset),
        Math.min(startNanos, other.startNanos),
        Math.max(endNanos, other.endNanos));
  }
}
