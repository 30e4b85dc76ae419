package dev.penstock.connectors.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicPatternTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false), new Field("site", FieldType.INT, false));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "plugs/{meter}|plugs/m1|plugs/+|{meter=m1}",
        "plugs/{meter}|plugs/m1/x|plugs/+|null",
        "plugs/{meter}|lamps/m1|plugs/+|null",
        "{site}/+/{meter}/#|7/a/m1|+/+/+/#|{meter=m1, site=7}",
        "a/{meter}/#|a|a/+/#|null",
        "$share/g/a/{meter}|a/m1|$share/g/a/+|{meter=m1}"
      })
  void subscribesWithWildcardsAndExtractsTheLevels(
      String text, String topic, String expectedFilter, String expectedValues) {
    TopicPattern pattern = new TopicPattern(text, SCHEMA);
    assertThat(pattern.getFilter()).isEqualTo(expectedFilter);
    assertThat(pattern.findInvalidPlaceholder()).isNull();
    Map<String, String> values = pattern.matchTopic(topic);
    assertThat(String.valueOf(values == null ? null : new TreeMap<>(values)))
        .isEqualTo(expectedValues);
  }

  @ParameterizedTest
  @CsvSource({"plugs/{metre},{metre}", "plugs/x{meter},{meter}"})
  void findsAnInvalidPlaceholder(String text, String expected) {
    assertThat(new TopicPattern(text, SCHEMA).findInvalidPlaceholder()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "a/#, a, true",
    "a/+, +/b, true",
    "a/+, a, false",
    "a/+, a/b/c, false",
    "a/b, a/c, false",
    "'#', $SYS/a, false",
    "$SYS/#, $SYS/a, true",
    "$share/group/a/+, a/b, true",
    "a/, a/+, true"
  })
  void findsOverlappingFilters(String first, String second, boolean expected) {
    TopicPattern left = new TopicPattern(first, Schema.of());
    TopicPattern right = new TopicPattern(second, Schema.of());
    assertThat(left.overlapsWith(right)).isEqualTo(right.overlapsWith(left)).isEqualTo(expected);
  }
}
