package dev.penstock.graph;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds an expression's comment that covers the next line, because YAML has joined the two. */
final class FoldedComments {
  private static final Pattern STRING_OR_COMMENT =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"?|'(?:[^'\\\\]++|\\\\.)*+'?|//[^\n]*+");

  /** The characters that quoting and indentation add to a scalar's source. */
  private static final Pattern SYNTAX = Pattern.compile("[\\h\"'\\\\]");

  private FoldedComments() {}

  /** Returns whether a comment in {@code expression} is on no single line of its {@code source}. */
  static boolean hasFoldedComment(String expression, String source) {
    if (source.lines().count() == 1) {
      return false;
    }
    String lines = SYNTAX.matcher(source).replaceAll("");
    int index = 0;
    for (Matcher match = STRING_OR_COMMENT.matcher(expression); match.find(); ) {
      if (match.group().startsWith("//")) {
        for (String text : match.group().substring(2).split("//", -1)) {
          index = lines.indexOf("//" + SYNTAX.matcher(text).replaceAll(""), index);
          if (index < 0) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
