package dev.penstock.testing.connector;

import dev.penstock.connectors.parquet.StreamOutputFile;
import dev.penstock.connectors.parquet.ZstdCompressor;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.OutputBuffer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * The baseline of {@link ConnectorBenchmark}: parquet-java's defaults and a loop for one schema.
 */
final class BareObjectEncoder {
  private static final MessageType TYPE =
      MessageTypeParser.parseMessageType(
          """
          message record { required binary _id (STRING); required int64 _revision; required binary meter (STRING);
            required int64 time (TIMESTAMP(NANOS,true)); required double kwh; required double voltage; }
          """);
  private static final OutputBuffer JSON_BUFFER = new OutputBuffer();

  private BareObjectEncoder() {}

  /** The result is valid until the next call. */
  static RequestBody encodeObject(String format, List<Records> parts) throws IOException {
    if (format.equals("parquet")) {
      return RequestBody.fromBytes(encodeParquet(parts));
    }
    JSON_BUFFER.reset();
    Formats.JSON.createEncoder(ConnectorBenchmark.SCHEMA).encodeBody(parts, JSON_BUFFER);
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(JSON_BUFFER.getArray(), 0, JSON_BUFFER.size()),
        JSON_BUFFER.size(),
        "application/x-ndjson");
  }

  private static byte[] encodeParquet(List<Records> parts) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ParquetProperties properties = ParquetProperties.builder().build();
    try (ParquetFileWriter file =
            new ParquetFileWriter(
                new StreamOutputFile(output),
                TYPE,
                ParquetFileWriter.Mode.CREATE,
                128 << 20,
                0,
                64,
                256,
                true);
        ColumnChunkPageWriteStore pages =
            ColumnChunkPageWriteStore.builder()
                .withCompressorProvider(_ -> new ZstdCompressor())
                .withSchema(TYPE)
                .withAllocator(properties.getAllocator())
                .build();
        ColumnWriteStore store = properties.newColumnWriteStore(TYPE, pages, pages)) {
      parts.forEach(part -> writeRows(part, store));
      file.start();
      file.startBlock(parts.stream().mapToLong(Records::getRowCount).sum());
      store.flush();
      pages.flushToFileWriter(file);
      file.endBlock();
      file.end(Map.of());
    }
    return output.toByteArray();
  }

  private static void writeRows(Records part, ColumnWriteStore store) {
    ColumnWriter[] writers =
        TYPE.getColumns().stream().map(store::getColumnWriter).toArray(ColumnWriter[]::new);
    BytesColumn meters = (BytesColumn) part.batch().columns().get(0);
    LongColumn times = (LongColumn) part.batch().columns().get(1);
    LongColumn energies = (LongColumn) part.batch().columns().get(2);
    LongColumn voltages = (LongColumn) part.batch().columns().get(3);
    for (int row = 0; row < part.getRowCount(); row++) {
      writers[0].write(
          Binary.fromConstantByteArray(part.getId(row).getBytes(StandardCharsets.UTF_8)), 0, 0);
      writers[1].write(part.getRevision(row), 0, 0);
      writers[2].write(
          Binary.fromConstantByteArray(meters.data(), meters.offsets()[row], meters.getLength(row)),
          0,
          0);
      writers[3].write(times.values()[row], 0, 0);
      writers[4].write(energies.getDouble(row), 0, 0);
      writers[5].write(voltages.getDouble(row), 0, 0);
      store.endRecord();
    }
  }
}
