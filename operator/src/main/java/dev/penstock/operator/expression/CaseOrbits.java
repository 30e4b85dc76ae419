package dev.penstock.operator.expression;

import java.lang.reflect.Field;
import java.lang.reflect.Method;

/**
 * Repairs RE2/J's table of case orbits, the cycles of characters that differ only in case. For a
 * character without an entry it asks the JDK, whose Unicode version is newer. Some characters, such
 * as U+1C80, then lead into a cycle that does not contain them, and compiling a case-insensitive
 * pattern with one never ends.
 */
final class CaseOrbits {
  private static final int MAX_ORBIT_LENGTH = 8;

  private CaseOrbits() {}

  /** Makes each such character its own orbit. */
  static void closeOrbits() {
    try {
      Field table = Class.forName("com.google.re2j.UnicodeTables").getDeclaredField("CASE_ORBIT");
      table.setAccessible(true);
      char[] nextCharacters = (char[]) table.get(null);
      Method fold = findFoldMethod();
      for (int character = 0; character < nextCharacters.length; character++) {
        if (!hasClosedOrbit(fold, character)) {
          nextCharacters[character] = (char) character;
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("RE2/J no longer has the expected case orbits", e);
    }
  }

  static Method findFoldMethod() throws ReflectiveOperationException {
    Method fold =
        Class.forName("com.google.re2j.Unicode").getDeclaredMethod("simpleFold", int.class);
    fold.setAccessible(true);
    return fold;
  }

  static boolean hasClosedOrbit(Method fold, int codePoint) throws ReflectiveOperationException {
    int next = codePoint;
    for (int i = 0; i < MAX_ORBIT_LENGTH; i++) {
      next = (Integer) fold.invoke(null, next);
      if (next == codePoint) {
        return true;
      }
    }
    return false;
  }
}
