package dev.penstock.graph;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ExpressionTextTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "meter == 'a'; meter != 'a'; true",
        "meter == 'a'; meter=='b|c'; true",
        "size(meter) < 3; (size(meter) >= 3); true",
        "meter.startsWith('a'); !meter.startsWith('a'); true",
        "meter in ['a', 'b']; !(meter in ['a', 'b']); true",
        "a || b > 1; !(a || b > 1); true",
        "a || b; !a || b; false",
        "(a) || (b); !(a) || (b); false",
        "a || b == 1; a || b != 1; false",
        "a ? b : c == 1; a ? b : c != 1; false",
        "a <= 1; a >= 1; false",
        "a != 1; a != 2; false",
        "a == b; a == c; false",
        "a == 1; b == 2; false",
        "a == 1; a == 1.0; false",
        "a // == 1; a // != 1; false"
      })
  void provesConditionsExclusive(String first, String second, boolean expected) {
    assertThat(ExpressionText.areExclusive(first, second)).isEqualTo(expected);
  }
}
