package dev.penstock.server.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayCursorTest {
  @Test
  void parsesTheRecordNumbersThatFollowAFailover() {
    ReplayCursor cursor =
        new ReplayCursor(
            List.of(
                new ReplayCursor.Range(Long.MAX_VALUE, 7, 9, 17_850, Long.MAX_VALUE),
                new ReplayCursor.Range(1024, 0, 1, 1, 0)),
            150);

    assertThat(ReplayCursor.parse(cursor.format())).isEqualTo(cursor);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "v1_",
        "v2_1.2.3.4.5.6",
        "v1_1.2.3",
        "v1_1.-2.3.4.5.6",
        "v1_1.2.3.4.9223372036854775808.6"
      })
  void refusesAnInvalidText(String text) {
    assertThatThrownBy(() -> ReplayCursor.parse(text)).hasMessageContaining("'next'");
  }
}
