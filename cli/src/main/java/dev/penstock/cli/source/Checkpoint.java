package dev.penstock.cli.source;

import com.fasterxml.jackson.annotation.JsonAlias;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The progress of sending a file. The batch that follows {@code recordCount} may or may not have
 * been accepted, so it must be sent again unchanged until it has an outcome.
 *
 * @param contentHash a hash of the format, the options and the content up to the extent's end
 * @param schema the schema of the next batch
 * @param options the ingestor's options for the next batch; null before release 0.4.0
 * @param sequence the sequence of the next batch
 * @param recordCount the number of acknowledged records
 * @param extent null in a checkpoint of release 0.1.0
 * @param history null in version 1
 */
record Checkpoint(
    int version,
    String contentHash,
    String producerId,
    Schema schema,
    @Nullable Map<String, String> options,
    @JsonAlias("batchCount") long sequence,
    long recordCount,
    boolean complete,
    @Nullable Extent extent,
    @Nullable History history) {
  static final int VERSION = 2;

  /**
   * The part of a file that one producer id covers.
   *
   * @param firstRecord the number of records that were sent before the file grew
   * @param byteCount the length of the decompressed content
   */
  record Extent(long firstRecord, long byteCount) {}

  /**
   * How the acknowledged records were read.
   *
   * @param series the default of the option {@code series}: the ingestor's key at the first run
   * @param resending whether a run with {@code --again} is unfinished
   */
  record History(String series, List<Segment> segments, boolean resending) {}

  /** The records before the index {@code endRecord} that were sent under an earlier schema. */
  record Segment(Schema schema, @Nullable Map<String, String> options, long endRecord) {
    InputSchema toInputSchema() {
      return new InputSchema(schema, Objects.requireNonNullElse(options, Map.of()));
    }
  }

  /** Returns the checkpoint of a file of which nothing has been sent. */
  static Checkpoint createEmpty(InputSchema schema, String series, boolean resending) {
    return new Checkpoint(
        VERSION,
        "",
        "",
        schema.schema(),
        schema.options(),
        0,
        0,
        true,
        new Extent(0, 0),
        new History(series, List.of(), resending));
  }

  InputSchema toInputSchema() {
    return new InputSchema(schema, Objects.requireNonNullElse(options, Map.of()));
  }

  Extent requireExtent() {
    return Objects.requireNonNull(extent);
  }

  History requireHistory() {
    return Objects.requireNonNull(history);
  }

  /** Adds what a checkpoint of version 1 lacks. */
  Checkpoint upgradeVersion(String series, long byteCount) {
    Extent known = Objects.requireNonNullElse(extent, new Extent(0, byteCount));
    return new Checkpoint(
        VERSION,
        contentHash,
        producerId,
        schema,
        options,
        sequence,
        recordCount,
        complete,
        known,
        new History(series, List.of(), !complete && known.firstRecord == 0));
  }

  /** Returns the checkpoint before the first batch of {@code next}. */
  Checkpoint startExtent(Extent next, String nextProducerId) {
    History known = requireHistory();
    List<Segment> segments =
        known.segments.stream()
            .map(segment ->
                new Segment(
                    segment.schema, segment.options, Math.min(segment.endRecord, next.firstRecord)))
            .toList();
    return new Checkpoint(
        version,
        "",
        nextProducerId,
        schema,
        options,
        0,
        next.firstRecord,
        false,
        next,
        new History(known.series, segments, known.resending));
  }

  Checkpoint withContent(String hash, long totalRecordCount) {
    return new Checkpoint(
        version,
        hash,
        producerId,
        schema,
        options,
        sequence,
        recordCount,
        recordCount == totalRecordCount,
        extent,
        history);
  }

  Checkpoint withContentHash(String hash) {
    return new Checkpoint(
        version,
        hash,
        producerId,
        schema,
        options,
        sequence,
        recordCount,
        complete,
        extent,
        history);
  }

  /** Sets the schema of the records that are not acknowledged. */
  Checkpoint withSchema(InputSchema current) {
    History known = requireHistory();
    List<Segment> segments = new ArrayList<>(known.segments);
    if (!current.equals(toInputSchema())
        && recordCount > (segments.isEmpty() ? 0 : segments.getLast().endRecord)) {
      segments.add(new Segment(schema, options, recordCount));
    }
    return new Checkpoint(
        version,
        contentHash,
        producerId,
        current.schema(),
        current.options(),
        sequence,
        recordCount,
        complete,
        extent,
        new History(known.series, segments, known.resending));
  }

  /** Records the outcome of the next batch; {@code rowCount} is 0 if it was refused. */
  Checkpoint addBatch(int rowCount, long totalRecordCount) {
    long sum = recordCount + rowCount;
    return new Checkpoint(
        version,
        contentHash,
        producerId,
        schema,
        options,
        sequence + 1,
        sum,
        sum == totalRecordCount,
        extent,
        history);
  }

  Checkpoint finishResend() {
    History known = requireHistory();
    return new Checkpoint(
        version,
        contentHash,
        producerId,
        schema,
        options,
        sequence,
        recordCount,
        complete,
        extent,
        new History(known.series, known.segments, false));
  }
}
