package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InfluxFormatTest {
  private static final Format INFLUX = Formats.getByName("influx");
  private static final Schema SCHEMA =
      Samples.parseSchema(
          "measurement:string meter:string time:timestamp kwh:double count:int? note:string?");

  private static Batch decode(String text) {
    return INFLUX
        .createDecoder(SCHEMA, DecodeOptions.DEFAULT)
        .decode(text.getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void readsAndWritesTagsFieldsAndEscapes() {
    Batch batch =
        decode(
            "# export\r\n\r\nmy\\ power,meter=a\\,b\\=c kwh=2i,count=3u,note=\"x \\\"y\\\"\" 1772472600\r\n");
    OutputBuffer output = new OutputBuffer();
    INFLUX
        .createEncoder(SCHEMA)
        .encodeBody(
            List.of(Records.of(new Origin(1, 5, 2, 0), batch, batch.columns().get(1))), output);
    assertThat(output)
        .hasToString(
            "my\\ power,meter=a\\,b\\=c _id=\"1-5\",_revision=2i,kwh=2.0,count=3i,note=\"x \\\"y\\\"\" 1772472600000000000\n");
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        28_800_000_000_000L,
        19_850_101_000_000L,
        20_260_302_000_000L,
        1_500_000_000L,
        1_800_000_000_000L,
        1_800_250_000_000L,
        1_772_472_000_000_000L
      })
  void readsBackATimeEarlyIn1970(long nanos) {
    Batch batch =
        Batch.fromRows(
            Samples.parseSchema("meter:string time:timestamp"),
            List.of(List.<Object>of("m", nanos)));
    Batch actual =
        INFLUX
            .createDecoder(batch.schema(), DecodeOptions.DEFAULT)
            .decode(encode(batch, 0, "").getBytes(StandardCharsets.UTF_8));
    assertThat(Samples.toRows(actual)).isEqualTo(Samples.toRows(batch));
  }

  @Test
  void keepsALineFeedInATagValueFromStartingALine() {
    Batch batch =
        Batch.fromRows(
            SCHEMA,
            List.of(Arrays.asList("#m", "a\nm kwh=9", 1772472600000000000L, 1.0, null, null)));
    OutputBuffer output = new OutputBuffer();
    INFLUX
        .createEncoder(SCHEMA)
        .encodeBody(
            List.of(Records.of(new Origin(1, 5, 2, 0), batch, batch.columns().get(1))), output);
    assertThat(Samples.toRows(decode(output.toString()))).isEqualTo(Samples.toRows(batch));
  }

  @Test
  void givesRecordsWithoutATimeDistinctTimesHoweverTheyAreSliced() {
    Schema schema = Samples.parseSchema("meter:string time:timestamp?");
    Batch batch = Batch.fromRows(schema, Collections.nCopies(10, Arrays.asList("m", null)));
    String whole = encode(batch, 0, "");
    assertThat(encode(batch.selectRange(0, 4), 0, "") + encode(batch.selectRange(4, 10), 4, ""))
        .isEqualTo(whole);
    assertThat(whole.lines().map(line -> line.substring(line.lastIndexOf(' ') + 1)))
        .doesNotHaveDuplicates()
        .allMatch(time -> time.startsWith("177243840000"));
    assertThat(
            Samples.toRows(
                INFLUX
                    .createDecoder(schema, DecodeOptions.DEFAULT)
                    .decode(whole.getBytes(StandardCharsets.UTF_8))))
        .isEqualTo(Samples.toRows(batch));
  }

  @ParameterizedTest
  @CsvSource({
    "/w0, ''",
    "/i17, ''",
    "/2, ',_output=/2'",
    "/h93/north.sum/i4, ',_output=/north.sum'",
    "/r7p1/north.sum/bTE.0.1772438400000, ',_output=/r7/north.sum'"
  })
  void tagsTheOutputsOfOneRecordWithoutStartingASeriesPerWindow(String suffix, String expectedTag) {
    Batch batch = Batch.fromRows(Samples.parseSchema("meter:int"), List.of(List.of(17L)));
    assertThat(encode(batch, 0, suffix)).startsWith("penstock,_key=17" + expectedTag + " ");
  }

  @ParameterizedTest
  @CsvSource({
    "/m12, 5, ''",
    "/m1/2, 5, ',_output=/2'",
    "/m1.in, 5, ',_output=/m1.in'",
    "/m1, , ',_output=/m1'"
  })
  void tagsTheIndexInAReplayedMessageOnlyWithoutAnEventTime(
      String suffix, Long timeNanos, String expectedTag) {
    Batch batch =
        Batch.fromRows(
            Samples.parseSchema("meter:string time:timestamp?"),
            List.of(Arrays.asList("a", timeNanos)));
    assertThat(encode(batch, 0, suffix)).startsWith("penstock,meter=a" + expectedTag + " ");
  }

  @Test
  void doesNotRevealAKeyThatAStepDropped() {
    Batch keys =
        Batch.fromRows(
            Samples.parseSchema("meter:string"), List.of(List.of("secret1"), List.of("secret2")));
    Batch batch =
        Batch.fromRows(Samples.parseSchema("kwh:double"), List.of(List.of(1.0), List.of(2.0)));
    OutputBuffer output = new OutputBuffer();
    INFLUX
        .createEncoder(batch.schema())
        .encodeBody(
            List.of(Records.of(new Origin(1, 5, 2, 0), batch, keys.columns().getFirst())), output);
    assertThat(output.toString().lines().map(line -> line.substring(0, line.indexOf(' '))))
        .doesNotHaveDuplicates()
        .noneMatch(series -> series.contains("secret"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a\nb", "a\\"})
  void neverWritesAFieldUnderTheNameOfATag(String site) {
    Batch batch =
        Batch.fromRows(
            Samples.parseSchema("meter:string site:string time:timestamp"),
            List.of(List.<Object>of("m", site, 5L)));

    String text = encodeWithKeyFields(batch, new KeyFields(List.of("meter")));

    assertThat(text).doesNotContain(",site=").contains(",_value_site=");
    assertThat(
            Samples.toRows(
                INFLUX
                    .createDecoder(batch.schema(), DecodeOptions.DEFAULT)
                    .decode(text.getBytes(StandardCharsets.UTF_8))))
        .isEqualTo(Samples.toRows(batch));
    assertThat(encodeWithKeyFields(batch, null)).contains(",site=\"");
  }

  @Test
  void keepsTheKeyFromBeforeARelayInTheSeries() {
    Batch batch =
        Batch.fromRows(
            Samples.parseSchema("feeder:string meter:int time:timestamp"),
            List.of(List.<Object>of("f", 99L, 5L)));

    assertThat(encodeWithKeyFields(batch, new KeyFields(List.of("feeder", "meter"))))
        .startsWith("penstock,feeder=f,_key=99 ");
  }

  @Test
  void distinguishesEachCombinationOfTheKeysFromSeveralRelays() {
    Batch batch =
        Batch.fromRows(
            Samples.parseSchema("feeder:int site:int meter:int time:timestamp"),
            LongStream.range(0, 27)
                .mapToObj(index -> List.<Object>of(index / 9, index / 3 % 3, index % 3, 5L))
                .toList());

    String text = encodeWithKeyFields(batch, new KeyFields(List.of("feeder", "meter", "site")));

    assertThat(text.lines().map(line -> line.split(" ", 2)[0])).hasSize(27).doesNotHaveDuplicates();
  }

  private static String encodeWithKeyFields(Batch batch, @Nullable KeyFields keyFields) {
    OutputBuffer output = new OutputBuffer();
    INFLUX
        .createEncoder(batch.schema(), keyFields)
        .encodeBody(
            List.of(Records.of(new Origin(1, 5, 2, 0), batch, batch.columns().getFirst())), output);
    return output.toString();
  }

  private static String encode(Batch batch, long firstRecordNumber, String suffix) {
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, batch.rowCount());
    Collections.nCopies(batch.rowCount(), suffix).forEach(suffixes::appendValue);
    Records records =
        new Records(
            new Origin(1, firstRecordNumber, 2, 1_772_438_400_000_000_123L),
            batch,
            IntStream.range(0, batch.rowCount()).toArray(),
            batch.columns().getFirst(),
            (BytesColumn) suffixes.build());
    OutputBuffer output = new OutputBuffer();
    INFLUX.createEncoder(batch.schema()).encodeBody(List.of(records), output);
    return output.toString();
  }

  @Test
  void namesTheLineFieldAndValue() {
    assertThatThrownBy(() -> decode("\nm,meter=a kwh=\"x\" 1772472600"))
        .hasMessage("line 2, field 'kwh', value 'x': expected type double");
    assertThatThrownBy(() -> decode("m,meter=a kwh=1"))
        .hasMessage("line 1, field 'time': required, but missing");
    assertThatThrownBy(() -> decode("m,meter=a\n"))
        .hasMessageStartingWith("line 1: expected NAME=VALUE");
  }
}
