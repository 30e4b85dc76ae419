package dev.penstock.core.connector;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IdScopeTest {
  @ParameterizedTest
  @CsvSource({
    "http://sink/x, HTTP://Sink:80/x, true",
    "https://sink?a=1, https://sink:443/?a=1, true",
    "native://sink:7000, native://SINK:7000, true",
    "http://sink/x, http://sink/X, false",
    "http://sink/x, http://sink:8080/x, false",
    "http://sink/x, http://sink:443/x, false"
  })
  void ignoresOnlyTheSpellingOfAnAddress(String first, String second, boolean isEqual) {
    assertThat(Connectors.getIdScope(first).equals(Connectors.getIdScope(second)))
        .isEqualTo(isEqual);
  }
}
