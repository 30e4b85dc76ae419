package dev.penstock.connectors.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class MessageDecodersTest {
  @Test
  void readsAListAsTheValuesOfAnOption() {
    Batch batch =
        new MessageDecoders(
                PropertyReader.of(
                    JsonMapper.shared().readTree("{\"options\":{\"nullValues\":[\"x\",-9999]}}")),
                "csv",
                Schema.of(new Field("value", FieldType.INT, true)))
            .getDecoder(Map.of())
            .decode("value\n-9999\n".getBytes(StandardCharsets.UTF_8));
    assertThat(batch.getValue(0, 0)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"meter,value|column,1|column", "value|1|topic"})
  void takesAFieldFromTheTopicOnlyIfACsvMessageLacksIt(String header, String row, String expected) {
    Schema schema =
        Schema.of(
            new Field("meter", FieldType.STRING, false), new Field("value", FieldType.INT, false));
    Batch batch =
        new MessageDecoders(
                PropertyReader.of(JsonMapper.shared().createObjectNode()), "csv", schema)
            .getDecoder(Map.of("meter", "topic"))
            .decode((header + "\n" + row + "\n").getBytes(StandardCharsets.UTF_8));
    assertThat(batch.getValue(0, 0)).isEqualTo(expected);
  }
}
