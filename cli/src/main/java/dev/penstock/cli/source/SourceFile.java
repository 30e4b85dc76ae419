package dev.penstock.cli.source;

import dev.penstock.cli.source.Checkpoint.Segment;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.format.Format;
import dev.penstock.core.format.FormatException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The passes over the decompressed content of a file that may grow meanwhile.
 *
 * @param options the user's options, which are part of the content hash
 * @param readerOptions the options that decode the content
 */
record SourceFile(Path path, InputOptions options, InputOptions readerOptions) {
  private static final int SCAN_BLOCK_BYTES = 1 << 16;

  /**
   * The shape of a prefix of the content.
   *
   * @param terminatedByteCount the length up to the last line end
   * @param isLineContinued whether the prefix ends inside a line that has more text after it
   */
  record Prefix(
      Format format,
      long byteCount,
      long terminatedByteCount,
      boolean isLineContinued,
      Map<String, String> seriesByHash) {}

  /** What decoding an extent found. */
  record Summary(String contentHash, long recordCount, Map<Long, Long> checksumsByByteCount) {}

  static String hashText(String text) {
    return HexFormat.of().formatHex(createDigest(text).digest());
  }

  RecordInput openInput() throws IOException {
    return RecordInput.open(path, options.formatName());
  }

  /**
   * Reads up to {@code maxByteCount} bytes, and hashes them with each default in {@code
   * seriesNames}.
   */
  Prefix scanPrefix(long maxByteCount, List<String> seriesNames) throws IOException {
    try (RecordInput input = openInput()) {
      List<MessageDigest> digests =
          seriesNames.stream().map(series -> createContentDigest(input, series)).toList();
      byte[] block = new byte[SCAN_BLOCK_BYTES];
      long byteCount = 0;
      long terminatedByteCount = 0;
      for (int count;
          (count =
                  input.stream()
                      .readNBytes(block, 0, (int) Math.min(block.length, maxByteCount - byteCount)))
              > 0;
          byteCount += count) {
        for (MessageDigest digest : digests) {
          digest.update(block, 0, count);
        }
        int end = count;
        while (end > 0 && !isLineEnd(block[end - 1])) {
          end--;
        }
        terminatedByteCount = end > 0 ? byteCount + end : terminatedByteCount;
      }
      Map<String, String> seriesByHash = new HashMap<>();
      for (int index = 0; index < digests.size(); index++) {
        seriesByHash.put(
            HexFormat.of().formatHex(digests.get(index).digest()), seriesNames.get(index));
      }
      int next = input.stream().read();
      return new Prefix(
          input.format(),
          byteCount,
          terminatedByteCount,
          terminatedByteCount < byteCount && next >= 0 && !isLineEnd(next),
          seriesByHash);
    }
  }

  /**
   * Returns {@code stored} in the current version if the file starts with its content, or else
   * null.
   */
  @Nullable Checkpoint matchCheckpoint(Checkpoint stored, String keyField) throws IOException {
    long byteCount = stored.extent() == null ? Long.MAX_VALUE : stored.extent().byteCount();
    if (stored.history() != null) {
      return scanPrefix(byteCount, List.of(stored.history().series()))
              .seriesByHash
              .containsKey(stored.contentHash())
          ? stored
          : null;
    }
    // Version 1 hashed the ingestor's key without storing it, and the key may have changed.
    for (List<String> candidates :
        List.of(List.of(keyField), stored.schema().fields().stream().map(Field::name).toList())) {
      Prefix prefix = scanPrefix(byteCount, candidates);
      String series = prefix.seriesByHash.get(stored.contentHash());
      if (series != null) {
        return stored.upgradeVersion(series, prefix.byteCount);
      }
    }
    return null;
  }

