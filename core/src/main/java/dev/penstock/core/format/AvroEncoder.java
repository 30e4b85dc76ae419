package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Writes a body as an Avro object container file, and a message in the single-object encoding. */
final class AvroEncoder implements Encoder {
  /** A constant, so that equal records give equal bodies. Readers find blocks by their lengths. */
  private static final byte[] SYNC_MARKER =
      "\u0000penstock.avro.\u0001".getBytes(StandardCharsets.US_ASCII);

  private final byte[] bodyHeader;
  private final byte[] batchHeader;
  private final byte[] messageHeader;

  AvroEncoder(Schema schema) {
    bodyHeader = createContainerHeader(AvroSchemas.createSchema(schema, true));
    batchHeader = createContainerHeader(AvroSchemas.createSchema(schema, false));
    messageHeader = AvroSchemas.createMessageHeader(schema, true);
  }

  @Override
  public void encodeBody(List<Records> parts, OutputBuffer output) {
    output.writeBytes(bodyHeader);
    OutputBuffer block = new OutputBuffer();
    for (Records part : parts) {
      for (int row = 0; row < part.getRowCount(); row++) {
        writeRecord(part, row, block);
      }
      flushBlock(part.getRowCount(), block, output);
    }
  }

  @Override
  public void encodeMessage(Records records, int row, OutputBuffer output) {
    output.writeBytes(messageHeader);
    writeRecord(records, row, output);
  }

  @Override
  public void encodeBatch(Batch batch, OutputBuffer output) {
    output.writeBytes(batchHeader);
    OutputBuffer block = new OutputBuffer();
    for (int row = 0; row < batch.rowCount(); row++) {
      writeFields(batch, row, block);
    }
    flushBlock(batch.rowCount(), block, output);
  }

  private static byte[] createContainerHeader(JsonNode schema) {
    OutputBuffer output = new OutputBuffer();
    output.writeBytes(AvroSchemas.CONTAINER_MAGIC);
    output.writeSignedVarint(1);
    writeString("avro.schema", output);
    writeString(schema.toString(), output);
    output.writeSignedVarint(0);
    output.writeBytes(SYNC_MARKER);
    return output.toByteArray();
  }

  private static void flushBlock(int rowCount, OutputBuffer block, OutputBuffer output) {
    if (rowCount > 0) {
      output.writeSignedVarint(rowCount);
      output.writeSignedVarint(block.size());
      output.writeBytes(block.getArray(), 0, block.size());
      output.writeBytes(SYNC_MARKER);
      block.reset();
    }
  }

  private static void writeRecord(Records records, int row, OutputBuffer output) {
    writeString(records.getId(row), output);
    output.writeSignedVarint(records.getRevision(row));
    writeFields(records.batch(), row, output);
  }

  private static void writeFields(Batch batch, int row, OutputBuffer output) {
    for (int i = 0; i < batch.schema().size(); i++) {
      Field field = batch.schema().getField(i);
      Column column = batch.columns().get(i);
      if (field.optional()) {
        output.writeSignedVarint(column.isNull(row) ? 0 : 1);
        if (column.isNull(row)) {
          continue;
        }
      }
      switch (column) {
        case BytesColumn bytes -> {
          output.writeSignedVarint(bytes.getLength(row));
          output.writeBytes(bytes.data(), bytes.offsets()[row], bytes.getLength(row));
        }
        case LongColumn longs when field.type() == FieldType.DOUBLE -> {
          Bytes.putLong(output.reserve(Long.BYTES), output.size(), longs.values()[row]);
          output.setSize(output.size() + Long.BYTES);
        }
        case LongColumn longs when field.type() == FieldType.BOOL ->
            output.writeByte((int) longs.values()[row]);
        case LongColumn longs -> output.writeSignedVarint(longs.values()[row]);
      }
    }
  }

  private static void writeString(String text, OutputBuffer output) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.writeSignedVarint(bytes.length);
    output.writeBytes(bytes);
  }
}
