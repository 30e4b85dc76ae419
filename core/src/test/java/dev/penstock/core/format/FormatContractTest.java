package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What every format promises. */
class FormatContractTest {
  private static final Schema SCHEMA = Samples.ALL_TYPES;

  /** Line protocol writes timestamps as epoch numbers, and the samples have small ones. */
  private static final DecodeOptions OPTIONS = Samples.parseOptions("epochUnit=ns");

  static List<String> getFormatNames() {
    return Formats.getNames();
  }

  @ParameterizedTest
  @MethodSource("getFormatNames")
  void roundTripsBatchesBodiesAndMessagesExactly(String name) {
    Format format = Formats.getByName(name);
    Encoder encoder = format.createEncoder(SCHEMA);
    Decoder decoder = format.createDecoder(SCHEMA, OPTIONS);
    Random random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      Records first = Samples.createRecords(SCHEMA, random.nextInt(1, 20), random);
      Records second = Samples.createRecords(SCHEMA, random.nextInt(20), random);
      OutputBuffer output = new OutputBuffer(0);
      encoder.encodeBody(List.of(first, second), output);
      assertThat(Samples.toRows(decoder.decode(output.toByteArray())))
          .isEqualTo(Samples.toRows(Batch.concatenate(List.of(first.batch(), second.batch()))));

      int row = first.getRowCount() - 1;
      output.reset();
      encoder.encodeMessage(first, row, output);
      assertThat(Samples.toRows(decoder.decode(output.getArray(), 0, output.size())))
          .containsExactly(Samples.toRows(first.batch()).get(row));

      assertThat(Samples.toRows(decoder.decode(Samples.encodeBatch(format, second.batch()))))
          .isEqualTo(Samples.toRows(second.batch()));
    }
  }

  @ParameterizedTest
  @MethodSource("getFormatNames")
  void decodesAStreamCutAnywhereLikeOneBody(String name) {
    Format format = Formats.getByName(name);
    Supplier<StreamDecoder> decoders = format.createStreamDecoders(SCHEMA, OPTIONS);
    Random random = new Random(2);
    for (int trial = 0; trial < 100; trial++) {
      Batch batch = Samples.createBatch(SCHEMA, random.nextInt(10), random);
      Batch decoded =
          Samples.decodeInPieces(
              decoders.get(), Samples.encodeBatch(format, batch), 1 << random.nextInt(10), random);
      assertThat(Samples.toRows(decoded)).isEqualTo(Samples.toRows(batch));
    }
  }

  @ParameterizedTest
  @MethodSource("getFormatNames")
  void refusesCorruptInputOrYieldsAValidBatch(String name) {
    Format format = Formats.getByName(name);
    Decoder decoder = format.createDecoder(SCHEMA, OPTIONS);
    Random random = new Random(3);
    int refusedCount = 0;
    for (int trial = 0; trial < 5000; trial++) {
      byte[] corrupt =
          Samples.mutate(
              Samples.encodeBatch(format, Samples.createBatch(SCHEMA, 3, random)), random);
      Batch decoded;
      try {
        decoded = decoder.decode(corrupt);
      } catch (FormatException e) {
        assertThat(e.getMessage()).doesNotContainPattern("\\p{Cntrl}");
        refusedCount++;
        continue;
      }
      Batch validated = BatchCodec.decode(SCHEMA, ByteBuffer.wrap(BatchCodec.encode(decoded)));
      assertThat(Samples.toRows(validated)).isEqualTo(Samples.toRows(decoded));
    }
    assertThat(refusedCount).isGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "influx"})
  void namesUtf16(String name) {
    Format format = Formats.getByName(name);
    String text =
        new String(
            Samples.encodeBatch(format, Samples.createBatch(SCHEMA, 1, new Random(1))),
            StandardCharsets.UTF_8);
    for (String variant : List.of(text, "\uFEFF" + text)) {
      for (Charset charset : List.of(StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
        assertThatThrownBy(
                () -> format.createDecoder(SCHEMA, OPTIONS).decode(variant.getBytes(charset)))
            .hasMessageContaining("UTF-16");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("getFormatNames")
  void roundTripsNamesThatAFormatForbids(String name) {
    Schema schema =
        new Schema(
            Stream.of("a b", "a_b", "a,b=c", "time", "time_", "_key", "1st", "x\\", "é")
                .map(fieldName -> new Field(fieldName, FieldType.STRING, false))
                .toList());
    Format format = Formats.getByName(name);
    Records records = Samples.createRecords(schema, 20, new Random(1));
    OutputBuffer output = new OutputBuffer();
    format.createEncoder(schema).encodeBody(List.of(records), output);
    assertThat(Samples.toRows(format.createDecoder(schema, OPTIONS).decode(output.toByteArray())))
        .isEqualTo(Samples.toRows(records.batch()));
  }

  @ParameterizedTest
  @MethodSource("getFormatNames")
  void findsTheFormatByItsContentType(String name) {
    Format format = Formats.getByName(name);
    assertThat(
            Formats.findByContentType(format.getContentType().toUpperCase(Locale.ROOT) + " ; a=b"))
        .isSameAs(format);
  }
}
