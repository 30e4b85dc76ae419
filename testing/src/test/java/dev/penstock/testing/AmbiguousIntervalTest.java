package dev.penstock.testing;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.Formats;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class AmbiguousIntervalTest {
  @Test
  void refusesALongIntervalThatEndsAtAnOffset() {
    Decoder decoder =
        Formats.CSV.createDecoder(
            Schema.of(new Field("time", FieldType.TIMESTAMP, false)), DecodeOptions.DEFAULT);
    byte[] data = "time\n2026-03-02 18:00-08:00\n".getBytes(StandardCharsets.UTF_8);
    expectFailure(
        "clients-6",
        () -> assertThatThrownBy(() -> decoder.decode(data)).hasMessageContaining("interval"));
  }
}
