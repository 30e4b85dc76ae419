package dev.penstock.server.backup;

import dev.penstock.log.LogCut;
import java.time.Instant;
import java.util.List;

/** One frame of an archive: the manifest, then tables, then each log's entries, then the end. */
public sealed interface ArchivePart {
  /**
   * What the backup holds.
   *
   * @param cutNanos the wall clock just before the logs were cut
   * @param logs in the order of their entries in the archive
   */
  record Manifest(
      String release, long cutNanos, long revision, List<LogCut> logs, byte[] controlState)
      implements ArchivePart {
    public Instant getCutTime() {
      return Instant.EPOCH.plusNanos(cutNanos);
    }
  }

  /** A lookup table. */
  record Table(byte[] content) implements ArchivePart {}

  /** Consecutive entries of one log. */
  record Entries(long logId, long offset, List<byte[]> payloads) implements ArchivePart {}

  /** Shows that the archive is complete. */
  record End() implements ArchivePart {}

  /** Ends the archive of a backup that failed after its response had begun. */
  record Failure(String detail) implements ArchivePart {}
}
