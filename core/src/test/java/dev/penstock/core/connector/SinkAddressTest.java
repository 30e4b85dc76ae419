package dev.penstock.core.connector;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkAddressTest {
  @ParameterizedTest
  @CsvSource({
    "http://Host:80, http://host/, true, false",
    "'kafka://a:1,b:1/t', 'kafka://b:1,c:1/t', true, false",
    "kafka://a:1/t, kafka+tls://a:2/t, false, true",
    "http://a/x, https://a/x, false, true",
    "http://a/x, http://b/x, false, true",
    "http://localhost/x, http://127.0.0.1/x, true, true",
    "http://a:1/x, http://a:2/x, false, false",
    "http://a/x, http://a/y, false, false"
  })
  void comparesDestinations(String first, String second, boolean isSame, boolean isPossibleAlias) {
    SinkAddress address = SinkAddress.parseDestination(first);
    SinkAddress other = SinkAddress.parseDestination(second);

    assertThat(address.isSameSink(other)).isEqualTo(isSame);
    assertThat(SinkAddress.isPossibleAlias(first, second)).isEqualTo(isPossibleAlias);
  }
}
