package dev.penstock.operator;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.JsonText;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The dead letters of one batch. It keeps the failed rows as columns and formats a letter on each
 * access, because their JSON can be ten times as large. Immutable.
 */
public final class FailedRecords extends AbstractList<RecordFailure> implements RandomAccess {
  private static final long MAX_CHUNK_BYTES = 1 << 20;

  /** The JSON of a larger record might not fit in a log entry. */
  private static final long MAX_LETTER_BYTES = 8 << 20;

  private static final int LETTER_OVERHEAD_BYTES = 32;

  private final List<Chunk> chunks;

  /** For each chunk, the index after its last letter. */
  private final int[] endIndexes;

  /** Failed rows that fit in one log entry, with the error of each. A part has one row. */
  public record Chunk(Records records, List<String> errors, RecordFailure.@Nullable Part part) {}

  public FailedRecords(List<Chunk> chunks) {
    this.chunks = List.copyOf(chunks);
    endIndexes = chunks.stream().mapToInt(chunk -> chunk.errors().size()).toArray();
    for (int i = 1; i < endIndexes.length; i++) {
      endIndexes[i] += endIndexes[i - 1];
    }
  }

  /**
   * Returns the rows of {@code input} that have an error. A record above 8 MiB becomes several
   * letters with the same id, each with some of its fields.
   */
  public static List<Chunk> createChunks(Records input, NavigableMap<Integer, String> errors) {
    List<Chunk> chunks = new ArrayList<>();
    int[] rows = new int[errors.size()];
    List<String> messages = new ArrayList<>();
    long overheadBytes = getOverheadBytes(input.batch().schema());
    long sizeBytes = 0;
    for (Map.Entry<Integer, String> error : errors.entrySet()) {
      long letterBytes =
          input.batch().getRowSizeBytes(error.getKey()) + overheadBytes + error.getValue().length();
      if (sizeBytes + letterBytes > MAX_CHUNK_BYTES && !messages.isEmpty()) {
        addChunks(input.selectRows(rows, messages.size()), messages, chunks);
        messages = new ArrayList<>();
        sizeBytes = 0;
      }
      rows[messages.size()] = error.getKey();
      messages.add(error.getValue());
      sizeBytes += letterBytes;
    }
    addChunks(input.selectRows(rows, messages.size()), messages, chunks);
    return chunks;
  }

  /** Returns the approximate encoded size of {@code failures}, without formatting any. */
  public static long estimateSizeBytes(List<RecordFailure> failures) {
    if (!(failures instanceof FailedRecords unformatted)) {
      return failures.stream()
          .mapToLong(f ->
              16L
                  + f.id().length()
                  + f.error().length()
                  + f.dataJson().length()
                  + Objects.toString(f.key(), "").length())
          .sum();
    }
    long sizeBytes = 0;
    for (Chunk chunk : unformatted.chunks) {
      sizeBytes +=
          chunk.records().getSizeBytes()
              + chunk.errors().size() * getOverheadBytes(chunk.records().batch().schema())
              + chunk.errors().stream().mapToLong(String::length).sum();
    }
    return sizeBytes;
  }

  public List<Chunk> getChunks() {
    return chunks;
  }

  @Override
  public int size() {
    return chunks.isEmpty() ? 0 : endIndexes[endIndexes.length - 1];
  }

  @Override
  public RecordFailure get(int index) {
    int chunkIndex = Math.abs(Arrays.binarySearch(endIndexes, index) + 1);
    Chunk chunk = chunks.get(chunkIndex);
    Records records = chunk.records();
    int row = index - (endIndexes[chunkIndex] - records.getRowCount());
    return new RecordFailure(
        records.getId(row),
        records.getRevision(row),
        chunk.errors().get(row),
        JsonText.formatRow(records.batch(), row),
        Keys.encodeKey(records.keys(), row),
        records.getIngestTimeNanos(row),
        null,
        0,
        chunk.part());
  }

  private static long getOverheadBytes(Schema schema) {
    return LETTER_OVERHEAD_BYTES
        + schema.fields().stream().mapToLong(field -> field.name().length()).sum();
  }

  private static void addChunks(Records records, List<String> errors, List<Chunk> chunks) {
    List<Batch> parts = divideFields(records.batch()).toList();
    for (int i = 0; i < parts.size(); i++) {
      chunks.add(
          new Chunk(
              records.withBatch(parts.get(i)),
              errors,
              parts.size() == 1 ? null : new RecordFailure.Part(i, parts.size())));
    }
  }

  private static Stream<Batch> divideFields(Batch batch) {
    List<Field> fields = batch.schema().fields();
    if (batch.getSizeBytes() <= MAX_LETTER_BYTES || fields.size() == 1) {
      return Stream.of(batch);
    }
    int half = fields.size() / 2;
    return Stream.of(fields.subList(0, half), fields.subList(half, fields.size()))
        .flatMap(part -> divideFields(batch.project(new Schema(part))));
  }
}
