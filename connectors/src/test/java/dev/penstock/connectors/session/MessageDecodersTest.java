package dev.penstock.connectors.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class MessageDecodersTest {
  @Test
  void readsTheFieldNameInAMessageWithoutItsColumn() {
    String source = "{\"options\":{\"column.kwh\":\"energy\",\"ignoreUnknown\":true}}";
    MessageDecoders decoders =
        new MessageDecoders(
            PropertyReader.of(JsonMapper.shared().readTree(source)),
            "json",
            Schema.of(new Field("kwh", FieldType.INT, true)));
    byte[] payload = "{\"kwh\":7}".getBytes(StandardCharsets.UTF_8);
    assertThat(decoders.getDecoder(Map.of()).decode(payload).getValue(0, 0)).isEqualTo(7L);
  }
}
