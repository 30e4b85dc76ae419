package dev.penstock.connectors.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryAfterTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "30|30000",
        "0|0",
        "99999999999999999999999|600000",
        "-5|0",
        "soon|0",
        "Mon, 02 Mar 2026 08:01:00 GMT|60000",
        "Monday, 02-Mar-26 08:01:00 GMT|60000",
        "Mon, 02 Mar 2026 07:00:00 GMT|0"
      })
  void readsSecondsAndDates(String header, long expectedMillis) {
    assertThat(RetryAfter.parseDelayMillis(header, Instant.parse("2026-03-02T08:00:00Z")))
        .isEqualTo(expectedMillis);
  }
}