  /**
   * Like {@link #matchCheckpoint}, for a checkpoint that was written before options were added that
   * change none of its records. The result has the hash of the current options.
   */
  @Nullable Checkpoint matchPredecessor(Checkpoint stored, String keyField) throws IOException {
    for (InputOptions former : options.listPredecessors()) {
      SourceFile formerFile = new SourceFile(path, former, former);
      Checkpoint matched = formerFile.matchCheckpoint(stored, keyField);
      if (matched != null) {
        Prefix prefix =
            scanPrefix(
                matched.requireExtent().byteCount(), List.of(matched.requireHistory().series()));
        if (formerFile.matchCheckpoint(matched, keyField) == null) {
          throw createChangedException();
        }
        return matched.withContentHash(prefix.seriesByHash.keySet().iterator().next());
      }
    }
    return null;
  }

  /**
   * Decodes the extent of {@code checkpoint}, and reports each record count to {@code progress}.
   * Throws unless the content that it reads starts with that of {@code earlier}, and the
   * unacknowledged records satisfy {@code binding}.
   */
  Summary checkExtent(
      Checkpoint checkpoint,
      Checkpoint earlier,
      @Nullable FieldBinding binding,
      LongConsumer progress)
      throws IOException {
    try (RecordInput input = openInput()) {
      MessageDigest digest = createContentDigest(input, checkpoint.requireHistory().series());
      MessageDigest earlierDigest = createContentDigest(input, earlier.requireHistory().series());
      long earlierByteCount = earlier.requireExtent().byteCount();
      boolean hasGrown =
          earlierByteCount > 0 && earlierByteCount < checkpoint.requireExtent().byteCount();
      InputStream stream =
          new PrefixDigestInputStream(
              input.stream(), earlierDigest, hasGrown ? earlierByteCount : 0);
      BatchReader reader =
          createReader(
              new RecordInput(new DigestInputStream(stream, digest), input.format()), checkpoint);
      Map<Long, Long> checksums = new HashMap<>();
      for (Batch batch; (batch = reader.readBatch()) != null; ) {
        long unsentCount =
            Math.min(batch.rowCount(), reader.getRecordCount() - checkpoint.recordCount());
        if (binding != null && unsentCount > 0) {
          String violation =
              binding.findViolation(
                  batch.selectRange(batch.rowCount() - (int) unsentCount, batch.rowCount()),
                  reader.getRecordCount() - unsentCount);
          if (violation != null) {
            throw new FormatException(violation);
          }
        }
        checksums.put(reader.getByteCount(), reader.getChecksum());
        progress.accept(reader.getRecordCount());
      }
      if (reader.getByteCount() != checkpoint.requireExtent().byteCount()
          || (hasGrown
              && !HexFormat.of().formatHex(earlierDigest.digest()).equals(earlier.contentHash()))) {
        throw createChangedException();
      }
      return new Summary(
          HexFormat.of().formatHex(digest.digest()), reader.getRecordCount(), checksums);
    }
  }

  /** Returns a reader after the records of earlier schemas, which need not fit the current one. */
  BatchReader createReader(RecordInput input, Checkpoint checkpoint) throws IOException {
    BatchReader reader =
        readerOptions.createReader(
            input,
            checkpoint.toInputSchema(),
            checkpoint.requireHistory().series(),
            checkpoint.requireExtent().byteCount());
    for (Segment segment : checkpoint.requireHistory().segments()) {
      reader.changeSchema(segment.toInputSchema());
      while (reader.getRecordCount() < segment.endRecord()) {
        if (reader.readBatch(segment.endRecord() - reader.getRecordCount()) == null) {
          throw createChangedException();
        }
      }
    }
    reader.changeSchema(checkpoint.toInputSchema());
    return reader;
  }

  IOException createChangedException() {
    return new IOException("The file was overwritten while it was read: " + path);
  }

  private MessageDigest createContentDigest(RecordInput input, String series) {
    return createDigest(input.format().getName() + options.addDefaultSeries(series));
  }

  private static MessageDigest createDigest(String text) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(text.getBytes(StandardCharsets.UTF_8));
      return digest;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static boolean isLineEnd(int value) {
    return value == '\n' || value == '\r';
  }
}
