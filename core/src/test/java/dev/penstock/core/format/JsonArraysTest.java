package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonArraysTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          g m e_wh | recordsPath=r | {"r":[{"m":"a","e":{"wh":"1"}},{"m":"b"}],"g":"x"} | x a 1; x b null
          g m | recordsPath=d.r | {"g":"x","d":{"r":[{"m":"a"}]}} {"d":{"r":[]}} {"g":"y","d":{"r":{"m":"b"}}} | x a; y b
          g m | recordsPath=r | {"g":"x","m":"a"} | x a
          g r | recordsPath=r | {"g":"x","r":["a",null,"b"]} | x a; x null; x b
          t r_t | recordsPath=r | {"t":"1","r":[{"t":"2"}]} | 1 2
          t r_t_zone | recordsPath=r | {"r":[{"t":"1","t_zone":"z"}]} | 1 z
          t_a r_t_b | recordsPath=r | {"r":[{"t":{"a":"1","b":"2"}}]} | 1 2
          t r_t_b | recordsPath=r | {"t":"1","r":[{"t":{"b":"2"}},{"t":null}]} | 1 2; 1 null
          g m | recordsPath=r | {"g":"x","m":"a","r":null} | x a
          g m | recordsPath=r | {"g":"x","r":null} {"g":"y","r":[{"m":"a"}]} | y a
          g r | nestedAsStrings=true | {"g":"w"} {"r": [1, {"a":"]"}] ,"g":"x"} | w null; x [1, {"a":"]"}]
          r_0 | ignoreElements=q,r | {"r":["a",["b"]]} | a
          r_0 | ignoreUnknown=true | {"r":["a",null]} | a
          r_count | ignoreUnknown=true | {"r":["a"],"r_count":"1"} | 1
          """)
  void readsArrays(String fields, String option, String input, String expected) {
    assertThat(decodeRows(createSchema(fields), parseOption(option), input)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          r_0_m r_1_m | ignoreUnknown=true | {"r":[{"m":"a"},{"m":"b"},{"m":"c"}]} | r.2
          r_0 r_1_unit | ignoreUnknown=true | {"r":["a","b"]} | r.1
          r_1 | ignoreUnknown=true | {"r":["a","b"]} | ignoreElements=r
          r_0 | ignoreUnknown=false | {"r":["a","b"]} | recordsPath=r
          r_0_0 | ignoreUnknown=true | {"r":[["a","b"]]} | r.0.1
          t | recordsPath=r | {"t":"1","r":[{"t":"2"}]} | occurs twice
          m | recordsPath=r | {"r":["a"]} | not an object
          m | recordsPath=d.r | {"d":[{"r":[{"m":"a"}]}]} | d.0
          """)
  void refusesAnElementThatWouldBeLost(String fields, String option, String input, String cause) {
    assertThatThrownBy(() -> decodeRows(createSchema(fields), parseOption(option), input))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void infersAFieldForAnArrayThatIsEmptyInTheSample() {
    SchemaDraft draft =
        SchemaInference.inferSchema(
            Formats.JSON, "{\"alarms\":[],\"name\":\"a\"}".getBytes(StandardCharsets.UTF_8), true);

    assertThat(draft.keyField()).isEqualTo("name");
    assertThat(decodeRows(draft.schema(), draft.options(), "{\"name\":\"b\",\"alarms\":[7]}"))
        .isEqualTo("[7] b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":"a","r":[{"v":1},{"v":2}]} {"id":"b","error":"timeout","r":[]} | a 1 null; a 2 null
          {"id":"a","r":[{"v":1},{"v":2}]} {"id":"b","r":[{"v":3}]} {"id":"c","r":null} | a 1; a 2; b 3
          {"id":"a","r_t":"x","r":[{"t":"y"}]} {"id":"b","r_t":"x","r":[]} | a x y
          {"id":"a","closed":true} {"id":"b","closed":"unknown"} | a true; b unknown
          """)
  void infersASchemaThatReadsItsSample(String sample, String expected) {
    SchemaDraft draft =
        SchemaInference.inferSchema(Formats.JSON, sample.getBytes(StandardCharsets.UTF_8), true);
    assertThat(decodeRows(draft.schema(), draft.options(), sample)).isEqualTo(expected);
  }

  @Test
  void readsTheNonFiniteNumbersOfPrintf() {
    Schema schema =
        Schema.of(
            new Field("note", FieldType.STRING, false), new Field("kwh", FieldType.DOUBLE, false));
    String input = "{\"note\":\"\\\"nan\",\"kwh\":[nan,-nan,NAN,-nan(ind),inf,-inf,+INF]}";

    assertThat(
            decodeRows(schema, Map.of("allowNonFinite", "true", "recordsPath", "kwh"), input)
                .replace("\"nan ", ""))
        .isEqualTo("NaN; NaN; NaN; NaN; Infinity; -Infinity; Infinity");
    assertThatThrownBy(() -> decodeRows(schema, Map.of(), "{\"note\":\"\",\"kwh\":nan}"))
        .hasMessageContaining("allowNonFinite");
  }

  private static Schema createSchema(String names) {
    return new Schema(
        Stream.of(names.split(" ", -1))
            .map(name -> new Field(name, FieldType.STRING, true))
            .toList());
  }

  private static Map<String, String> parseOption(String option) {
    String[] parts = option.split("=", 2);
    return Map.of(parts[0], parts[1]);
  }

  private static String decodeRows(Schema schema, Map<String, String> options, String input) {
    Batch batch =
        Formats.JSON
            .createDecoder(schema, DecodeOptions.parse(options))
            .decode(input.getBytes(StandardCharsets.UTF_8));
    return IntStream.range(0, batch.rowCount())
        .mapToObj(row ->
            IntStream.range(0, schema.size())
                .mapToObj(field -> String.valueOf(batch.getValue(row, field)))
                .collect(Collectors.joining(" ")))
        .collect(Collectors.joining("; "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"g":"x","r":[{"m":"a"}]} {"g":"y","r":[{"m":"b"},{"m":"c"}]} | | g m | 3
          {"t":"x","d":{"r":[]}} {"t":"x","d":{"r":[{"t":"a","e":{"wh":1}}]}} | | t d_r_t e_wh | 1
          {"g":"x","R":[1,2]} | R | g R | 2
          {"g":"x","r":[{"m":"a"}]} {"g":"x","r":[]} | '' | g r_0_m | 2
          """)
  void infersADraftThatDecodesEveryElement(
      String json, String recordsPath, String expectedFields, int expectedRowCount) {
    byte[] data = json.getBytes(StandardCharsets.UTF_8);
    SchemaDraft draft = SchemaInference.inferSchema(Formats.JSON, data, true, false, recordsPath);

    assertThat(draft.schema().fields())
        .extracting(Field::name)
        .containsExactly(expectedFields.split(" ", -1));
    DecodeOptions options = DecodeOptions.parse(draft.selectIngestorOptions());
    assertThat(Formats.JSON.createDecoder(draft.schema(), options).decode(data).rowCount())
        .isEqualTo(expectedRowCount);
  }

  @Test
  void infersFromASampleThatEndsInsideItsArray() {
    String json =
        "{\"tags\":[1],\"d\":{\"r\":[" + "{\"m\":\"a\",\"p\":[1]},".repeat(20) + "{\"p\":[1],\"m";
    SchemaDraft draft =
        SchemaInference.inferSchema(Formats.JSON, json.getBytes(StandardCharsets.UTF_8), false);

    assertThat(draft.options()).containsEntry("recordsPath", "d.r");
    assertThat(draft.rowCount()).isEqualTo(20);
  }
}
