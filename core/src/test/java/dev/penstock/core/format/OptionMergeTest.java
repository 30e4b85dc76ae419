package dev.penstock.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OptionMergeTest {
  @Test
  void letsAnExplicitDateOrderOverrideADeclaredTimeFormat() {
    DecodeOptions options =
        IngestorOptions.mergeOptions(
            Map.of("timeFormat", "dd/MM/yyyy HH:mm"), Map.of("dateOrder", "mdy"), "csv", Set.of());

    assertThat(options.timeFormat()).isNull();
    assertThat(options.dateOrder()).isEqualTo(DecodeOptions.DateOrder.MDY);
  }
}
