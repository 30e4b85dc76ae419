package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The {@code binary} format. A body is the bytes {@code PB}, a version, a flag that is 1 if rows
 * have identities, a schema, and any number of {@link BatchCodec} blocks.
 */
public final class BinaryFormat implements Format {
  private static final byte[] MAGIC = {'P', 'B'};

  BinaryFormat() {}

  /**
   * Decodes the body that a sink received. Keys are not delivered, so every value of {@link
   * Records#keys} is null.
   *
   * @throws FormatException if the body is invalid
   */
  public static List<Records> decodeSinkBody(byte[] data, int offset, int length) {
    BinaryInput input = new BinaryInput(data, offset, length);
    if (!readHeader(input)) {
      throw BinaryInput.createError("the rows have no _id and _revision");
    }
    Schema schema = BatchCodec.readSchema(input);
    List<Records> parts = new ArrayList<>();
    int remainingValueCount = BatchCodec.MAX_STORED_VALUE_COUNT;
    while (input.getRemaining() > 0) {
      parts.add(readRecords(input, schema, remainingValueCount));
      remainingValueCount -= parts.getLast().getRowCount() * Math.max(1, schema.size());
    }
    return parts;
  }

  /** Returns the schema with which a body was written, or throws {@link FormatException}. */
  public static Schema readSchema(byte[] data, int offset, int length) {
    BinaryInput input = new BinaryInput(data, offset, length);
    var _ = readHeader(input);
    return BatchCodec.readSchema(input);
  }

  @Override
  public String getName() {
    return "binary";
  }

  @Override
  public String getContentType() {
    return "application/vnd.penstock.batch";
  }

  @Override
  public Decoder createDecoder(Schema schema, DecodeOptions options) {
    byte[] encodedSchema = encodeSchema(schema);
    BatchConverter converter = new BatchConverter(schema, options);
    return (data, offset, length) -> {
      BinaryInput input = new BinaryInput(data, offset, length);
      boolean hasIdentities = readHeader(input);
      Schema written = input.skipIfNext(encodedSchema) ? schema : BatchCodec.readSchema(input);
      input.setRowLimit(
          DecodeLimit.getMaxBytes()
              / Math.max(DecodeLimit.getMinRowBytes(written), DecodeLimit.getMinRowBytes(schema)));
      int widestFieldCount = Math.max(1, Math.max(written.size(), schema.size()));
      int remainingRowCount = Decoder.MAX_VALUE_COUNT / widestFieldCount;
      List<Batch> parts = new ArrayList<>();
      while (input.getRemaining() > 0) {
        int maxValueCount = remainingRowCount * written.size();
        Batch part =
            hasIdentities
                ? readRecords(input, written, maxValueCount).batch()
                : BatchCodec.readBatch(input, written, maxValueCount);
        if (part.rowCount() > 0) {
          parts.add(part);
        }
        remainingRowCount -= part.rowCount();
      }
      return parts.isEmpty()
          ? Batch.fromRows(schema, List.of())
          : converter.convertBatch(Batch.concatenate(parts));
    };
  }

  /** Blocks carry no length, so a binary input is decoded when it is complete. */
  @Override
  public Supplier<StreamDecoder> createStreamDecoders(Schema schema, DecodeOptions options) {
    Decoder decoder = createDecoder(schema, options);
    return () ->
        new StreamDecoder() {
          @Override
          public Chunk decode(byte[] data, int offset, int length, boolean last) {
            return last
                ? new Chunk(decoder.decode(data, offset, length), length)
                : new Chunk(Batch.fromRows(schema, List.of()), 0);
          }

          @Override
          public Position getPosition() {
            return new Position() {};
          }

          @Override
          public void restorePosition(Position position) {}
        };
  }

  @Override
  public Encoder createEncoder(Schema schema) {
    byte[] encodedSchema = encodeSchema(schema);
    return new Encoder() {
      @Override
      public void encodeBody(List<Records> parts, OutputBuffer output) {
        writeHeader(true, encodedSchema, output);
        for (Records part : parts) {
          writeBlocks(part, output);
        }
      }

      @Override
      public void encodeBatch(Batch batch, OutputBuffer output) {
        writeHeader(false, encodedSchema, output);
        BatchCodec.writeBatch(batch, output);
      }
    };
  }

  /** A block has one partition and revision, so rows with their own ids can need several. */
  private static void writeBlocks(Records records, OutputBuffer output) {
    if (records.provenance() == null) {
      BatchCodec.writeRecordsWithoutKeys(records, output);
      return;
    }
    for (int start = 0, end; start < records.getRowCount(); start = end) {
      end = start + 1;
      while (end < records.getRowCount()
          && records.getPartitionId(end) == records.getPartitionId(start)
          && records.getRevision(end) == records.getRevision(start)
          && Math.abs(records.getRecordNumber(end) - records.getRecordNumber(start))
              < Integer.MAX_VALUE / 2) {
        end++;
      }
      BatchCodec.writeRecordsWithoutKeys(selectBlock(records, start, end), output);
    }
  }

  private static Records selectBlock(Records records, int start, int end) {
    long firstNumber =
        IntStream.range(start, end).mapToLong(records::getRecordNumber).min().orElseThrow();
    return new Records(
        new Origin(
            records.getPartitionId(start),
            firstNumber,
            records.getRevision(start),
            records.origin().ingestTimeNanos()),
        records.batch().selectRange(start, end),
        IntStream.range(start, end)
            .map(row -> (int) (records.getRecordNumber(row) - firstNumber))
            .toArray(),
        records.keys().selectRange(start, end),
        records.suffixes() == null ? null : records.suffixes().selectRange(start, end));
  }

  private static Records readRecords(BinaryInput input, Schema schema, int maxValueCount) {
    return BatchCodec.readRecords(
        input,
        schema,
        maxValueCount,
        batch -> Column.createNulls(FieldType.BYTES, batch.rowCount()));
  }

  private static byte[] encodeSchema(Schema schema) {
    OutputBuffer output = new OutputBuffer(128);
    BatchCodec.writeSchema(schema, output);
    return output.toByteArray();
  }

  private static void writeHeader(boolean hasIdentities, byte[] schema, OutputBuffer output) {
    output.writeBytes(MAGIC);
    output.writeByte(BatchCodec.VERSION);
    output.writeByte(hasIdentities ? 1 : 0);
    output.writeBytes(schema);
  }

  private static boolean readHeader(BinaryInput input) {
    if (!input.skipIfNext(MAGIC)) {
      throw BinaryInput.createError("expected the magic bytes PB");
    }
    input.expectVersion(BatchCodec.VERSION);
    return input.readBounded("hasIdentities", 1) == 1;
  }
}
