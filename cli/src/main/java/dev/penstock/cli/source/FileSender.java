package dev.penstock.cli.source;

import dev.penstock.cli.source.Checkpoint.Extent;
import dev.penstock.cli.source.SourceFile.Prefix;
import dev.penstock.cli.source.SourceFile.Summary;
import dev.penstock.client.IngestorLayout;
import dev.penstock.core.data.Batch;
import dev.penstock.core.format.AmbiguousTitleException;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.Formats;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code send} on a file: it finishes the checkpoint's extent, and then checks and sends
 * what the file has gained. Not thread-safe.
 */
final class FileSender {
  /** A checkpoint whose extent is valid. */
  private record Plan(Checkpoint checkpoint, Summary summary) {}

  private final Destination destination;
  private final IngestorLayout layout;
  private final CheckpointFile checkpoints;
  private final RequestJournal journal;
  private final Consumer<String> progress;
  private final Consumer<String> warnings;
  private final SchemaFollower schemas;
  private final boolean isGrowing;
  private SourceFile file;
  private Checkpoint checkpoint;
  private long sentCount;

  FileSender(
      Destination destination,
      IngestorLayout layout,
      SourceFile file,
      CheckpointFile checkpoints,
      boolean again,
      boolean isGrowing,
      Consumer<String> progress,
      Consumer<String> warnings) {
    this.destination = destination;
    this.layout = layout;
    this.file = file;
    this.isGrowing = isGrowing;
    this.checkpoints = checkpoints;
    this.progress = progress;
    this.warnings = warnings;
    journal = checkpoints.openJournal(destination);
    schemas = new SchemaFollower(destination);
    checkpoint = Checkpoint.createEmpty(InputSchema.of(layout), layout.keyField(), again);
  }

  Sender.Result sendFile() throws IOException {
    try {
      restoreCheckpoint();
      rewindAfterRestore();
      if (!checkpoint.complete()) {
        sendExtent(checkExtent(checkpoint));
      }
      Plan growth = checkGrowth();
      if (growth != null) {
        sendExtent(growth);
      }
    } catch (FormatException | ZipException | EOFException e) {
      throw new IOException(
          e.getMessage()
              + (sentCount == 0
                  ? "\nNothing was sent."
                  : "\nThe first %d records were sent, and no others."
                      .formatted(checkpoint.recordCount())),
          e);
    }
    if (checkpoint.requireHistory().resending()) {
      saveCheckpoint(checkpoint.finishResend());
    }
    return new Sender.Result(sentCount, checkpoint.recordCount() - sentCount);
  }

  private void restoreCheckpoint() throws IOException {
    boolean again = checkpoint.requireHistory().resending();
    Checkpoint stored;
    try {
      stored = checkpoints.read();
    } catch (IOException e) {
      if (again) {
        return;
      }
      throw e;
    }
    Checkpoint matched = stored == null ? null : file.matchCheckpoint(stored, layout.keyField());
    if (stored != null && matched == null) {
      matched = file.matchPredecessor(stored, layout.keyField());
    }
    if (matched != null && (!again || matched.requireHistory().resending())) {
      checkpoint = matched;
      journal.adoptCheckpoint(matched, checkpoints.getSavedNanos());
      if (stored != null && stored.extent() == null) {
        // Only a checkpoint with an extent matches the file after it has grown.
        saveCheckpoint(matched);
      }
      keepAcceptedHeader();
    } else if (stored != null && !stored.complete() && !again) {
      throw new IOException(
          "An interrupted send of this file had other content or options; restore them to resume, or pass --again to send all of it");
    }
  }

