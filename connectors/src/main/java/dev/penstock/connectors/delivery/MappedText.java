package dev.penstock.connectors.delivery;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Normalized text that knows the range of each of its characters in the original text. */
final class MappedText {
  private static final int MAX_ESCAPE_DEPTH = 3;

  /** The escapes of JSON, string literals, URLs and HTML, in lower case. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\u[0-9a-f]{4}|(?:\\\\x|%)[0-9a-f]{2}|\\\\\\p{Punct}"
              + "|&(?:#x[0-9a-f]{1,4}|#[0-9]{1,5}|amp|lt|gt|quot|apos);");

  private static final Map<String, Character> ENTITIES =
      Map.of("&amp;", '&', "&lt;", '<', "&gt;", '>', "&quot;", '"', "&apos;", '\'');

  private final StringBuilder characters = new StringBuilder();
  private final int[] startIndexes;
  private final int[] endIndexes;

  private MappedText(int capacity) {
    startIndexes = new int[capacity];
    endIndexes = new int[capacity];
  }

  /**
   * Returns {@code original}, and the result of each round of unescaping. Each is in lower case and
   * has a space for a plus sign.
   */
  static List<MappedText> listUnescapedViews(String original) {
    MappedText view = new MappedText(original.length());
    for (int i = 0; i < original.length(); i++) {
      view.appendCharacter(original.charAt(i), i, i + 1);
    }
    List<MappedText> views = new ArrayList<>(List.of(view));
    while (views.size() <= MAX_ESCAPE_DEPTH && ESCAPE.matcher(views.getLast().characters).find()) {
      views.add(views.getLast().decodeEscapes());
    }
    return views;
  }

  String getText() {
    return characters.toString();
  }

  /** Sets the bits of the original characters from which a nonempty range was derived. */
  void markOriginalRange(int startIndex, int endIndex, BitSet marks) {
    marks.set(startIndexes[startIndex], endIndexes[endIndex - 1]);
  }

  MappedText selectAlphanumerics() {
    MappedText result = new MappedText(characters.length());
    for (int i = 0; i < characters.length(); i++) {
      if (Character.isLetterOrDigit(characters.charAt(i))) {
        result.appendCharacter(characters.charAt(i), startIndexes[i], endIndexes[i]);
      }
    }
    return result;
  }

  private MappedText decodeEscapes() {
    MappedText result = new MappedText(characters.length());
    Matcher escape = ESCAPE.matcher(characters);
    for (int start = 0, end; start < characters.length(); start = end) {
      boolean isEscape = escape.region(start, characters.length()).lookingAt();
      end = isEscape ? escape.end() : start + 1;
      result.appendCharacter(
          isEscape ? decodeEscape(escape.group()) : characters.charAt(start),
          startIndexes[start],
          endIndexes[end - 1]);
    }
    return result;
  }

  private static char decodeEscape(String escape) {
    if (escape.length() == 2) {
      return escape.charAt(1);
    }
    Character entity = ENTITIES.get(escape);
    if (entity != null) {
      return entity;
    }
    int radix = escape.startsWith("&#") && !escape.startsWith("&#x") ? 10 : 16;
    return (char) Integer.parseInt(escape.replaceAll("[^0-9a-f]", ""), radix);
  }

  private void appendCharacter(char character, int startIndex, int endIndex) {
    startIndexes[characters.length()] = startIndex;
    endIndexes[characters.length()] = endIndex;
    characters.append(character == '+' ? ' ' : Character.toLowerCase(character));
  }
}
