package dev.penstock.control.protocol;

/**
 * Divides a slice's items into buckets. The leader computes a digest of each, and the agent returns
 * those in its next hello, so that a new session sends only the buckets that differ.
 */
public final class SliceBuckets {
  public static final int COUNT = 64;

  private SliceBuckets() {}

  /** Returns the bucket of the item with {@code itemKey}. Every release must return the same. */
  public static int getBucket(String itemKey) {
    return Math.floorMod(itemKey.hashCode(), COUNT);
  }
}
