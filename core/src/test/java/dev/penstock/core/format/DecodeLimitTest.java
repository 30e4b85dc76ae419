package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecodeLimitTest {
  private static final Field KEY = new Field("k", FieldType.STRING, false);
  private static final Schema SCHEMA = Schema.of(KEY, new Field("s", FieldType.STRING, true));

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "binary", "avro"})
  void decodesUpToTheLimitAndStopsBeforeTheRestOfTheInput(String formatName) {
    Format format = Formats.getByName(formatName);
    Batch batch = Batch.fromRows(SCHEMA, Collections.nCopies(1_000, List.<Object>of("a", "\"b")));
    OutputBuffer output = new OutputBuffer();
    format.createEncoder(SCHEMA).encodeBatch(batch, output);
    byte[] data = output.toByteArray();
    Decoder decoder = format.createDecoder(SCHEMA, DecodeOptions.DEFAULT);

    assertThat(decoder.tryDecode(data, 0, data.length, batch.getSizeBytes())).isNotNull();
    assertThat(decoder.tryDecode(data, 0, data.length, batch.getSizeBytes() - 1)).isNull();
    byte[] invalid = Arrays.copyOf(data, data.length + 1);
    invalid[data.length] = '"';
    assertThatThrownBy(() -> decoder.decode(invalid)).isInstanceOf(FormatException.class);
    assertThat(decoder.tryDecode(invalid, 0, invalid.length, 1_000)).isNull();
  }

  @Test
  void refusesConstantsThatWouldExpandToGigabytes() {
    DecodeOptions options = DecodeOptions.parse(Map.of("constant.s", "x".repeat(4_000)));
    Decoder decoder = Formats.getByName("csv").createDecoder(SCHEMA, options);
    byte[] data = ("k\n" + "a\n".repeat(1_000_000)).getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(() -> decoder.decodeWithinLimits(data, 0, data.length))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("too large");
  }
}
