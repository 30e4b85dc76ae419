package dev.penstock.connectors.parquet;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.OutputBuffer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.Map;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/**
 * Writes Parquet files of one schema, with {@code _id} and {@code _revision}. It uses parquet-java
 * below {@code ParquetWriter} and {@code CodecFactory}, which need Hadoop. Not thread-safe.
 */
public final class ParquetEncoder {
  /** The emitter's {@code format}. */
  public static final String FORMAT_NAME = "parquet";

  public static final String CONTENT_TYPE = "application/vnd.apache.parquet";

  /** A row group ends after this many bytes of values, which bounds its dictionaries. */
  public static final int ROW_GROUP_BYTES = 8 << 20;

  private static final int IDENTITY_COLUMN_COUNT = 2;

  private final ParquetProperties properties =
      ParquetProperties.builder()
          // The default factory is a singleton that refers to the last properties built.
          .withValuesWriterFactory(new DefaultV1ValuesWriterFactory())
          .withDictionaryEncoding("_id", false)
          .withStatisticsTruncateLength(256)
          .build();

  private final Schema schema;
  private final boolean usesMicroseconds;
  private final MessageType messageType;
  private final OutputBuffer idBuffer = new OutputBuffer();
  private long idPartitionId;
  private byte[] idPrefix = encodeIdPrefix(0);

  /** With {@code usesMicroseconds}, timestamps are rounded down to that unit. */
  public ParquetEncoder(Schema schema, boolean usesMicroseconds) {
    this.schema = schema;
    this.usesMicroseconds = usesMicroseconds;
    Types.MessageTypeBuilder message = Types.buildMessage();
    message.required(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType()).named("_id");
    message.required(PrimitiveTypeName.INT64).named("_revision");
    schema.fields().forEach(field -> message.addField(convertField(field)));
    messageType = message.named("record");
  }

  /** Writes one complete file with the rows of all {@code parts}, and closes {@code output}. */
  public void writeFile(Iterable<Records> parts, OutputStream output) throws IOException {
    try (ParquetFileWriter file =
        new ParquetFileWriter(
            new StreamOutputFile(output),
            messageType,
            ParquetFileWriter.Mode.CREATE,
            ROW_GROUP_BYTES,
            /* maxPaddingSize= */ 0,
            properties.getColumnIndexTruncateLength(),
            properties.getStatisticsTruncateLength(),
            properties.getPageWriteChecksumEnabled())) {
      file.start();
      for (Iterator<Records> remaining = parts.iterator(); remaining.hasNext(); ) {
        writeRowGroup(remaining, file);
      }
      file.end(Map.of());
    }
  }

  private void writeRowGroup(Iterator<Records> parts, ParquetFileWriter file) throws IOException {
    try (ColumnChunkPageWriteStore pages =
            ColumnChunkPageWriteStore.builder()
                .withCompressorProvider(_ -> new ZstdCompressor())
                .withSchema(messageType)
                .withAllocator(properties.getAllocator())
                .build();
        ColumnWriteStore columns = properties.newColumnWriteStore(messageType, pages, pages)) {
      ColumnWriter[] writers =
          messageType.getColumns().stream()
              .map(columns::getColumnWriter)
              .toArray(ColumnWriter[]::new);
      long rowCount = 0;
      for (long sizeBytes = 0; sizeBytes < ROW_GROUP_BYTES && parts.hasNext(); ) {
        Records part = parts.next();
        writeRows(part, writers, columns);
        rowCount += part.getRowCount();
        sizeBytes += part.getSizeBytes();
      }
      file.startBlock(rowCount);
      columns.flush();
      pages.flushToFileWriter(file);
      file.endBlock();
    }
  }

  private void writeRows(Records records, ColumnWriter[] writers, ColumnWriteStore store) {
    Column[] columns = records.batch().columns().toArray(Column[]::new);
    for (int row = 0; row < records.getRowCount(); row++) {
      writers[0].write(encodeId(records, row), 0, 0);
      writers[1].write(records.getRevision(row), 0, 0);
      for (int i = 0; i < columns.length; i++) {
        writeValue(schema.getField(i), columns[i], row, writers[IDENTITY_COLUMN_COUNT + i]);
      }
      store.endRecord();
    }
  }

  private void writeValue(Field field, Column column, int row, ColumnWriter writer) {
    if (field.optional() && column.isNull(row)) {
      writer.writeNull(0, 0);
      return;
    }
    int definitionLevel = field.optional() ? 1 : 0;
    if (column instanceof BytesColumn bytes) {
      writer.write(
          Binary.fromConstantByteArray(bytes.data(), bytes.offsets()[row], bytes.getLength(row)),
          0,
          definitionLevel);
      return;
    }
    long value = ((LongColumn) column).values()[row];
    switch (field.type()) {
      case BOOL -> writer.write(value != 0, 0, definitionLevel);
      case DOUBLE -> writer.write(Double.longBitsToDouble(value), 0, definitionLevel);
      case TIMESTAMP ->
          writer.write(usesMicroseconds ? Math.floorDiv(value, 1000) : value, 0, definitionLevel);
      default -> writer.write(value, 0, definitionLevel);
    }
  }

  private Binary encodeId(Records records, int row) {
    if (records.getPartitionId(row) != idPartitionId) {
      idPartitionId = records.getPartitionId(row);
      idPrefix = encodeIdPrefix(idPartitionId);
    }
    idBuffer.reset();
    idBuffer.writeBytes(idPrefix);
    idBuffer.writeDecimal(records.getRecordNumber(row));
    BytesColumn suffixes = records.suffixes();
    if (suffixes != null) {
      idBuffer.writeBytes(suffixes.data(), suffixes.offsets()[row], suffixes.getLength(row));
    }
    return Binary.fromConstantByteArray(idBuffer.toByteArray());
  }

  private static byte[] encodeIdPrefix(long partitionId) {
    return Origin.getIdPrefix(partitionId).getBytes(StandardCharsets.UTF_8);
  }

  private Type convertField(Field field) {
    Type.Repetition repetition =
        field.optional() ? Type.Repetition.OPTIONAL : Type.Repetition.REQUIRED;
    var builder =
        switch (field.type()) {
          case STRING ->
              Types.primitive(PrimitiveTypeName.BINARY, repetition)
                  .as(LogicalTypeAnnotation.stringType());
          case BYTES -> Types.primitive(PrimitiveTypeName.BINARY, repetition);
          case BOOL -> Types.primitive(PrimitiveTypeName.BOOLEAN, repetition);
          case INT -> Types.primitive(PrimitiveTypeName.INT64, repetition);
          case DOUBLE -> Types.primitive(PrimitiveTypeName.DOUBLE, repetition);
          case TIMESTAMP ->
              Types.primitive(PrimitiveTypeName.INT64, repetition)
                  .as(
                      LogicalTypeAnnotation.timestampType(
                          true, usesMicroseconds ? TimeUnit.MICROS : TimeUnit.NANOS));
        };
    return builder.named(field.name());
  }
}
