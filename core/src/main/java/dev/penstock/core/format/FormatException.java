package dev.penstock.core.format;

/** Invalid input or options. The message is meant for the user, and quotes values safely. */
public sealed class FormatException extends IllegalArgumentException
    permits AmbiguousTitleException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 80;

  public FormatException(String message) {
    super(message);
  }

  /** Returns the error for {@code value} in a field of the 1-based {@code line}. */
  static FormatException forValue(long line, String field, String value, String cause) {
    return new FormatException(
        "line %d, field %s, value %s: %s".formatted(line, quote(field), quote(value), cause));
  }

  static FormatException forField(long line, String field, String cause) {
    return new FormatException("line %d, field %s: %s".formatted(line, quote(field), cause));
  }

  static FormatException forLine(long line, String cause) {
    return new FormatException("line %d: %s".formatted(line, cause));
  }

  /** Returns {@code text} in quotes, truncated, and with control characters escaped. */
  static String quote(String text) {
    String prefix = text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH));
    return "'" + escapeControls(prefix) + (prefix.length() < text.length() ? "...'" : "'");
  }

  static String escapeControls(String text) {
    StringBuilder escaped = new StringBuilder();
    for (int codePoint : text.codePoints().toArray()) {
      switch (Character.getType(codePoint)) {
        case Character.CONTROL,
            Character.FORMAT,
            Character.SURROGATE,
            Character.LINE_SEPARATOR,
            Character.PARAGRAPH_SEPARATOR ->
            escaped.append("\\u%04x".formatted(codePoint));
        default -> escaped.appendCodePoint(codePoint);
      }
    }
    return escaped.toString();
  }
}
