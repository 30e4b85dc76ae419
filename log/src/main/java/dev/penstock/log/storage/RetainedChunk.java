package dev.penstock.log.storage;

import java.util.List;

/**
 * Consecutive committed entries of one generation, for a peer. Part of the wire format.
 *
 * @param ageNanos the least age of the entries, which needs no common clock
 */
public record RetainedChunk(long generation, long offset, List<byte[]> payloads, long ageNanos) {
  public long getByteCount() {
    return payloads.stream().mapToLong(payload -> payload.length).sum();
  }
}
