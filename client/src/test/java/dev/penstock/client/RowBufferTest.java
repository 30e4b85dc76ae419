package dev.penstock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowBufferTest {
  @ParameterizedTest
  @CsvSource({"7, DOUBLE", "9007199254740993, INT", "-9007199254740993, INT"})
  void roundsNoLongForTheDoubleOfAStaleSchema(long serial, FieldType expectedType) {
    Schema stale =
        Schema.of(
            new Field("meter", FieldType.STRING, false),
            new Field("serial", FieldType.DOUBLE, false));

    Schema inferred = RowBuffer.inferSchema(stale, "meter", Map.of("meter", "m", "serial", serial));

    assertThat(inferred.getField(inferred.indexOf("serial")).type()).isEqualTo(expectedType);
  }
}
