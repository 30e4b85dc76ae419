package dev.penstock.engine.entry;

import java.util.List;

/** The rows of a request that belong to {@code partitionId}, as {@code BatchCodec} writes them. */
public record EncodedShare(long partitionId, byte[] rows) {
  private static final int OVERHEAD_BYTES = 128;

  /** Returns the approximate memory that {@code shares} occupy. */
  public static long sumSizeBytes(List<EncodedShare> shares) {
    long sizeBytes = 0;
    for (EncodedShare share : shares) {
      sizeBytes += share.rows.length + OVERHEAD_BYTES;
    }
    return sizeBytes;
  }
}
