package dev.penstock.cli.source;

import dev.penstock.cli.source.CheckpointFile.Checkpoint;
import dev.penstock.cli.source.CheckpointFile.Extent;
import dev.penstock.client.IngestorLayout;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Format;
import dev.penstock.core.format.FormatException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Sends one input to one ingestor. Not thread-safe. */
final class Sender {
  /** The number of records that this run sent, and that earlier runs had sent. */
  record Result(long sentCount, long skippedCount) {}

  /** What a complete pass over a file found. */
  private record Summary(String contentHash, long recordCount, long byteCount) {}

  private static final int HASH_BLOCK_BYTES = 1 << 16;

  private final Destination destination;
  private final Path path;
  private final @Nullable String formatName;
  private final Map<String, String> parameters;
  private final Consumer<String> progress;
  private final IngestorLayout layout;
  private final DecodeOptions options;
  private String checkedFile = "";

  Sender(
      Destination destination,
      Path path,
      @Nullable String formatName,
      Map<String, String> parameters,
      Consumer<String> progress)
      throws IOException {
    this.destination = destination;
    this.path = path;
    this.formatName = formatName;
    this.parameters = new TreeMap<>(parameters);
    this.progress = progress;
    layout = destination.fetchLayout();
    this.parameters.putIfAbsent("series", layout.keyField());
    options = DecodeOptions.parse(this.parameters);
  }

  static String hashText(String text) {
    return HexFormat.of().formatHex(createDigest().digest(text.getBytes(StandardCharsets.UTF_8)));
  }

