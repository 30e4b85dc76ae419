package dev.penstock.connectors.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.JsonText;
import dev.penstock.core.format.OutputBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class MessageDecodersTest {
  @Test
  void cachesFewerDecodersOfAWideSchema() {
    Schema wide =
        new Schema(
            IntStream.range(0, 200)
                .mapToObj(i -> new Field("f" + i, FieldType.STRING, true))
                .toList());
    MessageDecoders decoders =
        new MessageDecoders(
            JsonMapper.shared()
                .createObjectNode()
                .set("source", JsonMapper.shared().createObjectNode()),
            "json",
            wide);
    Decoder first = decoders.getDecoder(Map.of("f0", "first"));
    assertThat(decoders.getDecoder(Map.of("f0", "first"))).isSameAs(first);
    IntStream.range(0, 300).forEach(i -> decoders.getDecoder(Map.of("f0", "m" + i)));
    assertThat(decoders.getDecoder(Map.of("f0", "first"))).isNotSameAs(first);
  }

  @Test
  void readsTheFieldNameInAMessageWithoutItsColumn() {
    String source = "{\"options\":{\"column.kwh\":\"energy\",\"ignoreUnknown\":true}}";
    MessageDecoders decoders =
        new MessageDecoders(
            JsonMapper.shared()
                .createObjectNode()
                .set("source", JsonMapper.shared().readTree(source)),
            "json",
            Schema.of(new Field("kwh", FieldType.INT, true)));
    byte[] payload = "{\"kwh\":7}".getBytes(StandardCharsets.UTF_8);
    assertThat(decoders.getDecoder(Map.of()).decode(payload).getValue(0, 0)).isEqualTo(7L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"avro", "binary", "csv", "json"})
  void readsTheDeclaredSchemaWithAKeyField(String format) {
    Schema schema =
        Schema.of(
            new Field("meter", FieldType.STRING, false), new Field("wh", FieldType.INT, false));
    Batch batch = Batch.fromRows(schema, List.of(List.of("m1", 7L)));
    OutputBuffer message = new OutputBuffer(64);
    Formats.getByName(format)
        .createEncoder(schema)
        .encodeMessage(
            Records.of(new Origin(1, 0, 1, 0), batch, batch.columns().getFirst()), 0, message);
    var ingestor = JsonMapper.shared().readTree("{\"source\":{\"keyField\":\"meter\"}}");

    Batch decoded =
        new MessageDecoders(ingestor, format, schema)
            .decodeMessage(Arrays.copyOf(message.getArray(), message.size()), Map.of());

    assertThat(JsonText.formatRow(decoded, 0)).isEqualTo(JsonText.formatRow(batch, 0));
  }
}
