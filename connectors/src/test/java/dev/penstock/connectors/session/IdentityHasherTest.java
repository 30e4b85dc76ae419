package dev.penstock.connectors.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class IdentityHasherTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("time", FieldType.TIMESTAMP, false), new Field("kwh", FieldType.INT, true));

  @Test
  void givesACorrectionTheSameIdentityAndAnotherContent() {
    long[] first = hashRow(SCHEMA, "{'time':'2026-03-02T08:00:00','kwh':5}");
    long[] corrected = hashRow(SCHEMA, "{'time':'2026-03-02T08:00:00','kwh':7}");
    assertThat(corrected[0]).isNotEqualTo(first[0]);
    assertThat(corrected[1]).isEqualTo(first[1]);
  }

  @Test
  void keepsItsHashesWhenTheSchemaGainsAnOptionalField() {
    String row = "{'time':'2026-03-02T08:00:00'}";
    assertThat(hashRow(Schema.of(SCHEMA.getField(0)), row)).isEqualTo(hashRow(SCHEMA, row));
  }

  @Test
  void exemptsOnlyTheRepeatedHour() {
    assertThat(hashRow(SCHEMA, "{'time':'2026-10-25T02:30:00','kwh':0}")).containsOnly(0);
    assertThat(hashRow(SCHEMA, "{'time':'2026-10-25T01:59:59','kwh':0}")).doesNotContain(0);
    assertThat(hashRow(SCHEMA, "{'time':'2026-10-25T03:00:00','kwh':0}")).doesNotContain(0);
  }

  @Test
  void distinguishesEqualReadingsOfTheRepeatedHourIfTheIdentityLacksTheTime() {
    String repeated = "{'time':'2026-10-25T02:30:00','kwh':0}";
    String later = "{'time':'2026-10-25T03:00:00','kwh':0}";
    long[] hashes = hashRow(SCHEMA, "kwh", repeated);
    assertThat(hashRow(SCHEMA, "kwh", repeated)).doesNotContain(hashes[0]).endsWith(hashes[1]);
    assertThat(hashRow(SCHEMA, "kwh", later))
        .isEqualTo(hashRow(SCHEMA, "kwh", later))
        .endsWith(hashes[1]);
  }

  private static long[] hashRow(Schema schema, String json) {
    return hashRow(schema, "time", json);
  }

  private static long[] hashRow(Schema schema, String identityField, String json) {
    JsonNode source =
        JsonMapper.shared()
            .valueToTree(
                Map.of("options", Map.of("timeZone", "Europe/Berlin", "repeatedHour", "first")));
    MessageDecoders decoders =
        new MessageDecoders(
            JsonMapper.shared().createObjectNode().set("source", source), "json", schema);
    Batch batch =
        decoders
            .getDecoder(Map.of())
            .decode(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    return new IdentityHasher(schema, List.of(identityField), decoders.findAmbiguousZone())
        .hashRows(batch);
  }
}