  /** Sends records as they arrive. An error states how many were sent before it. */
  Result sendStream() throws IOException {
    String producerId = createProducerId();
    long sentCount = 0;
    try (RecordInput input = RecordInput.open(path, formatName)) {
      BatchReader reader = createReader(input.stream(), input.format(), layout.schema(), false);
      long sequence = 0;
      for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        destination.appendBatch(producerId, sequence++, batch);
        sentCount += batch.rowCount();
        progress.accept("Sent %d records".formatted(sentCount));
      }
    } catch (FormatException e) {
      throw new IOException(
          "%s\nThe first %d records were sent, and no others.".formatted(e.getMessage(), sentCount),
          e);
    } catch (IOException e) {
      throw new IOException(
          "%s\nThe first %d records were acknowledged.".formatted(e.getMessage(), sentCount), e);
    }
    return new Result(sentCount, 0);
  }

  /** Checks the whole file, and then sends what {@code checkpoints} does not record as sent. */
  Result sendFile(CheckpointFile checkpoints, boolean again) throws IOException {
    checkedFile = describeFile();
    Checkpoint checkpoint = again ? null : checkpoints.read();
    boolean interrupted = checkpoint != null && !checkpoint.complete();
    Summary summary;
    try {
      summary =
          checkFile(interrupted ? Objects.requireNonNull(checkpoint).schema() : layout.schema());
    } catch (FormatException | ZipException | EOFException e) {
      throw new IOException(e.getMessage() + "\nNothing was sent.", e);
    }
    if (checkpoint == null || !checkpoint.contentHash().equals(summary.contentHash)) {
      if (interrupted) {
        throw new IOException(
            "An interrupted send of this file had other content or options; restore them to resume, or pass --again to send all of it");
      }
      long firstRecord =
          checkpoint != null && hasOnlyGrown(checkpoint) ? checkpoint.recordCount() : 0;
      checkpoint =
          new Checkpoint(
              CheckpointFile.VERSION,
              summary.contentHash,
              createProducerId(),
              layout.schema(),
              0,
              firstRecord,
              summary.recordCount == firstRecord,
              new Extent(firstRecord, summary.byteCount));
      checkpoints.write(checkpoint);
    }
    long skippedCount = checkpoint.recordCount();
    if (!checkpoint.complete()) {
      sendRemainder(checkpoints, summary);
    }
    return new Result(summary.recordCount - skippedCount, skippedCount);
  }

  private void sendRemainder(CheckpointFile checkpoints, Summary summary) throws IOException {
    try {
      while (true) {
        try {
          sendBatches(checkpoints, summary.recordCount);
          return;
        } catch (FormatException e) {
          // The batch was refused, so its sequence is free for the same rows in a newer schema.
          Checkpoint checkpoint = Objects.requireNonNull(checkpoints.read());
          Schema current = destination.fetchLayout().schema();
          if (current.equals(checkpoint.schema())) {
            throw e;
          }
          checkFile(current);
          checkpoints.write(checkpoint.withSchema(current));
        }
      }
    } catch (IOException | FormatException e) {
      throw new IOException(
          "%s\nThe first %d of %d records were acknowledged. Run the same command to resume."
              .formatted(
                  e.getMessage(),
                  Objects.requireNonNull(checkpoints.read()).recordCount(),
                  summary.recordCount),
          e);
    }
  }

  /** Decodes each batch while the previous one is appended. */
  private void sendBatches(CheckpointFile checkpoints, long totalCount) throws IOException {
    Checkpoint checkpoint = Objects.requireNonNull(checkpoints.read());
    try (RecordInput input = RecordInput.open(path, formatName);
        ExecutorService decoder = Executors.newSingleThreadExecutor()) {
      BatchReader reader = createReader(input.stream(), input.format(), checkpoint.schema(), true);
      reader.skipRecords(checkpoint.extent() == null ? 0 : checkpoint.extent().firstRecord());
      Future<@Nullable Batch> next = decoder.submit(reader::readBatch);
      for (long index = 0; !checkpoint.complete(); index++) {
        Batch batch = waitForBatch(next);
        next = decoder.submit(reader::readBatch);
        if (batch == null || !describeFile().equals(checkedFile)) {
          throw new IOException("The file changed after it was checked: " + path);
        }
        if (index == checkpoint.batchCount()) {
          destination.appendBatch(checkpoint.producerId(), index, batch);
          checkpoint = checkpoint.addBatch(batch.rowCount(), totalCount);
          checkpoints.write(checkpoint);
          progress.accept(
              "Sent %d of %d records (%d%%)"
                  .formatted(
                      checkpoint.recordCount(),
                      totalCount,
                      100 * checkpoint.recordCount() / totalCount));
        }
      }
    }
  }

  private static @Nullable Batch waitForBatch(Future<@Nullable Batch> batch) throws IOException {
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

  private Summary checkFile(Schema schema) throws IOException {
    long recordCount = 0;
    try (RecordInput input = RecordInput.open(path, formatName)) {
      MessageDigest digest = createContentDigest(input);
      BatchReader reader =
          createReader(new DigestInputStream(input.stream(), digest), input.format(), schema, true);
      for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        recordCount += batch.rowCount();
        progress.accept("Checked %d records".formatted(recordCount));
      }
      return new Summary(
          HexFormat.of().formatHex(digest.digest()), recordCount, reader.getByteCount());
    }
  }

  /** Returns whether the file starts with the content that {@code sent} records as sent in full. */
  private boolean hasOnlyGrown(Checkpoint sent) throws IOException {
    if (sent.extent() == null) {
      return false;
    }
    try (RecordInput input = RecordInput.open(path, formatName)) {
      MessageDigest digest = createContentDigest(input);
      byte[] block = {'\n'};
      for (long remaining = sent.extent().byteCount(); remaining > 0; remaining -= block.length) {
        block = input.stream().readNBytes((int) Math.min(remaining, HASH_BLOCK_BYTES));
        if (block.length == 0) {
          return false;
        }
        digest.update(block);
      }
      if (!HexFormat.of().formatHex(digest.digest()).equals(sent.contentHash())) {
        return false;
      }
      // JSON and Avro records are delimited; a line that was sent without its end may have
      // continued.
      if (input.format().getContentType().startsWith("text/")
          && "\r\n".indexOf(block[block.length - 1]) < 0
          && "\r\n".indexOf(input.stream().read()) < 0) {
        throw new IOException(
            "Record %d was sent while its line was incomplete, and has changed since; --again sends the whole file"
                .formatted(sent.recordCount()));
      }
      return true;
    }
  }

  private MessageDigest createContentDigest(RecordInput input) {
    MessageDigest digest = createDigest();
    digest.update((input.format().getName() + parameters).getBytes(StandardCharsets.UTF_8));
    return digest;
  }

  private String describeFile() throws IOException {
    return Files.size(path) + " " + Files.getLastModifiedTime(path);
  }

  private BatchReader createReader(
      InputStream stream, Format format, Schema schema, boolean repeatable) {
    return new BatchReader(stream, format.createStreamDecoders(schema, options).get(), repeatable);
  }

  private static String createProducerId() {
    return "send-" + UUID.randomUUID();
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
