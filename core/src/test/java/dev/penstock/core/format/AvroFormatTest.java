package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.message.BinaryMessageDecoder;
import org.junit.jupiter.api.Test;

/** Interoperation with the Apache Avro library. */
class AvroFormatTest {
  private static final Format AVRO = Formats.getByName("avro");
  private static final org.apache.avro.Schema WRITER_SCHEMA =
      new org.apache.avro.Schema.Parser()
          .parse(
              """
              {"type": "record", "name": "Reading", "fields": [
                {"name": "kwh", "type": "float"},
                {"name": "time", "type": {"type": "long", "logicalType": "timestamp-millis"}},
                {"name": "meter", "type": ["int", "null"]},
                {"name": "phase", "type": {"type": "enum", "name": "Phase", "symbols": ["A", "B"]}}]}
              """);

  @Test
  void writesContainersAndMessagesThatTheLibraryReads() throws IOException {
    Records records = Samples.createRecords(Samples.ALL_TYPES, 50, new Random(1));
    Encoder encoder = AVRO.createEncoder(Samples.ALL_TYPES);
    OutputBuffer output = new OutputBuffer();
    encoder.encodeBody(List.of(records), output);
    try (DataFileStream<GenericRecord> file =
        new DataFileStream<>(
            new ByteArrayInputStream(output.toByteArray()), new GenericDatumReader<>())) {
      BinaryMessageDecoder<GenericRecord> messages =
          new BinaryMessageDecoder<>(GenericData.get(), file.getSchema());
      for (int row = 0; row < 50; row++) {
        GenericRecord record = file.next();
        assertThat(record.get("_id")).hasToString(records.getId(row));
        assertThat(record.get("_revision")).isEqualTo(7L);
        List<Object> values =
            Samples.ALL_TYPES.fields().stream()
                .map(field -> record.get(field.name()))
                .map(value -> value instanceof CharSequence text ? text.toString() : value)
                .toList();
        assertThat(values).isEqualTo(Samples.toRows(records.batch()).get(row));
        output.reset();
        encoder.encodeMessage(records, row, output);
        assertThat(messages.decode(output.toByteArray())).isEqualTo(record);
      }
      assertThat(file.hasNext()).isFalse();
    }
  }

  @Test
  void readsADeflatedFileWithAnotherSchemaInPieces() throws IOException {
    Schema schema =
        Samples.parseSchema("meter:int? time:timestamp kwh:double phase:string note:string?");
    Batch batch =
        Samples.decodeInPieces(
            AVRO.createStreamDecoders(schema, DecodeOptions.DEFAULT).get(),
            writeFile(),
            100,
            new Random(1));
    assertThat(Samples.toJsonLines(batch))
        .hasSize(1000)
        .last()
        .isEqualTo(
            "{\"meter\":null,\"time\":\"1970-01-01T00:00:00.999Z\",\"kwh\":1.5,\"phase\":\"B\",\"note\":null}");
  }

  @Test
  void namesTheRecordFieldAndValue() throws IOException {
    byte[] file = writeFile();
    Decoder decoder =
        AVRO.createDecoder(
            Samples.parseSchema("meter:int"), Samples.parseOptions("ignoreUnknown=true"));
    assertThatThrownBy(() -> decoder.decode(file))
        .hasMessage("record 1000, field 'meter', value 'null': the field is required");
  }

  @Test
  void writesNamesThatTheLibraryValidates() {
    Schema schema =
        new Schema(
            Stream.of("power factor", "power_factor", "3phase")
                .map(name -> new Field(name, FieldType.DOUBLE, false))
                .toList());
    OutputBuffer output = new OutputBuffer();
    AVRO.createEncoder(schema).encodeBody(List.of(), output);
    String text = output.toString().replaceFirst("(?s).*?(\\{\".*]}).*", "$1");
    assertThat(new org.apache.avro.Schema.Parser().parse(text).getFields())
        .extracting(org.apache.avro.Schema.Field::name)
        .containsExactly("_id", "_revision", "power_factor_", "power_factor", "_3phase");
  }

  @Test
  void readsDecimalsDatesAndLocalTimestamps() throws IOException {
    org.apache.avro.Schema writerSchema =
        new org.apache.avro.Schema.Parser()
            .parse(
                """
                {"type": "record", "name": "Bill", "fields": [
                  {"name": "kwh", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
                  {"name": "count", "type": {"type": "fixed", "name": "Amount", "size": 2, "logicalType": "decimal", "precision": 4, "scale": 1}},
                  {"name": "price", "type": ["null", "Amount"]},
                  {"name": "day", "type": {"type": "int", "logicalType": "date"}},
                  {"name": "time", "type": {"type": "long", "logicalType": "local-timestamp-millis"}}]}
                """);
    GenericRecord record = new GenericData.Record(writerSchema);
    GenericData.Fixed amount =
        new GenericData.Fixed(writerSchema.getField("count").schema(), new byte[] {-1, -20});
    record.put("kwh", ByteBuffer.wrap(new byte[] {0x30, 0x39}));
    record.put("count", amount);
    record.put("price", amount);
    record.put("day", 1);
    record.put("time", 7_200_000L);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer.create(writerSchema, output).append(record);
    }
    Schema schema =
        Samples.parseSchema("kwh:double count:int price:string day:timestamp time:timestamp");
    assertThat(
            Samples.toJsonLines(
                AVRO.createDecoder(schema, Samples.parseOptions("timeZone=+01:00"))
                    .decode(output.toByteArray())))
        .containsExactly(
            "{\"kwh\":123.45,\"count\":-2,\"price\":\"-2.0\",\"day\":\"1970-01-01T23:00:00Z\",\"time\":\"1970-01-01T01:00:00Z\"}");
    Decoder integers =
        AVRO.createDecoder(
            Samples.parseSchema("kwh:int"), Samples.parseOptions("ignoreUnknown=true"));
    assertThatThrownBy(() -> integers.decode(output.toByteArray()))
        .hasMessageStartingWith("record 1, field 'kwh', value '123.45': expected type int");
  }

  private static byte[] writeFile() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer
          .setCodec(CodecFactory.deflateCodec(1))
          .setSyncInterval(500)
          .create(WRITER_SCHEMA, output);
      for (int row = 0; row < 1000; row++) {
        GenericRecord record = new GenericData.Record(WRITER_SCHEMA);
        record.put("kwh", 1.5f);
        record.put("time", (long) row);
        record.put("meter", row == 999 ? null : row);
        record.put(
            "phase", new GenericData.EnumSymbol(WRITER_SCHEMA.getField("phase").schema(), "B"));
        writer.append(record);
      }
    }
    return output.toByteArray();
  }
}
