package dev.penstock.core.data;

import java.util.regex.Pattern;

/**
 * Identifies the latest restore of a cluster. It is the quotient of each generation of the cluster
 * and {@link #GENERATIONS_PER_EPOCH}. Its low bits count the restores, and the others differ
 * between two restores of one backup.
 *
 * @param value 0 in a cluster that was never restored
 */
public record RestoreEpoch(long value) {
  public static final RestoreEpoch NONE = new RestoreEpoch(0);

  /** The record numbers of a cluster that was never restored are below this. */
  public static final long MIN_RESTORED_NUMBER = 1L << 62;

  /** The size of the range of record numbers that each restore count has. */
  public static final long BAND_WIDTH = 1L << 56;

  private static final long GENERATIONS_PER_EPOCH = 1 << 20;
  private static final int COUNT_BITS = 6;
  private static final long COUNT_MASK = (1 << COUNT_BITS) - 1;
  private static final long MAX_COUNT = 62;
  private static final long MAX_RANDOM_DISTANCE = 1 << 20;
  private static final String TAG_PREFIX = "/@";
  private static final Pattern TAG = Pattern.compile(TAG_PREFIX + "[0-9a-z]+");

  public static RestoreEpoch fromGeneration(long generation) {
    return new RestoreEpoch(generation / GENERATIONS_PER_EPOCH);
  }

  /** Returns {@code suffix} without the segments of {@link #formatTag}. */
  static String removeTags(String suffix) {
    return suffix.contains(TAG_PREFIX) ? TAG.matcher(suffix).replaceAll("") : suffix;
  }

  /** Returns the higher epoch of a cluster that restores a backup of this one. */
  public RestoreEpoch createSuccessor(long randomBits) {
    long code = (value >> COUNT_BITS) + 1 + Math.floorMod(randomBits, MAX_RANDOM_DISTANCE);
    return new RestoreEpoch((code << COUNT_BITS) | Math.min((value & COUNT_MASK) + 1, MAX_COUNT));
  }

  public boolean isRestored() {
    return value != 0;
  }

  public long getFirstGeneration() {
    return value * GENERATIONS_PER_EPOCH + 1;
  }

  /** Returns the lower bound of the record numbers that partitions assign in this epoch. */
  public long getMinRecordNumber() {
    return isRestored() ? MIN_RESTORED_NUMBER + (value & COUNT_MASK) * BAND_WIDTH : 0;
  }

  /**
   * Returns the segment to append to the id {@code suffix} of an output whose content the backup
   * does not determine. It is empty if the original cluster cannot have used that id.
   */
  public String formatTag(long recordNumber, String suffix) {
    if (!isRestored() || recordNumber >= getMinRecordNumber()) {
      return "";
    }
    String tag = TAG_PREFIX + Long.toString(value >> COUNT_BITS, Character.MAX_RADIX);
    return (suffix + "/").contains(tag + "/") ? "" : tag;
  }
}
