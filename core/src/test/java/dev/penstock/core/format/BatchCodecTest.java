package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  private static final Schema SCHEMA = Samples.ALL_TYPES;

  @Test
  void roundTripsRecordsWithIdentitiesAndKeys() {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      Records records = Samples.createRecords(SCHEMA, random.nextInt(40), random);
      if (trial % 2 == 0) {
        records =
            records.withBatch(
                records.batch().project(Samples.parseSchema("kwh:double added:int?")));
      }
      Records decoded = BatchCodec.decodeRecords(BatchCodec.encodeRecords(records));
      assertThat(decoded.batch().schema()).isEqualTo(records.batch().schema());
      assertThat(decoded.origin()).isEqualTo(records.origin());
      assertThat(Samples.toRows(decoded.batch())).isEqualTo(Samples.toRows(records.batch()));
      for (int row = 0; row < records.getRowCount(); row++) {
        assertThat(decoded.getId(row)).isEqualTo(records.getId(row));
        assertThat(Keys.hashKey(decoded.keys(), row)).isEqualTo(Keys.hashKey(records.keys(), row));
      }
    }
  }

  @Test
  void advancesADirectBufferPastEachValue() {
    Batch batch = Samples.createBatch(SCHEMA, 9, new Random(2));
    ByteBuffer buffer =
        ByteBuffer.allocateDirect(1 << 14)
            .put(BatchCodec.encodeSchema(SCHEMA))
            .put(BatchCodec.encode(batch))
            .put((byte) 42)
            .flip();
    assertThat(Samples.toRows(BatchCodec.decode(BatchCodec.decodeSchema(buffer), buffer)))
        .isEqualTo(Samples.toRows(batch));
    assertThat(buffer.get()).isEqualTo((byte) 42);
  }

  @Test
  void packsDecimalsAndMillisecondTimestampsInTwoBytes() {
    List<List<Object>> rows =
        IntStream.range(0, 1000)
            .mapToObj(row ->
                List.<Object>of(1_800_000_000_000_000_000L + row * 7_000_000L, row * 13 / 1000.0))
            .toList();
    assertThat(
            BatchCodec.encode(
                Batch.fromRows(Samples.parseSchema("time:timestamp kwh:double"), rows)))
        .hasSizeLessThan(4030);
  }

  @Test
  void keepsNonFiniteDoubles() {
    Schema schema = Samples.parseSchema("value:double");
    Batch batch =
        Batch.fromRows(
            schema, List.of(List.of(Double.NaN), List.of(Double.NEGATIVE_INFINITY), List.of(1.5)));
    assertThat(Samples.toRows(BatchCodec.decode(schema, ByteBuffer.wrap(BatchCodec.encode(batch)))))
        .isEqualTo(Samples.toRows(batch));
  }

  @Test
  void refusesAnUnknownVersionAndAnExcessiveRowCount() {
    assertThatThrownBy(() -> BatchCodec.decode(SCHEMA, ByteBuffer.wrap(new byte[] {2, 0})))
        .hasMessageContaining("version=2");
    assertThatThrownBy(
            () -> BatchCodec.decode(SCHEMA, ByteBuffer.wrap(new byte[] {1, -1, -1, -1, -1, 7})))
        .hasMessageContaining("rowCount=2147483647");
  }

  @Test
  void deliversIdentitiesButNoKeysToASink() {
    Records records = Samples.createRecords(SCHEMA, 5, new Random(3));
    OutputBuffer output = new OutputBuffer();
    Formats.BINARY.createEncoder(SCHEMA).encodeBody(List.of(records, records), output);
    List<Records> parts = BinaryFormat.decodeSinkBody(output.getArray(), 0, output.size());
    assertThat(parts).hasSize(2);
    assertThat(parts.getLast().getId(4)).isEqualTo(records.getId(4));
    assertThat(parts.getLast().origin().revision()).isEqualTo(7);
    assertThat(parts.getLast().keys().isNull(4)).isTrue();
  }

  @Test
  void matchesTheFieldsOfAnEarlierSchemaByName() {
    byte[] body =
        Samples.encodeBatch(
            Formats.BINARY,
            Batch.fromRows(Samples.parseSchema("a:int b:string"), List.of(List.of(1L, "x"))));
    Function<String, Batch> decode =
        schema ->
            Formats.BINARY
                .createDecoder(Samples.parseSchema(schema), DecodeOptions.DEFAULT)
                .decode(body);
    assertThat(Samples.toJsonLines(decode.apply("b:string c:bool? a:int?")))
        .containsExactly("{\"b\":\"x\",\"c\":null,\"a\":1}");
    assertThatThrownBy(() -> decode.apply("a:int")).hasMessage("field 'b': not in the schema");
    assertThatThrownBy(() -> decode.apply("a:bool b:string"))
        .hasMessage("field 'a': expected bool, found int");
    assertThat(decode.apply("a:double b:string").getValue(0, 0)).isEqualTo(1.0);
    DecodeOptions options =
        DecodeOptions.parse(
            Map.of(
                "column.n",
                "a",
                "ignoreUnknown",
                "true",
                "constant.s",
                "north",
                "constant.d",
                "1.5",
                "constant.f",
                "true"));
    assertThat(
            Samples.toJsonLines(
                Formats.BINARY
                    .createDecoder(Samples.parseSchema("n:int s:string? d:double f:bool"), options)
                    .decode(body)))
        .containsExactly("{\"n\":1,\"s\":\"north\",\"d\":1.5,\"f\":true}");
    assertThatThrownBy(() -> decode.apply("a:int b:string c:int"))
        .hasMessageContaining("'c': required");
  }
}