  /** Continues at the first record that a restore of the cluster has lost, if there is one. */
  private void rewindAfterRestore() throws IOException {
    OptionalLong firstRecord = journal.findFirstLostRecord(checkpoint.recordCount());
    if (firstRecord.isPresent()) {
      warnings.accept(
          "The cluster was restored from a backup that has %d of the %d sent records; the others are sent again."
              .formatted(firstRecord.getAsLong(), checkpoint.recordCount()));
      Extent lost = new Extent(firstRecord.getAsLong(), checkpoint.requireExtent().byteCount());
      saveCheckpoint(
          checkExtent(
                  checkpoint
                      .startExtent(lost, Sender.createProducerId())
                      .withSchema(InputSchema.of(layout)))
              .checkpoint);
    }
  }

  /** The release that checked the checkpoint's extent may have accepted more kinds of title. */
  private void keepAcceptedHeader() throws IOException {
    try (RecordInput input = file.openInput()) {
      if (input.format().equals(Formats.CSV)) {
        var _ = file.createReader(input, checkpoint).readBatch(1);
      }
    } catch (AmbiguousTitleException e) {
      file =
          new SourceFile(
              file.path(), file.options(), file.options().withHeaderLine(e.getHeaderLine()));
      warnings.accept(
          "The lines above the header on line %d are skipped as in earlier runs, although one may be a record."
              .formatted(e.getHeaderLine()));
    }
  }

  /** Checks the content after the checkpoint's extent, or returns null if there is none to send. */
  private @Nullable Plan checkGrowth() throws IOException {
    Prefix content = file.scanPrefix(Long.MAX_VALUE, List.of());
    long sentByteCount = checkpoint.requireExtent().byteCount();
    if (sentByteCount > 0 && content.byteCount() <= sentByteCount) {
      return null;
    }
    Prefix sent = file.scanPrefix(sentByteCount, List.of());
    // A record of the other formats shows by itself whether it is complete.
    boolean needsLineEnd = content.format().getContentType().startsWith("text/");
    long firstRecord =
        needsLineEnd && sent.isLineContinued()
            ? countTerminatedRecords(sent)
            : checkpoint.recordCount();
    if (!needsLineEnd || !isLastLineUnfinished(content)) {
      try {
        Plan whole = checkNewExtent(new Extent(firstRecord, content.byteCount()));
        if (!needsLineEnd || !isLastLineContinued(content)) {
          if (needsLineEnd && content.terminatedByteCount() < content.byteCount()) {
            warnings.accept(
                "The last line has no line end, and is sent as a record; for a file that is still being written, pass --growing.");
          }
          return whole;
        }
      } catch (FormatException e) {
        if (!content.format().equals(Formats.JSON) || !isLastLineUnfinished(content)) {
          throw e;
        }
      }
    }
    Plan plan =
        content.terminatedByteCount() <= sentByteCount
            ? null
            : checkNewExtent(new Extent(firstRecord, content.terminatedByteCount()));
    warnings.accept(
        "The last line is not sent, because it has no line end and the file is still being written; a later run sends it.");
    return plan;
  }

  private boolean isLastLineUnfinished(Prefix content) throws IOException {
    return content.terminatedByteCount() < content.byteCount()
        && (isGrowing || OpenFiles.hasWriter(file.path()));
  }

  /** Returns whether a writer has continued the last line since {@code content} was scanned. */
  private boolean isLastLineContinued(Prefix content) throws IOException {
    return content.terminatedByteCount() < content.byteCount()
        && file.scanPrefix(content.byteCount(), List.of()).isLineContinued();
  }

  private long countTerminatedRecords(Prefix sent) throws IOException {
    long minCount = Math.max(0, checkpoint.recordCount() - 1);
    try {
      return checkExtent(
              checkpoint.startExtent(new Extent(minCount, sent.terminatedByteCount()), ""))
          .summary
          .recordCount();
    } catch (FormatException _) {
      return minCount; // The last line end is inside the last record, or precedes the header.
    }
  }

