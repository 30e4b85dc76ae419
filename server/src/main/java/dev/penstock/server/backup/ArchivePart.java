package dev.penstock.server.backup;

import dev.penstock.log.LogCut;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One frame of an archive: the manifest, then tables, then each log's entries, then the end. */
public sealed interface ArchivePart {
  /**
   * What the backup holds.
   *
   * @param cutNanos the coordinating server's wall clock while every log held its commits
   * @param logs in the order of their entries in the archive
   * @param clusterId null before release 0.5.0
   */
  record Manifest(
      String release,
      long cutNanos,
      long revision,
      List<LogCut> logs,
      byte[] controlState,
      @Nullable String clusterId)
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
