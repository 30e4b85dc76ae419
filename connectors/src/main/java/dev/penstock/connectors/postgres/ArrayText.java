package dev.penstock.connectors.postgres;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the text form of a PostgreSQL array. The server checks its syntax. */
final class ArrayText {
  private static final Pattern ELEMENT =
      Pattern.compile("(?s)\"((?:[^\"\\\\]++|\\\\.)*+)\"|(?:[^{},\"\\\\]++|\\\\.)++");
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(.)");

  private ArrayText() {}

  /** Returns the elements of all dimensions, except empty ones and nulls. */
  static Stream<String> splitElements(String text) {
    return ELEMENT
        .matcher(text.substring(text.indexOf('{') + 1))
        .results()
        .filter(match -> !match.group().strip().equalsIgnoreCase("null"))
        .map(match -> match.group(1) == null ? match.group().strip() : match.group(1))
        .filter(element -> !element.isEmpty())
        .map(element -> ESCAPE.matcher(element).replaceAll("$1"));
  }
}
