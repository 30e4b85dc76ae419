package dev.penstock.core.format;

import java.util.HashMap;
import java.util.Map;

/** The punctuation that distinguishes names, such as the meter registers A+ and A-. */
final class NameSigns {
  private static final String SIGNS = "+-<>";

  private NameSigns() {}

  /** Returns whether two names with the same letters have different signs at one index. */
  static boolean haveConflict(String first, String second) {
    Map<Integer, Character> signs = findSigns(first);
    return findSigns(second).entrySet().stream()
        .anyMatch(
            sign -> !signs.getOrDefault(sign.getKey(), sign.getValue()).equals(sign.getValue()));
  }

  /** Returns the signs by the number of letters and digits before them. */
  private static Map<Integer, Character> findSigns(String name) {
    Map<Integer, Character> signs = new HashMap<>();
    String text = name.replace('\u2212', '-').replace('\u2013', '-');
    int letterCount = 0;
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (Character.isLetterOrDigit(next)) {
        letterCount++;
      } else if (SIGNS.indexOf(next) >= 0) {
        // Next to another sign, a hyphen is a separator.
        signs.merge(letterCount, next, (earlier, later) -> earlier == '-' ? later : earlier);
      }
    }
    Character trailing = signs.get(CsvColumns.normalizeName(CsvColumns.removeUnit(name)).length());
    if (trailing != null) {
      signs.putIfAbsent(0, trailing); // A+ is also written +A.
    }
    return signs;
  }
}
