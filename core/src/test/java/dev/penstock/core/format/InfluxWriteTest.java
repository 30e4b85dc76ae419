package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InfluxWriteTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("note", FieldType.STRING, true),
          new Field("count", FieldType.INT, true),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("kwh", FieldType.DOUBLE, false));

  private final InfluxWrite write =
      new InfluxWrite(
          DecodeOptions.parse(Map.of("precision", "s")), Instant.ofEpochSecond(1772438400, 5));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "e kwh=",
        "e",
        "e count=7i",
        "e kwh=1,note=\"open",
        "e kwh=1,extra=1",
        "e,note=long kwh=1 x",
        "e kwh=1,count=\"a\nb\""
      })
  void dropsOnlyTheInvalidLine(String line) {
    for (String lastLine : new String[] {"e,note=n kwh=2 2", "e kwh=2 2"}) {
      Batch expected = decodeText("e kwh=1 1\n" + lastLine);
      assertThat(write.describeDroppedLines()).isNull();
      assertThat(BatchCodec.encode(decodeText("e kwh=1 1\n" + line + "\n" + lastLine)))
          .isEqualTo(BatchCodec.encode(expected));
      assertThat(write.describeDroppedLines())
          .startsWith("partial write: line 2")
          .endsWith("dropped=1");
    }
  }

  @Test
  void givesALineWithoutATimestampTheRequestsTimeInItsPrecision() {
    assertThat(decodeText("e kwh=1").getValue(0, 2)).isEqualTo(1772438400_000_000_000L);
  }

  @Test
  void refusesABodyWithoutAValidLineOrWithTooManyInvalidOnes() {
    assertThatThrownBy(() -> decodeText("e\ne")).hasMessageStartingWith("line 1");
    assertThatThrownBy(() -> decodeText("e kwh=1\n" + "e\n".repeat(100_001)))
        .hasMessageStartingWith("More than 100000 lines");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1800000000", "1800000000000", "1800000000000000"})
  void refusesATimestampWithoutAUnitThatIsRecentInAnotherThanNanoseconds(String timestamp) {
    DecodeOptions options = DecodeOptions.DEFAULT.withDefaultNanos();
    byte[] lines = ("e kwh=1 60000000000\ne kwh=1 " + timestamp).getBytes(StandardCharsets.UTF_8);

    Batch batch = write.createDecoder(SCHEMA, options).decode(lines);

    assertThat(batch.rowCount()).isOne();
    assertThat(batch.getValue(0, 2)).isEqualTo(60_000_000_000L);
    assertThat(write.describeDroppedLines())
        .contains("line 2", "1970-01", "precision", "epochUnit");
  }

  private Batch decodeText(String text) {
    return write
        .createDecoder(SCHEMA, DecodeOptions.parse(Map.of("precision", "s")))
        .decode(text.getBytes(StandardCharsets.UTF_8));
  }
}
