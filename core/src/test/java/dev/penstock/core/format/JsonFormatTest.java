package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class JsonFormatTest {
  private static final Schema READING =
      Samples.parseSchema("id:string t:timestamp? v:double? n:int?");

  private static Batch decode(String text, String options) {
    return Formats.JSON
        .createDecoder(READING, Samples.parseOptions(options))
        .decode(text.replace('`', '\n').getBytes(StandardCharsets.UTF_8));
  }

  private static Object getOutcome(StreamDecoder decoder, byte[] data, int length) {
    try {
      return Samples.toRows(decoder.decode(data, 0, length, true).batch());
    } catch (FormatException e) {
      return e.getMessage();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"id\":\"a\"}", "{\"id\":\"a\"}`", "[{\"id\":\"a\"}]"})
  void acceptsOnlyATerminatingNul(String text) {
    assertThat(Samples.toRows(decode(text + "\0", ""))).isEqualTo(Samples.toRows(decode(text, "")));
    for (String invalid : List.of("\0", text + "\0\0", text + "\0" + text)) {
      assertThatThrownBy(() -> decode(invalid, "")).isInstanceOf(FormatException.class);
    }

    byte[] data = (text + "\0").replace('`', '\n').getBytes(StandardCharsets.UTF_8);
    StreamDecoder decoder = Formats.JSON.createStreamDecoders(READING, DecodeOptions.DEFAULT).get();
    assertThat(decoder.decode(data, 0, data.length, false).batch().rowCount()).isOne();
    assertThat(decoder.decode(data, data.length - 1, 1, true).batch().rowCount()).isZero();
  }

  @Test
  void fastPathAgreesWithJacksonOnValidAndCorruptInput() {
    Schema schema = Samples.ALL_TYPES;
    TargetSchema target = new TargetSchema(schema, DecodeOptions.DEFAULT);
    Supplier<StreamDecoder> decoders =
        Formats.JSON.createStreamDecoders(schema, DecodeOptions.DEFAULT);
    Random random = new Random(1);
    for (int trial = 0; trial < Integer.getInteger("trialCount", 20_000); trial++) {
      Batch batch = Samples.createBatch(schema, 2, random);
      byte[] data =
          (respell(batch, 0, random) + "\n" + respell(batch, 1, random))
              .getBytes(StandardCharsets.UTF_8);
      data = trial % 4 == 0 ? data : Samples.mutate(data, random);
      int length = trial % 16 == 1 ? random.nextInt(data.length + 1) : data.length;
      Object outcome = getOutcome(decoders.get(), data, length);
      assertThat(outcome)
          .as(new String(data, StandardCharsets.UTF_8))
          .isEqualTo(getOutcome(new JsonDecoder(target, null), data, length));
      if (trial % 4 == 0) {
        assertThat(outcome).isEqualTo(Samples.toRows(batch));
      }
    }
  }

  /** Writes a row with Jackson and java.time, in any order, spacing and timestamp spelling. */
  private static String respell(Batch batch, int row, Random random) {
    List<String> members = new ArrayList<>();
    String space = random.nextInt(4) == 0 ? " " : "";
    for (int i = 0; i < batch.schema().size(); i++) {
      Field field = batch.schema().getField(i);
      Object value = batch.getValue(row, i);
      if (field.type() == FieldType.TIMESTAMP
          && value instanceof Long nanos
          && (nanos < 1e18 || random.nextBoolean())) {
        Instant instant = Instant.ofEpochSecond(0, nanos);
        value =
            random.nextBoolean()
                ? instant.toString()
                : DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                    instant.atOffset(ZoneOffset.ofTotalSeconds(random.nextInt(-48, 48) * 900)));
      }
      if (value != null || random.nextBoolean()) {
        members.add(
            "\"" + field.name() + "\":" + space + JsonMapper.shared().writeValueAsString(value));
      }
    }
    if (random.nextInt(4) == 0) {
      members.add("\"_id\":\"a-1\",\"_revision\":3");
      Collections.shuffle(members, random);
    }
    return "{" + String.join("," + space, members) + "}";
  }

  @Test
  void fastPathAgreesWithJacksonOnEscapesLongDecimalsAndUnknownFields() {
    Schema schema = Samples.parseSchema("text:string number:double time:timestamp");
    DecodeOptions options = Samples.parseOptions("ignoreUnknown=true");
    TargetSchema target = new TargetSchema(schema, options);
    Supplier<StreamDecoder> decoders = Formats.JSON.createStreamDecoders(schema, options);
    List<String> unknownValues = List.of("null", "true", "-1.5e3", "\"x\"", "[1]", "\"\\n\"");
    Random random = new Random(1);
    for (int trial = 0; trial < Integer.getInteger("trialCount", 20_000); trial++) {
      String text =
          Character.toString(random.nextInt(1 << random.nextInt(7, 21)))
              .chars()
              .mapToObj(unit -> "\\" + "u%04x".formatted(unit))
              .collect(Collectors.joining());
      BigDecimal number =
          BigDecimal.valueOf(random.nextLong(1L << random.nextInt(50, 62)), random.nextInt(18));
      BigDecimal epoch =
          BigDecimal.valueOf(
              random.nextLong(16L, 18L) * 100_000_000_000_000L + random.nextInt(),
              random.nextInt(8));
      String time =
          random.nextBoolean() ? epoch.toPlainString() : "\"2026-03-01 12:00:00.5+01:00\"";
      byte[] data =
          "{\"text\": \"é\\/%s\", \"a\": %s, \"number\": %s, \"time\": %s, \"a\": 1}"
              .formatted(
                  text,
                  unknownValues.get(trial % unknownValues.size()),
                  number.toPlainString(),
                  time)
              .getBytes(StandardCharsets.UTF_8);
      data = random.nextBoolean() ? data : Samples.mutate(data, random);
      assertThat(getOutcome(decoders.get(), data, data.length))
          .as(new String(data, StandardCharsets.UTF_8))
          .isEqualTo(getOutcome(new JsonDecoder(target, null), data, data.length));
    }
  }

  @Test
  void validatesUtf8AsTheJdkDoes() {
    Random random = new Random(1);
    int[] boundaries = {
      0x41, 0x80, 0x8F, 0x90, 0x9F, 0xA0, 0xBF, 0xC1, 0xC2, 0xDF, 0xE0, 0xED, 0xEF, 0xF0, 0xF4,
      0xF5, 0xF8, 0xFF
    };
    for (int trial = 0; trial < 100_000; trial++) {
      byte[] data = new byte[random.nextInt(1, 5)];
      for (int i = 0; i < data.length; i++) {
        data[i] = (byte) boundaries[random.nextInt(boundaries.length)];
      }
      byte[] reencoded = new String(data, StandardCharsets.UTF_8).getBytes(StandardCharsets.UTF_8);
      assertThat(Bytes.isUtf8(data, 0, data.length)).isEqualTo(Arrays.equals(data, reencoded));
    }
  }

  @Test
  void writesWhatTheJdkWritesAndJacksonReads() {
    Random random = new Random(2);
    Schema schema = Samples.parseSchema("text:string time:timestamp value:double count:int");
    for (int trial = 0; trial < 200; trial++) {
      Records records = Samples.createRecords(schema, 100, random);
      OutputBuffer output = new OutputBuffer(0);
      Formats.JSON.createEncoder(schema).encodeBody(List.of(records), output);
      List<String> lines = output.toString().lines().toList();
      for (int row = 0; row < 100; row++) {
        JsonNode object = JsonMapper.shared().readTree(lines.get(row));
        Batch batch = records.batch();
        assertThat(object.get("_id").asString()).isEqualTo(records.getId(row));
        assertThat(object.get("_revision").asLong()).isEqualTo(7);
        assertThat(object.get("text").asString()).isEqualTo(batch.getValue(row, 0));
        assertThat(object.get("time").asString())
            .isEqualTo(Instant.ofEpochSecond(0, (Long) batch.getValue(row, 1)).toString());
        String printed = lines.get(row).replaceFirst("(?s).*\"value\":([^,]*),.*", "$1");
        assertThat(Double.valueOf(printed)).isEqualTo(batch.getValue(row, 2));
        assertThat(new BigDecimal(printed).stripTrailingZeros().precision())
            .isLessThanOrEqualTo(
                new BigDecimal(batch.getValue(row, 2).toString()).stripTrailingZeros().precision());
        assertThat(object.get("count").asLong()).isEqualTo(batch.getValue(row, 3));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          {"id":"a","t":1484119757366666653}           | ~~ | "t":"2017-01-11T07:29:17.366666653Z"
          {"id":"a","t":1484119757366666}              | ~~ | "t":"2017-01-11T07:29:17.366666Z"
          {"id":"a","t":1484119757366}                 | ~~ | "t":"2017-01-11T07:29:17.366Z"
          {"id":"a","t":1484119757.366666653}          | ~~ | "t":"2017-01-11T07:29:17.366666653Z"
          {"id":"a","t":5}                   | epochUnit=ms | "t":"1970-01-01T00:00:00.005Z"
          {"id":"a","v":7}                             | ~~ | "v":7.0
          {"id":"a","v":"-Infinity"}  | allowNonFinite=true | "v":"-Infinity"
          {"id":"a","v":"NaN"}        | allowNonFinite=true | "v":"NaN"
          {"id":"a","x":[{"y":"}"}]}   | ignoreUnknown=true | "id":"a"
          {"id":"a","v":NaN}          | allowNonFinite=true | "v":"NaN"
          {"id":"a","v":"1.500","n":"-7"}              | ~~ | "v":1.5,"n":-7
          {"id":"a","v":"1.234,5"}          | decimal=comma | "v":1234.5
          {"id":"a","n":15.0}                          | ~~ | "n":15
          {"id":"a","n":1.5e3}                         | ~~ | "n":1500
          {"id":"a","t":1.7724384E12}                  | ~~ | "t":"2026-03-02T08:00:00Z"
          {"id":"a","t":2026030208}           | epochUnit=s | "t":"2034-03-15T10:10:08Z"
          {"id":"a","t":1772438400}           | precision=s | "t":"2026-03-02T08:00:00Z"
          {"id":"a","t":2603020815} | timeFormat=yyMMddHHmm&timeZone=UTC | "t":"2026-03-02T08:15:00Z"
          {"id":18000000000000000017} | numbersAsStrings=true | "id":"18000000000000000017"
          {"id":"a","e":{"p":[1,2.5]}} | column.n=e.p.0&column.v=e.p.1 | "v":2.5,"n":1
          {"id":"a","e":null}              | column.v=e.p.1 | "v":null
          {"meter name":"a"}         | column.id=meter name | "id":"a"
          {}                              | constant.id=007 | "id":"007"
          [` {` "id" : "a"` }`]                        | ~~ | {"id":"a","t":null,"v":null,"n":null}
          """)
  void acceptsOtherSpellings(String input, String options, String expected) {
    assertThat(Samples.toJsonLines(decode(input, options)))
        .singleElement()
        .asString()
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          {"id":"a"}`{"id":"a","v":"high"}       | line 2, field 'v', value 'high': expected type double
          [{"id":"a"},`{"id":"a",`"n":1.5}]      | line 3, field 'n', value '1.5': expected type int
          {"id":"a","n":9223372036854775808}     | line 1, field 'n', value '9223372036854775808': expected an int
          {"id":"a","v":1e999}                   | line 1, field 'v', value '1e999': outside the range
          {"id":"a","v":"NaN"}                   | line 1, field 'v', value 'NaN': not a finite number
          {"id":"a","v":NaN}                     | line 1, field 'v', value 'NaN': not a finite number
          {"id":"a","v":high}                    | line 1: malformed JSON at or after field 'v'
          {"id":"a","v":"1,500"}                 | line 1, field 'v', value '1,500': expected type double; the option decimal
          {"id":"a","n":1.8E18}                  | line 1, field 'n', value '1.8E18': expected an int; exponent
          {"id":"a","n":1e999999999}             | line 1, field 'n', value '1e999999999': expected type int
          {"id":"a","n":NaN}                     | line 1, field 'n', value 'NaN': expected type int
          {"id":"a","t":2026030208}              | line 1, field 't', value '2026030208': this number has several readings
          {"id":"a","v":{"total":1}}             | line 1, field 'v', value '{': expected type double, found an object; the option column.v
          {"id":"a","t":12345}                   | line 1, field 't', value '12345': the unit
          {"id":"a","t":"2026-02-30T00:00:00Z"}  | line 1, field 't', value '2026-02-30T00:00:00Z': not a valid date
          {"id":"a","t":"2300-01-01T00:00:00Z"}  | line 1, field 't', value '2300-01-01T00:00:00Z': expected whole
          {"id":"a","t":"2026-01-01T00:00:00"}   | line 1, field 't', value '2026-01-01T00:00:00': the time has no UTC offset
          {"id":17}                              | line 1, field 'id', value '17': expected type string
          {"id":null}                            | line 1, field 'id', value 'null': expected type string
          {"id":"\\ud800"}                       | line 1, field 'id', value '\\ud800': the string has an unpaired
          ``{"v":1}                              | line 3, field 'id': required, but missing
          {"id":"a","id":"b"}                    | line 1, field 'id', value 'b': the field occurs twice
          {"id":"a","x":1}                       | line 1, field 'x', value '1': not in the schema
          {"id":"a"`{"id":"b"}                   | line 1: malformed JSON
          [{"id":"a"}                            | line 1: expected a comma or ]
          [{"id":"a"},]                          | line 1: expected a JSON object
          {"id":"a"}`17                          | line 2: expected a JSON object
          """)
  void namesTheLineFieldAndValue(String input, String expected) {
    assertThatThrownBy(() -> decode(input, ""))
        .isInstanceOf(FormatException.class)
        .hasMessageStartingWith(expected);
  }

  @Test
  void matchesNestedValuesByPathAndNamesTheOthers() {
    Decoder decoder =
        Formats.JSON.createDecoder(
            Samples.parseSchema("energy_total:double energy.power:int"), DecodeOptions.DEFAULT);
    String text = "\uFEFF{\"energy\": {\"total\": 16.5, \"power\": 67}}\n";
    assertThat(Samples.toRows(decoder.decode(text.repeat(2).getBytes(StandardCharsets.UTF_8))))
        .containsExactly(List.of(16.5, 67L), List.of(16.5, 67L));
    assertThatThrownBy(
            () -> decoder.decode(text.replace("power", "peak").getBytes(StandardCharsets.UTF_8)))
        .hasMessageStartingWith("line 1, field 'energy.peak', value '67': not in the schema");
  }

  @Test
  void refusesOverlongUtf8() {
    byte[] data = "{\"id\":\"\u00c0\u0080\"}".getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(
            () -> Formats.JSON.createDecoder(READING, DecodeOptions.DEFAULT).decode(data))
        .hasMessageContaining("UTF-8");
  }

  @Test
  void countsLinesAcrossThePiecesOfAnArray() {
    byte[] data =
        ("\uFEFF[\n" + "{\n\"id\": \"a\"\n},\n".repeat(10) + "{}]")
            .getBytes(StandardCharsets.UTF_8);
    StreamDecoder decoder = Formats.JSON.createStreamDecoders(READING, DecodeOptions.DEFAULT).get();
    assertThatThrownBy(() -> Samples.decodeInPieces(decoder, data, 1, new Random(1)))
        .hasMessageStartingWith("line 32, field 'id'");
  }
}
