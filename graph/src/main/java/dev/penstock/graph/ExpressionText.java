package dev.penstock.graph;

import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Conservative analyses of the text of valid expressions. */
final class ExpressionText {
  /** Matches the start of a raw or triple-quoted string. */
  private static final Pattern SPECIAL_STRING =
      Pattern.compile("(?i)(?<![\\w'\"])b?rb?['\"]|'{3}|\"{3}");

  private static final Pattern COMPARISON = Pattern.compile("[=!<>]=|[<>]");
  private static final Pattern LOGICAL_OPERATOR = Pattern.compile("[&|?]|\\bin\\b");
  private static final Pattern NEGATION = Pattern.compile("! *[\\w.#]++");
  private static final Pattern PARENTHESES = Pattern.compile("#++");

  /** Different matches have different values. */
  private static final Pattern LITERAL = Pattern.compile("'[^'\\\\]*+'|0|-?[1-9]\\d{0,14}");

  /** True if comparing {@code left} with {@code right} has one of {@code results}. */
  private record Comparison(String left, String right, Set<Character> results) {}

  private ExpressionText() {}

  /**
   * Replaces each character of a string literal with {@code #}. Returns {@code expression} if it
   * may have a comment, or a raw or triple-quoted string.
   */
  static String maskStrings(String expression) {
    char[] characters = expression.toCharArray();
    char quote = 0;
    boolean isEscaped = false;
    for (int index = 0; index < characters.length; index++) {
      char character = characters[index];
      if (quote != 0) {
        quote = character == quote && !isEscaped ? 0 : quote;
        isEscaped = character == '\\' && !isEscaped;
        characters[index] = '#';
      } else if (character == '\'' || character == '"') {
        quote = character;
        characters[index] = '#';
      }
    }
    String masked = new String(characters);
    return masked.contains("//") || SPECIAL_STRING.matcher(expression).find() ? expression : masked;
  }

  /**
   * Returns true if one condition negates the other, if they are contradictory comparisons of the
   * same operands, or if they equate one operand with different literals.
   */
  static boolean areExclusive(String firstCondition, String secondCondition) {
    Comparison first = parseComparison(firstCondition);
    Comparison second = parseComparison(secondCondition);
    if (isNegation(first, second) || isNegation(second, first)) {
      return true;
    }
    if (!first.left.equals(second.left)) {
      return false;
    }
    return first.right.equals(second.right)
        ? first.results.stream().noneMatch(second.results::contains)
        : equatesLiteral(first) && equatesLiteral(second);
  }

  private static boolean isNegation(Comparison negation, Comparison operand) {
    return negation.right.equals("false")
        && negation.results.equals(Set.of('='))
        && parseComparison(negation.left).equals(operand);
  }

  private static boolean equatesLiteral(Comparison comparison) {
    return comparison.results.equals(Set.of('=')) && LITERAL.matcher(comparison.right).matches();
  }

  private static Comparison parseComparison(String condition) {
    String text = condition.strip();
    String masked = maskStrings(text);
    if (masked.contains("'") || masked.contains("\"") || masked.contains("//")) {
      return new Comparison(text, "true", Set.of('='));
    }
    String topLevel = maskBrackets(masked);
    if (text.startsWith("(") && text.endsWith(")") && PARENTHESES.matcher(topLevel).matches()) {
      return parseComparison(text.substring(1, text.length() - 1));
    }
    if (NEGATION.matcher(topLevel).matches()) {
      return new Comparison(text.substring(1).strip(), "false", Set.of('='));
    }
    List<MatchResult> operators = COMPARISON.matcher(topLevel).results().toList();
    if (operators.size() != 1 || LOGICAL_OPERATOR.matcher(topLevel).find()) {
      return new Comparison(text, "true", Set.of('='));
    }
    MatchResult operator = operators.getFirst();
    return new Comparison(
        text.substring(0, operator.start()).strip(),
        text.substring(operator.end()).strip(),
        switch (operator.group()) {
          case "!=" -> Set.of('<', '>');
          case "<=" -> Set.of('<', '=');
          case ">=" -> Set.of('>', '=');
          default -> Set.of(operator.group().charAt(0));
        });
  }

  /** Replaces brackets of any kind and their contents with {@code #}. */
  private static String maskBrackets(String text) {
    StringBuilder masked = new StringBuilder();
    int depth = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      depth += "([{".indexOf(character) >= 0 ? 1 : 0;
      masked.append(depth > 0 ? '#' : character);
      depth -= ")]}".indexOf(character) >= 0 ? 1 : 0;
    }
    return masked.toString();
  }
}
