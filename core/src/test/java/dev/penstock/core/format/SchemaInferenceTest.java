package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaInferenceTest {
  private static SchemaDraft infer(Format format, String text, boolean complete) {
    return SchemaInference.inferSchema(format, text.getBytes(StandardCharsets.UTF_8), complete);
  }

  @Test
  void draftsAnExportAndTheOptionsThatReadIt() {
    String text =
        "Monthly export\n\nMeter ID;Date;Time;Energy [kWh];Energy [kvarh];In\n007;01/03/2026;00:15;1,5;?;True\n008;13/03/2026;00:15;2,250;3;False\n";
    SchemaDraft draft = infer(Formats.CSV, text, true);
    assertThat(draft.schema())
        .isEqualTo(
            Samples.parseSchema(
                "meter_id:string time:timestamp energy:double energy_2:int? field_in:bool"));
    assertThat(draft.keyField()).isEqualTo("meter_id");
    assertThat(draft.options())
        .containsEntry("dateOrder", "dmy")
        .containsEntry("decimal", "comma")
        .containsEntry("timeZone", "ZONE");

    Map<String, String> options = new HashMap<>(draft.options());
    options.put("timeZone", "UTC");
    Batch batch =
        Formats.CSV
            .createDecoder(draft.schema(), DecodeOptions.parse(options))
            .decode(text.getBytes(StandardCharsets.UTF_8));
    assertThat(Samples.toJsonLines(batch).getLast())
        .isEqualTo(
            "{\"meter_id\":\"008\",\"time\":\"2026-03-13T00:15:00Z\",\"energy\":2.25,\"energy_2\":3,\"field_in\":false}");
  }

  @Test
  void addsAConstantKeyAndNamesAnUnnamedTimeColumn() {
    SchemaDraft draft = infer(Formats.CSV, ",L1-Mag [V]\n1772472600000000001,230.5\n17724", false);
    assertThat(draft.schema())
        .isEqualTo(Samples.parseSchema("meter:string time:timestamp l1_mag:double"));
    assertThat(draft.options()).isEqualTo(Map.of("constant.meter", "ID", "epochUnit", "ns"));
  }

  @Test
  void draftsJsonFromATruncatedArray() {
    SchemaDraft draft =
        infer(
            Formats.JSON,
            "[{\"id\":1,\"at\":\"2026-03-02T17:30:00Z\",\"v\":1},{\"id\":2,\"v\":1.5},{\"id",
            false);
    assertThat(draft.schema()).isEqualTo(Samples.parseSchema("id:int at:timestamp? v:double"));
    assertThat(draft.keyField()).isEqualTo("id");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          uptime_ms    | 1712345678           | int
          run time     | 1712345678           | int
          time         | 2026030208           | int
          eventTime    | 1712345678           | timestamp
          created_at   | 1712345678000        | timestamp
          time         | 202603020815         | timestamp
          billed       | 02.03.2026           | timestamp
          part         | 10-11-12             | string
          address      | 192.168.100.101      | string
          phone        | 555 010 999          | string
          phone        | +4930123456          | string
          code         | 12E345               | string
          eui          | 18000000000000000017 | string
          kwh          | 1.234,5              | double
          kwh          | 1e-05                | double
          """)
  void choosesATypeThatKeepsTheValue(String name, String value, String expectedType) {
    SchemaDraft draft = infer(Formats.CSV, "meter;%s\nm1;%s\n".formatted(name, value), true);
    assertThat(draft.schema().getField(1).getTypeName()).isEqualTo(expectedType);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m1,2026-03-02T08:00:00Z,1.5\nm1,2026-03-02T08:15:00Z,2.5\n",
        "north;02.03.2026;;1,5\nsouth;02.03.2026;7;2,5\n",
        "m1,open\nm2,closed\n",
        "Export\n17\t230.5\n18\t229\n"
      })
  void refusesAFirstLineThatLooksLikeARecord(String text) {
    assertThatThrownBy(() -> infer(Formats.CSV, text, true))
        .hasMessageContaining("looks like a record");
    assertThat(
            SchemaInference.inferSchema(
                    Formats.CSV, text.getBytes(StandardCharsets.UTF_8), true, true)
                .rowCount())
        .isEqualTo(1);
  }

  @Test
  void readsEveryRecordOfTheSample() {
    assertThat(
            infer(Formats.CSV, "meter,kwh\n" + "m1,1.5\n".repeat(30_000) + "m1,\n", true).schema())
        .isEqualTo(Samples.parseSchema("meter:string kwh:double?"));
    assertThat(
            infer(Formats.JSON, "{\"id\":1,\"v\":1}".repeat(30_000) + "{\"id\":1}", true).schema())
        .isEqualTo(Samples.parseSchema("id:int v:int?"));
  }

  @Test
  void doesNotChooseATimeOfDayAsTheKey() {
    SchemaDraft draft = infer(Formats.CSV, "Datum;Uhrzeit;Last\n2026-03-02;08:00;1,5\n", true);
    assertThat(draft.schema())
        .isEqualTo(Samples.parseSchema("meter:string time:timestamp last:double"));
    assertThat(draft.options()).containsEntry("column.time", "#1+#2");
    assertThat(infer(Formats.CSV, "slot;kwh\n08:00;1,5\n", true).keyField()).isEqualTo("meter");
  }

  @Test
  void keepsOrNamesEveryJsonValue() {
    String text =
        """
        {"meter": "m1", "eui": 18000000000000000017, "power factor": NaN, "energy": {"total": 16.5, "phases": [1, 2]}}
        {"meter": "m2", "eui": 18000000000000000018, "power factor": 1, "energy": null, "wave": %s}
        """
            .formatted(Collections.nCopies(17, 0));
    SchemaDraft draft = infer(Formats.JSON, text, true);
    assertThat(draft.warnings())
        .satisfiesExactly(
            first -> assertThat(first).startsWith("'wave' is kept as JSON text"),
            second -> assertThat(second).startsWith("'energy.phases' has fields"));
    assertThat(draft.options()).doesNotContainKey("ignoreUnknown");
    Batch batch =
        Formats.JSON
            .createDecoder(draft.schema(), DecodeOptions.parse(draft.options()))
            .decode(text.getBytes(StandardCharsets.UTF_8));
    assertThat(Samples.toJsonLines(batch).getFirst())
        .isEqualTo(
            "{\"meter\":\"m1\",\"eui\":\"18000000000000000017\",\"power_factor\":\"NaN\",\"energy_total\":16.5,\"energy_phases_0\":1,\"energy_phases_1\":2,\"wave\":null}");
    assertThat(batch.getValue(1, draft.schema().indexOf("wave")))
        .isEqualTo(Collections.nCopies(17, 0).toString());
  }

  @Test
  void refusesAnEmptyInput() {
    assertThatThrownBy(() -> infer(Formats.CSV, "", true)).hasMessageContaining("no records");
  }
}
