package dev.penstock.cli.source;

import dev.penstock.core.data.RestoreGap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The acknowledged requests of one file, one JSON object per line, from which a run finds the first
 * record that a restored cluster lacks. A backup has a prefix of the requests. Their times select
 * those near its cut, and the cluster's receipts decide for each of them.
 */
final class RequestJournal {
  /** Bounds the difference between two servers' clocks. */
  private static final long MAX_SKEW_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long UNKNOWN_RECORD = -1;

  /**
   * A request. It replaces the earlier entries from its {@code firstRecord} on.
   *
   * @param firstRecord {@link #UNKNOWN_RECORD} if it stands for all requests of an earlier release
   * @param acknowledgedNanos by the cluster's clock
   * @param restoreNanos identifies the latest restore after which the cluster had it, or is 0
   */
  record Entry(
      String producerId,
      long sequence,
      long firstRecord,
      long acknowledgedNanos,
      long restoreNanos) {}

  /** Whether a backup has records of a file. Receipts that are absent may have expired. */
  enum Evidence {
    PRESENT,
    ABSENT,
    UNKNOWN
  }

  private final Path path;
  private final Destination destination;
  private final List<RestoreGap> gaps;

  RequestJournal(Path path, Destination destination) {
    this.path = path;
    this.destination = destination;
    gaps = destination.getRestoreGaps();
  }

  /** Records that the batch which follows {@code checkpoint} has been acknowledged. */
  void addRequest(Checkpoint checkpoint) throws IOException {
    if (checkpoint.recordCount() == 0) {
      Files.deleteIfExists(path);
    }
    appendEntry(
        new Entry(
            checkpoint.producerId(),
            checkpoint.sequence(),
            checkpoint.recordCount(),
            destination.getClusterNanos(),
            findRestoreNanos(Long.MAX_VALUE)));
  }

  /** Starts the journal of a checkpoint that an earlier release wrote at {@code savedNanos}. */
  void adoptCheckpoint(Checkpoint checkpoint, long savedNanos) throws IOException {
    if (checkpoint.recordCount() > 0 && !Files.exists(path)) {
      appendEntry(
          new Entry(
              checkpoint.producerId(),
              checkpoint.sequence() - 1,
              UNKNOWN_RECORD,
              savedNanos,
              findRestoreNanos(savedNanos)));
    }
  }

  /** Returns the index of the first of {@code recordCount} sent records that a restore has lost. */
  OptionalLong findFirstLostRecord(long recordCount) throws IOException {
    List<Entry> entries = gaps.isEmpty() || recordCount == 0 ? List.of() : readEntries(recordCount);
    if (entries.isEmpty()) {
      return OptionalLong.empty();
    }
    Entry last = entries.getLast();
    OptionalLong cutNanos =
        gaps.stream()
            .filter(gap -> gap.restoreNanos() > last.restoreNanos)
            .mapToLong(RestoreGap::cutNanos)
            .min();
    if (cutNanos.isEmpty()) {
      return OptionalLong.empty();
    }
    for (Entry entry : entries) {
      if (entry.acknowledgedNanos >= cutNanos.getAsLong() - MAX_SKEW_NANOS
          && (entry.sequence < 0 || !destination.probeRequest(entry.producerId, entry.sequence))) {
        if (entry.firstRecord == UNKNOWN_RECORD) {
          throw new IOException(
              "The cluster was restored from a backup that lacks some of this file, and the release that sent it kept no list of its requests; send the missing records from another file, or pass --again to send all of it\nNothing was sent.");
        }
        return OptionalLong.of(entry.firstRecord);
      }
    }
    // Later runs must not ask again, since the receipts expire.
    appendEntry(
        new Entry(
            last.producerId,
            last.sequence,
            last.firstRecord,
            last.acknowledgedNanos,
            findRestoreNanos(Long.MAX_VALUE)));
    return OptionalLong.empty();
  }

  /**
   * Asks the cluster for a receipt of the requests of {@code file} around the cut of {@code gap}.
   */
  Evidence probeBackup(RestoreGap gap, CheckpointFile file) throws IOException {
    List<Entry> entries = Files.exists(path) ? readEntries(Long.MAX_VALUE) : List.of();
    if (entries.isEmpty()) {
      return probeExtent(gap, Objects.requireNonNull(file.read()), file.getSavedNanos());
    }
    int earlierCount =
        (int)
            entries.stream()
                .takeWhile(entry -> entry.acknowledgedNanos < gap.cutNanos() - MAX_SKEW_NANOS)
                .count();
    for (Entry entry :
        entries.subList(
            Math.max(0, earlierCount - 1), Math.min(entries.size(), earlierCount + 1))) {
      if (entry.sequence >= 0 && destination.probeRequest(entry.producerId, entry.sequence)) {
        return Evidence.PRESENT;
      }
    }
    return earlierCount > 0 || entries.getFirst().firstRecord == UNKNOWN_RECORD
        ? Evidence.UNKNOWN
        : Evidence.ABSENT;
  }

  /** Without a journal, only the requests of the last extent are known. */
  private Evidence probeExtent(RestoreGap gap, Checkpoint checkpoint, long savedNanos)
      throws IOException {
    // A probe would use up the sequence of a request that has no outcome yet.
    if (checkpoint.sequence() == 0) {
      return Evidence.UNKNOWN;
    }
    if (destination.probeRequest(checkpoint.producerId(), 0)) {
      return Evidence.PRESENT;
    }
    Checkpoint.Extent extent = checkpoint.extent();
    return savedNanos < gap.cutNanos() - MAX_SKEW_NANOS
            || (extent != null && extent.firstRecord() > 0)
        ? Evidence.UNKNOWN
        : Evidence.ABSENT;
  }

  private long findRestoreNanos(long untilNanos) {
    return gaps.stream()
        .mapToLong(RestoreGap::restoreNanos)
        .filter(nanos -> nanos <= untilNanos)
        .max()
        .orElse(0);
  }

  private List<Entry> readEntries(long recordCount) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (String line : Files.readAllLines(path)) {
      Entry entry;
      try {
        entry = JsonMapper.shared().readValue(line, Entry.class);
      } catch (JacksonException _) {
        continue; // A torn entry did not reach the checkpoint, so its request was repeated.
      }
      while (!entries.isEmpty() && entries.getLast().firstRecord >= entry.firstRecord) {
        entries.removeLast();
      }
      entries.add(entry);
    }
    entries.removeIf(entry -> entry.firstRecord >= recordCount);
    return entries;
  }

  private void appendEntry(Entry entry) throws IOException {
    Files.writeString(
        path,
        "\n" + JsonMapper.shared().writeValueAsString(entry),
        StandardCharsets.UTF_8,
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND,
        StandardOpenOption.DSYNC);
  }
}
