package dev.penstock.connectors.mqtt;

import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A topic filter in which a level {@code {field}} matches like {@code +}, and gives that field its
 * value.
 */
final class TopicPattern {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]+)}");
  private static final String SHARED_PREFIX = "$share";

  private final List<String> filterLevels = new ArrayList<>();

  /** The index of the first level that is matched against a topic. */
  private final int firstIndex;

  private final Map<String, Integer> levelIndexesByField = new HashMap<>();

  /** A placeholder that names no field of {@code schema} is literal text. */
  TopicPattern(String pattern, Schema schema) {
    String[] levels = pattern.split("/", -1);
    firstIndex = levels.length > 2 && levels[0].equals(SHARED_PREFIX) ? 2 : 0;
    for (String level : levels) {
      Matcher placeholder = PLACEHOLDER.matcher(level);
      boolean isField =
          placeholder.matches()
              && schema.indexOf(placeholder.group(1)) >= 0
              && filterLevels.size() >= firstIndex;
      if (isField) {
        levelIndexesByField.put(placeholder.group(1), filterLevels.size() - firstIndex);
      }
      filterLevels.add(isField ? "+" : level);
    }
  }

  /** Returns the fields' values under the first of {@code patterns} that matches {@code topic}. */
  static Map<String, String> findFields(List<TopicPattern> patterns, String topic) {
    for (TopicPattern pattern : patterns) {
      Map<String, String> values = pattern.matchTopic(topic);
      if (values != null) {
        return values;
      }
    }
    return Map.of();
  }

  String getFilter() {
    return String.join("/", filterLevels);
  }

  /** Returns whether the filter starts with a $ level that the protocol does not define. */
  boolean isBrokerSpecific() {
    return firstIndex == 0 && filterLevels.getFirst().startsWith("$");
  }

  /** Returns whether a topic can match both this pattern and {@code other}. */
  boolean overlapsWith(TopicPattern other) {
    List<String> first = getMatchedLevels();
    List<String> second = other.getMatchedLevels();
    // A leading wildcard matches no topic that starts with $.
    if (first.getFirst().startsWith("$") != second.getFirst().startsWith("$")) {
      return false;
    }
    for (int i = 0; i < Math.max(first.size(), second.size()); i++) {
      String left = i < first.size() ? first.get(i) : null;
      String right = i < second.size() ? second.get(i) : null;
      if ("#".equals(left) || "#".equals(right)) {
        return true;
      }
      if (left == null
          || right == null
          || !(left.equals(right) || left.equals("+") || right.equals("+"))) {
        return false;
      }
    }
    return true;
  }

  private List<String> getMatchedLevels() {
    return filterLevels.subList(firstIndex, filterLevels.size());
  }

  boolean hasFields() {
    return !levelIndexesByField.isEmpty();
  }

  /** Returns the text in braces that is not a whole level with the name of a field, or null. */
  @Nullable String findInvalidPlaceholder() {
    Matcher placeholder = PLACEHOLDER.matcher(getFilter());
    return placeholder.find() ? placeholder.group() : null;
  }

  /** Returns the fields' values in {@code topic}, or null if it does not match. */
  @Nullable Map<String, String> matchTopic(String topic) {
    String[] levels = topic.split("/", -1);
    List<String> expected = getMatchedLevels();
    boolean isOpenEnded = expected.getLast().equals("#");
    int fixedCount = expected.size() - (isOpenEnded ? 1 : 0);
    if (levels.length < fixedCount || (levels.length > fixedCount && !isOpenEnded)) {
      return null;
    }
    for (int i = 0; i < fixedCount; i++) {
      if (!expected.get(i).equals("+") && !expected.get(i).equals(levels[i])) {
        return null;
      }
    }
    Map<String, String> values = new HashMap<>();
    levelIndexesByField.forEach((field, index) -> values.put(field, levels[index]));
    return values;
  }
}
