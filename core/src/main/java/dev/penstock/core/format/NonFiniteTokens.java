package dev.penstock.core.format;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Respells the non-finite numbers that printf writes, such as {@code -nan} and {@code inf}. */
final class NonFiniteTokens {
  private static final Pattern STRING_OR_TOKEN =
      Pattern.compile(
          "(?is)\"(?:[^\"\\\\]++|\\\\.)*+\"?|(?<![\\w.])(?:\\+|(-))?(?:(nan\\b(?:\\(\\w*\\))?)|(inf(?:inity)?\\b))");

  private NonFiniteTokens() {}

  /** Returns the JSON text {@code data[start..end)} with the spellings that Jackson reads. */
  static byte[] normalizeTokens(byte[] data, int start, int end) {
    return STRING_OR_TOKEN
        .matcher(new String(data, start, end - start, StandardCharsets.ISO_8859_1))
        .replaceAll(
            match -> match.group(2) != null ? "NaN" : match.group(3) != null ? "$1Infinity" : "$0")
        .getBytes(StandardCharsets.ISO_8859_1);
  }
}