  private Plan checkNewExtent(Extent extent) throws IOException {
    Plan plan =
        checkExtent(
            checkpoint
                .startExtent(extent, Sender.createProducerId())
                .withSchema(InputSchema.of(layout)));
    if (extent.firstRecord() < checkpoint.recordCount()) {
      warnings.accept(
          "Record %d was sent while its line was incomplete; the complete line is sent as a new record."
              .formatted(checkpoint.recordCount()));
    }
    return plan;
  }

  private Plan checkExtent(Checkpoint candidate) throws IOException {
    Summary summary =
        file.checkExtent(
            candidate,
            checkpoint,
            destination.getBinding(),
            count -> progress.accept("Checked %d records".formatted(count)));
    if (!candidate.contentHash().isEmpty()
        && !candidate.contentHash().equals(summary.contentHash())) {
      throw file.createChangedException();
    }
    return new Plan(candidate.withContent(summary.contentHash(), summary.recordCount()), summary);
  }

  private void sendExtent(Plan first) throws IOException {
    Plan plan = first;
    saveCheckpoint(plan.checkpoint);
    try {
      while (!checkpoint.complete()) {
        try {
          sendBatches(plan.summary);
        } catch (BatchRefusedException e) {
          saveCheckpoint(checkpoint.addBatch(0, plan.summary.recordCount()));
          plan =
              checkExtent(
                  checkpoint.withSchema(schemas.selectSchema(checkpoint.toInputSchema(), e)));
          saveCheckpoint(plan.checkpoint);
        }
      }
    } catch (IOException | FormatException e) {
      throw new IOException(
          "%s\nThe first %d of %d records were acknowledged. Run the same command to resume."
              .formatted(e.getMessage(), checkpoint.recordCount(), plan.summary.recordCount()),
          e);
    }
  }

  /** Decodes each batch while the previous one is appended. */
  private void sendBatches(Summary summary) throws IOException {
    try (RecordInput input = file.openInput();
        ExecutorService decoder = Executors.newSingleThreadExecutor()) {
      BatchReader reader = file.createReader(input, checkpoint);
      long firstRecord = checkpoint.recordCount();
      Callable<Batch> readBatch = () -> readCheckedBatch(reader, firstRecord, summary);
      Future<Batch> next = decoder.submit(readBatch);
      while (!checkpoint.complete()) {
        Batch batch = waitForBatch(next);
        Checkpoint acknowledged = checkpoint.addBatch(batch.rowCount(), summary.recordCount());
        if (!acknowledged.complete()) {
          next = decoder.submit(readBatch);
        }
        destination.appendBatch(
            checkpoint.producerId(),
            checkpoint.sequence(),
            batch,
            checkpoint.toInputSchema().options());
        schemas.recordAcceptance();
        journal.addRequest(checkpoint);
        saveCheckpoint(acknowledged);
        sentCount += batch.rowCount();
        progress.accept(
            "Sent %d of %d records (%d%%)"
                .formatted(
                    checkpoint.recordCount(),
                    summary.recordCount(),
                    100 * checkpoint.recordCount() / summary.recordCount()));
      }
    }
  }

  /**
   * Returns the next records from {@code firstRecord} on, if their bytes are those that were
   * checked.
   */
  private Batch readCheckedBatch(BatchReader reader, long firstRecord, Summary summary)
      throws IOException {
    while (true) {
      long skipCount = firstRecord - reader.getRecordCount();
      Batch batch = reader.readBatch();
      if (batch == null
          || !Objects.equals(
              summary.checksumsByByteCount().get(reader.getByteCount()), reader.getChecksum())) {
        throw file.createChangedException();
      }
      if (skipCount < batch.rowCount()) {
        return skipCount <= 0 ? batch : batch.selectRange((int) skipCount, batch.rowCount());
      }
    }
  }

  private static Batch waitForBatch(Future<Batch> batch) throws IOException {
    try {
      return batch.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while decoding a batch");
    }
  }

  private void saveCheckpoint(Checkpoint next) throws IOException {
    checkpoints.write(next);
    checkpoint = next;
  }
}
