package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Input with a plausible wrong reading. A backtick is a line feed, a caret a carriage return. */
class AmbiguousInputTest {
  private static byte[] encodeText(String text) {
    return text.replace('`', '\n').replace('^', '\r').getBytes(StandardCharsets.UTF_8);
  }

  private static List<List<Object>> decodeRows(
      String format, String schema, String options, byte[] data) {
    var decoders =
        Formats.getByName(format)
            .createStreamDecoders(Samples.parseSchema(schema), Samples.parseOptions(options));
    List<List<Object>> rows =
        Samples.toRows(decoders.get().decode(data, 0, data.length, true).batch());
    assertThat(Samples.toRows(Samples.decodeInPieces(decoders.get(), data, 1, new Random(1))))
        .isEqualTo(rows);
    return rows;
  }

  private static Instant decodeTime(String text, String options) {
    return Instant.EPOCH.plusNanos(
        (Long)
            decodeRows("csv", "t:timestamp", options, encodeText("t`" + text))
                .getFirst()
                .getFirst());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          influx | v:int | ignoreUnknown=true | # export^m v=1i 5^m v=2i 6^`m v=3i^ | [[1], [2], [3]]
          influx | t:timestamp at:timestamp | precision=ns | m at=1772472600i 5 | [[5, 1772472600000000000]]
          influx | t:timestamp at:timestamp | precision=ms | m at=7i 5 | [[5000000, 7000000]]
          influx | t:timestamp at:timestamp | precision=ns&epochUnit=us | m at=7i 5 | [[5, 7000]]
          influx | t:timestamp at:timestamp | '' | m _id="a",_revision=1i,at=900000000000i 1800000000000 | [[1800000000000, 900000000000]]
          influx | t:timestamp at:timestamp | precision=ns | m at=1800000000000i 5 | [[5, 1800000000000]]
          influx | t:timestamp | '' | m _id="a",_revision=1i 1772472600 | [[1772472600000000000]]
          influx | t:timestamp v:int | '' | m v=1i,_id="a",_revision=1i 1772472600000 | [[1772472600000000000, 1]]
          influx | t:timestamp v:int | column.t=at&precision=ns&ignoreUnknown=true | m v=1i,at=7i 5`m v=2i 6 | [[7, 1], [6, 2]]
          influx | v:int | column.v=net&ignoreUnknown=true | m v=9i,net=2i | [[2]]
          json | v:int? | column.v=net&ignoreUnknown=true | {"v":9}`{"v":9,"net":2} | [[null], [2]]
          json | v:int | column.v=v.total | {"v":{"total":2}} | [[2]]
          json | a:int b:int | column.a=b&column.b=a | {"a":1,"b":2} | [[2, 1]]
          json | \u00e9t\u00e9:int? | ignoreUnknown=true | {"e\u0301te\u0301":2} | [[2]]
          csv | k:int \u00e9t\u00e9:int? | ignoreUnknown=true | k,E\u0301te\u0301`1,2 | [[1, 2]]
          csv | v:int | column.v=\u00e9t\u00e9 | e\u0301te\u0301`2 | [[2]]
          csv | A+:int A-:int | '' | a- [kWh],a+ [kWh]`1,2 | [[2, 1]]
          csv | k:int A+:int? | ignoreUnknown=true | k,A-`1,2 | [[1, null]]
          csv | a:int l1-r:int | '' | A+,L1 R+`1,2 | [[1, 2]]
          """)
  void decodesTheIntendedValues(
      String format, String schema, String options, String input, String expected) {
    assertThat(decodeRows(format, schema, options, encodeText(input))).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          influx | v:int | ignoreUnknown=true | m v=1i 5m v=2i 6 | --data-binary
          influx | v:string | '' | m _id="a",v="x"m _id="b",v="y" | --data-binary
          influx | t:timestamp at:timestamp | precision=ns | m at=1800000000001i 5 | 1970-01-01T00:30
          influx | t:timestamp | '' | m _id="a",_revision=1i 1772472600000 | precision
          influx | t:timestamp | '' | m _id="a",_revision=1i 1772472000000000 | precision
          influx | measurement:string v:int | '' | m v=1i`%%m v=2i | NUL
          csv | k:string v:int | '' | k,v`m1,1`%%m1,2 | NUL
          csv | k:string v:int | '' | k,v`m%%m1,2 | NUL
          csv | k:string v:int | '' | %%%k,v`m1,2 | NUL
          csv | A+:int | '' | A-`1 | no column
          csv | A+:int | '' | \u2212A [kWh]`1 | no column
          csv | A+total:int | '' | A- total`1 | no column
          csv | energy(A+):int | '' | Energy (A-)`1 | no column
          csv | U>:int | '' | U<`1 | no column
          csv | t:timestamp | precision=ns&epochUnit=s | t`1 | different units
          """)
  void namesTheCause(String format, String schema, String options, String input, String cause) {
    assertThatThrownBy(
            () -> decodeRows(format, schema, options, encodeText(input.replace('%', '\0'))))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2026-03-02 04:00:00-05:00 | '' | 2026-03-02T09:00:00Z
          2026-03-02 04:00-05:00    | timeZone=America/New_York | 2026-03-02T09:00:00Z
          2026-03-02 04:00-05:00    | timeFormat=yyyy-MM-dd HH:mmXXX | 2026-03-02T09:00:00Z
          2026-03-02 17:30 PST      | timeFormat=yyyy-MM-dd HH:mm z | 2026-03-03T01:30:00Z
          2026-03-02 17:30 PST      | timeFormat=yyyy-MM-dd HH:mm[ z]&timeZone=UTC | 2026-03-03T01:30:00Z
          2026-03-02 17:30          | timeFormat=yyyy-MM-dd HH:mm[ z]&timeZone=UTC | 2026-03-02T17:30:00Z
          2026-10-25 02:30 CEST     | timeFormat=yyyy-MM-dd HH:mm z | 2026-10-25T00:30:00Z
          2026-10-25 02:30 CET      | timeFormat=yyyy-MM-dd HH:mm z | 2026-10-25T01:30:00Z
          2026-07-02 17:30 GMT      | timeFormat=yyyy-MM-dd HH:mm z | 2026-07-02T17:30:00Z
          2026-07-02 17:30 GMT      | timeFormat=yyyy-MM-dd HH:mm z&timeZone=Europe/Istanbul | 2026-07-02T17:30:00Z
          2026-07-02 17:30 UTC      | timeFormat=yyyy-MM-dd HH:mm z&timeZone=UTC+1 | 2026-07-02T17:30:00Z
          2026-07-02 17:30 UTC      | timeFormat=yyyy-MM-dd HH:mm z | 2026-07-02T17:30:00Z
          2026-07-02 17:30 UTC+02:00 | timeFormat=yyyy-MM-dd HH:mm z&timeZone=UTC | 2026-07-02T15:30:00Z
          2026-07-02 17:30 IST      | timeFormat=yyyy-MM-dd HH:mm z&timeZone=Europe/Dublin | 2026-07-02T16:30:00Z
          2026-07-02 10:30 PST      | timeFormat=yyyy-MM-dd HH:mm z&timeZone=-08:00 | 2026-07-02T18:30:00Z
          2026-07-02 17:30 Europe/Paris | timeFormat=yyyy-MM-dd HH:mm VV | 2026-07-02T15:30:00Z
          """)
  void readsOffsetsAndZones(String text, String options, Instant expected) {
    assertThat(decodeTime(text, options)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          02.03.2026 08:00-08:15 | timeZone=Europe/Berlin | interval
          02.03.2026 22:00-06:00 | timeZone=Europe/Berlin | interval
          02.03.2026 18:00-08:00 | '' | interval
          02.03.2026 22:30-06:00 | timeZone=UTC | interval
          2026-03-02 18:00-08:00 | timeZone=Europe/London | interval
          2026-03-02 22:30-06:00 | timeZone=+05:30 | interval
          2026-03-02T04:00-05:00    | '' | interval
          2026-03-02 04:00 -05:00   | '' | interval
          2026-03-02 08:00-05:00    | '' | interval
          2026-03-02 17:30-03:30    | timeZone=UTC | interval
          2026-03-02 18:00-08:00    | timeZone=America/Chicago | interval
          2026-03-02 18:00-08:00 | '' | interval
          2026-03-02 08:00-09:00 | '' | interval
          02.03.2026 18:00-06:00 | timeZone=Europe/Berlin | interval
          2026-03-02 18:00-00:00 | '' | interval
          2026-03-02 00:00-06:00 | '' | interval
          2026-03-02 22:00-07:00 | '' | interval
          2026-03-02 08:00:00-08:15 | '' | interval
          2026-03-02 08:00-0815  | '' | interval
          2026-03-02 13:00-14    | '' | interval
          02.03.2026 00:00-07:00 | timeZone=Europe/Berlin | interval
          02.03.2026 06:00-00:00 | timeZone=Europe/Berlin | interval
          2026-03-02 23:45-00:00 | '' | interval
          2026-03-02 20:00-21:00 | '' | interval
          2026-03-02T08:00-08:15 | '' | interval
          2026-07-02 17:30 IST   | timeFormat=yyyy-MM-dd HH:mm[ z]&timeZone=UTC | zone name
          2026-01-02 17:30 CST   | timeFormat=yyyy-MM-dd HH:mm z | zone name
          2026-07-02 17:30 CET   | timeFormat=yyyy-MM-dd HH:mm z | zone name
          """)
  void refusesIntervalsAndAmbiguousZoneNames(String text, String options, String cause) {
    assertThatThrownBy(() -> decodeTime(text, options)).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource({
    "2000000000, 2033-05-18T03:33:20Z",
    "1772472600001, 2026-03-02T17:30:00.001Z",
    "1800000000000, 2027-01-15T08:00:00Z",
    "1772472600000001, 2026-03-02T17:30:00.000001Z",
    "60000000000, 1970-01-01T00:01:00Z"
  })
  void defaultsToNanosOnlyIfNoUnitGivesARecentTime(long count, Instant expected) {
    Batch batch =
        Formats.JSON
            .createDecoder(
                Samples.parseSchema("t:timestamp"), DecodeOptions.DEFAULT.withDefaultNanos())
            .decode(encodeText("{\"t\":" + count + "}"));
    assertThat(Instant.EPOCH.plusNanos((Long) Samples.toRows(batch).getFirst().getFirst()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "influx", "avro", "binary"})
  void fallsBackToTheFieldNameOnlyWithoutTheColumn(String formatName) {
    Format format = Formats.getByName(formatName);
    Decoder decoder =
        format.createDecoder(
            Samples.parseSchema("v:int?"),
            Samples.parseOptions("column.v=net&ignoreUnknown=true").withFieldNameFallback());
    Map.of("v:int net:int", "[[2]]", "net:int v:int", "[[1]]", "v:int other:int", "[[1]]")
        .forEach((schema, expected) -> {
          Batch batch = Batch.fromRows(Samples.parseSchema(schema), List.of(List.of(1L, 2L)));
          assertThat(Samples.toRows(decoder.decode(Samples.encodeBatch(format, batch))))
              .hasToString(expected);
        });
  }

  @Test
  void refusesToBuildABatchWithAnUnpairedSurrogate() {
    Schema schema = Samples.parseSchema("k:string");
    assertThat(Batch.fromRows(schema, List.of(List.of("m\uD83D\uDE00"))).getValue(0, 0))
        .isEqualTo("m\uD83D\uDE00");
    assertThatThrownBy(() -> Batch.fromRows(schema, List.of(List.of("m\uD83D"))))
        .hasMessageContaining("surrogate");
  }

  @Test
  void refusesALatin1ColumnNameOnlyIfItMayBeAField() {
    byte[] data = "k,\u00e9t\u00e9\n1,2\n".getBytes(StandardCharsets.ISO_8859_1);
    assertThat(decodeRows("csv", "k:int v:int?", "ignoreUnknown=true", data))
        .hasToString("[[1, null]]");
    assertThatThrownBy(
            () -> decodeRows("csv", "k:int \u00e9t\u00e9:int?", "ignoreUnknown=true", data))
        .hasMessageContaining("UTF-8");
  }

  @Test
  void acceptsNonFiniteAvroValuesOnlyWithTheOption() {
    Schema schema = Samples.parseSchema("k:int v:double");
    Batch batch = Batch.fromRows(schema, List.of(List.of(1L, Double.NaN)));
    Format avro = Formats.getByName("avro");
    OutputBuffer message = new OutputBuffer();
    avro.createEncoder(schema)
        .encodeMessage(
            Records.of(new Origin(1, 5, 2, 0), batch, batch.columns().getFirst()), 0, message);
    for (byte[] data : List.of(Samples.encodeBatch(avro, batch), message.toByteArray())) {
      assertThat(
              Samples.toRows(
                  avro.createDecoder(schema, Samples.parseOptions("allowNonFinite=true"))
                      .decode(data)))
          .hasToString("[[1, NaN]]");
      assertThatThrownBy(() -> avro.createDecoder(schema, DecodeOptions.DEFAULT).decode(data))
          .hasMessageContaining("allowNonFinite");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Meter;Energy, kWh;Voltage, V",
        "Report, March, North`Meter;Energy, kWh;Voltage, V",
        "\u0421\u0447\u0451\u0442;\u042d\u043d;\u041d\u0430\u043f\u0440"
      })
  void infersTheDelimiterOfATableWithDecimalCommas(String header) {
    byte[] data = encodeText(header + "`m1;1,25;230,4`m2;1,5;231,5`");
    SchemaDraft draft = SchemaInference.inferSchema(Formats.CSV, data, true);
    assertThat(
            Samples.toRows(
                Formats.CSV
                    .createDecoder(draft.schema(), DecodeOptions.parse(draft.options()))
                    .decode(data)))
        .hasToString("[[m1, 1.25, 230.4], [m2, 1.5, 231.5]]");
  }
}
