package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OptionMergeTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("kwh", FieldType.DOUBLE, true),
          new Field("voltage", FieldType.DOUBLE, true));

  @Test
  void letsAnExplicitDateOrderOverrideADeclaredTimeFormat() {
    DecodeOptions options =
        IngestorOptions.mergeOptions(
            Map.of("timeFormat", "dd/MM/yyyy HH:mm"), Map.of("dateOrder", "mdy"), "csv", Set.of());

    assertThat(options.timeFormat()).isNull();
    assertThat(options.dateOrder()).isEqualTo(DecodeOptions.DateOrder.MDY);
  }

  @Test
  void keepsADeclaredPatternOfDigitsBesideADateOrder() {
    Map<String, String> declared = Map.of("timeFormat", "ddMMyyyyHH", "timeZone", "UTC");
    String body = "meter,time\nm,1503202612\n";
    assertThat(decodeCsv(declared, Map.of("dateOrder", "dmy"), body)).contains("2026-03-15T12:00");
    assertThatThrownBy(() -> decodeCsv(declared, Map.of("dateOrder", "mdy"), body))
        .hasMessageContaining("contradicts");
    assertThat(decodeCsv(declared, Map.of("dateOrder", "mdy"), "meter,time\nm,01/02/2026 10:00\n"))
        .contains("2026-01-02T10:00");
  }

  @Test
  void readsHour24OfAPatternAsTheNextMidnight() {
    Map<String, String> declared = Map.of("timeFormat", "yyyyMMddHHmm", "timeZone", "UTC");
    assertThat(decodeCsv(declared, Map.of(), "meter,time\nm,202602282400\n"))
        .contains("2026-03-01T00:00");
    for (String time : List.of("202602302400", "202602282401")) {
      assertThatThrownBy(() -> decodeCsv(declared, Map.of(), "meter,time\nm," + time + "\n"))
          .isInstanceOf(FormatException.class);
    }
  }

  @Test
  void refusesADeclaredDecimalCommaForAPointBetweenCommas() {
    Map<String, String> comma = Map.of("decimal", "comma");
    String body = "meter,time,kwh\nm,2026-03-02T08:00:00Z,4.216\n";
    assertThatThrownBy(() -> decodeCsv(comma, Map.of(), body)).hasMessageContaining("decimal");
    assertThat(decodeCsv(comma, comma, body)).contains("4216");
    assertThat(decodeCsv(comma, Map.of(), body.replace(',', ';'))).contains("4216");
  }

  @Test
  void declaresNoDecimalSeparatorFromASample() {
    SchemaDraft draft = new SchemaDraft(SCHEMA, "meter", Map.of("decimal", "comma"), List.of(), 1);
    assertThat(draft.selectIngestorOptions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m,2026-03-02T07:45:00Z,,",
        "m,2026-03-02T07:45:00Z",
        "m,2026-03-02,,",
        "m,1772437500,,"
      })
  void refusesARecordWithoutOptionalValuesAboveTheHeader(String line) {
    String table = "\nmeter,time,kwh,voltage\nm,2026-03-02T08:00:00Z,1.5,230\n";
    assertThatThrownBy(() -> decodeCsv(Map.of(), Map.of(), line + table))
        .hasMessageContaining("headerLine");
    assertThat(decodeCsv(Map.of(), Map.of(), "Exported,2026-03-02" + table)).contains("230");
  }

  /** Returns the first record as JSON. */
  private static String decodeCsv(
      Map<String, String> declared, Map<String, String> explicit, String body) {
    DecodeOptions options = IngestorOptions.mergeOptions(declared, explicit, "csv", Set.of());
    return JsonText.formatRow(
        Formats.CSV.createDecoder(SCHEMA, options).decode(body.getBytes(StandardCharsets.UTF_8)),
        0);
  }
}
