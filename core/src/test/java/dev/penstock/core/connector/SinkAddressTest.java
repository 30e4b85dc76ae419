package dev.penstock.core.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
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
    "http://a:1/x, http://a:2/x, false, false",
    "http://a/x, http://a/y, false, false"
  })
  void comparesDestinations(String first, String second, boolean isSame, boolean isPossibleAlias) {
    SinkAddress address = SinkAddress.parseDestination(first);
    SinkAddress other = SinkAddress.parseDestination(second);

    assertThat(address.isSameSink(other)).isEqualTo(isSame);
    assertThat(address.isPossibleAlias(other)).isEqualTo(isPossibleAlias);
  }

  @ParameterizedTest
  @CsvSource({
    "http://a:1/x, http://alias:1/x, true",
    "http://a/x, http://alias:80/x, true",
    "http://unknown:1/x, https://unknown:2/x, true",
    "'kafka://a:1,b:1/t', 'kafka://c:1,alias:1/t', true",
    "http://a/x, https://a/x, true",
    "http://a:1/x, https://a:1/x, false",
    "http://a:1/x, http://alias:2/x, false",
    "http://a:1/x, http://alias:1/y, false",
    "http://a:1/x, http://b:1/x, false",
    "http://a:1/x, https://b:1/x, false",
    "http://unknown:1/x, http://other:1/x, false"
  })
  void comparesResolvedHosts(String first, String second, boolean expected) {
    Map<String, Set<Integer>> addresses =
        Map.of("a", Set.of(1), "alias", Set.of(1, 2), "b", Set.of(3));

    assertThat(
            SinkAddress.parseDestination(first)
                .isResolvedAlias(
                    SinkAddress.parseDestination(second),
                    host -> addresses.getOrDefault(host, Set.of())))
        .isEqualTo(expected);
  }
}
