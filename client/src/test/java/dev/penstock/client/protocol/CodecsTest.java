package dev.penstock.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CodecsTest {
  private static final Schema WIDE_SCHEMA =
      new Schema(
          IntStream.range(0, 1000).mapToObj(i -> new Field("f" + i, FieldType.INT, true)).toList());

  @Test
  void cachesFewerDecodersOfAWideSchema() {
    Decoder first = getDecoder(0);
    assertThat(getDecoder(0)).isSameAs(first);
    IntStream.rangeClosed(1, 600).forEach(CodecsTest::getDecoder);
    assertThat(getDecoder(0)).isNotSameAs(first);
  }

  private static Decoder getDecoder(int constant) {
    return Codecs.getDecoder(
        "json",
        WIDE_SCHEMA,
        DecodeOptions.parse(Map.of("constant.f0", Integer.toString(constant))));
  }
}
