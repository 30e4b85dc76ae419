package dev.penstock.operator.expression;

import dev.cel.extensions.CelStringRuntimeLibrary;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelFunctionOverload;
import dev.penstock.operator.WorkMeter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the string functions of cel-java whose time or memory can be quadratic in their
 * arguments. Their results are the library's.
 */
final class BoundedStringFunctions {
  /** The size of a pattern that is compiled for each evaluation. */
  private static final int MAX_PATTERN_INSTRUCTION_COUNT = 10_000;

  private static final long MAX_FORMATTED_BYTES = 16 << 20;

  /** Computes a function, and may call the library's implementation for that. */
  private interface Replacement {
    Object apply(Object[] arguments, CelFunctionOverload library) throws CelEvaluationException;
  }

  private BoundedStringFunctions() {}

  /** Returns the whole string extension, {@code contains} and {@code matches}. */
  @SuppressWarnings("Immutable") // The replacements have no state.
  static List<CelFunctionBinding> createBindings() {
    List<CelFunctionBinding> bindings = new ArrayList<>();
    for (CelFunctionBinding binding : CelStringRuntimeLibrary.strings().newFunctionBindings()) {
      Replacement replacement = findReplacement(binding.getOverloadId());
      bindings.add(
          replacement == null
              ? binding
              : CelFunctionBinding.from(
                  binding.getOverloadId(),
                  binding.getArgTypes(),
                  arguments -> replacement.apply(arguments, binding.getDefinition())));
    }
    bindings.add(
        CelFunctionBinding.from(
            "contains_string",
            String.class,
            String.class,
            (text, part) -> new TextSearch(part).findFirst(text, 0) >= 0));
    for (String overloadId : List.of("matches", "matches_string")) {
      bindings.add(
          CelFunctionBinding.from(
              overloadId, String.class, String.class, BoundedStringFunctions::containsMatch));
    }
    return bindings;
  }

  private static @Nullable Replacement findReplacement(String overloadId) {
    return switch (overloadId) {
      case "string_index_of_string", "string_index_of_string_int" ->
          (arguments, library) -> findIndex(arguments, library, false);
      case "string_last_index_of_string", "string_last_index_of_string_int" ->
          (arguments, library) -> findIndex(arguments, library, true);
      case "string_split_string", "string_split_string_int" -> BoundedStringFunctions::splitText;
      case "string_replace_string_string", "string_replace_string_string_int" ->
          (arguments, _) -> replaceText(arguments);
      case "list_join", "list_join_string" -> BoundedStringFunctions::joinTexts;
      case "string_format" -> BoundedStringFunctions::formatValues;
      default -> null;
    };
  }

  private static boolean containsMatch(String text, String patternText)
      throws CelEvaluationException {
    MeteredPattern pattern;
    try {
      pattern = new MeteredPattern(patternText);
    } catch (InvalidExpressionException e) {
      throw new CelEvaluationException(e.getMessage());
    }
    if (pattern.getInstructionCount() > MAX_PATTERN_INSTRUCTION_COUNT) {
      throw new CelEvaluationException(
          "the regular expression has instructionCount=%d, above the limit of %d"
              .formatted(pattern.getInstructionCount(), MAX_PATTERN_INSTRUCTION_COUNT));
    }
    return pattern.containsMatch(text, WorkMeter.getCurrent());
  }

  private static Object findIndex(Object[] arguments, CelFunctionOverload library, boolean isLast)
      throws CelEvaluationException {
    if (hasShortOperand(arguments)) {
      return library.apply(arguments);
    }
    checkOtherArguments(arguments, library);
    String text = (String) arguments[0];
    int fromIndex =
        arguments.length > 2
            ? text.offsetByCodePoints(0, ((Long) arguments[2]).intValue())
            : isLast ? text.length() : 0;
    TextSearch search = new TextSearch((String) arguments[1]);
    int index = isLast ? search.findLast(text, fromIndex) : search.findFirst(text, fromIndex);
    return index < 0 ? -1L : (long) text.codePointCount(0, index);
  }

  private static Object splitText(Object[] arguments, CelFunctionOverload library)
      throws CelEvaluationException {
    long maxCount = arguments.length > 2 ? (Long) arguments[2] : -1;
    String text = (String) arguments[0];
    String separator = (String) arguments[1];
    if (hasShortOperand(arguments) || maxCount == 0 || maxCount != (int) maxCount) {
      return library.apply(arguments);
    }
    TextSearch search = new TextSearch(separator);
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int end; parts.size() + 1 != maxCount && (end = search.findFirst(text, start)) >= 0; ) {
      parts.add(text.substring(start, end));
      start = end + separator.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  private static boolean hasShortOperand(Object[] arguments) {
    return Math.min(((String) arguments[0]).length(), ((String) arguments[1]).length())
        <= TextSearch.MAX_SIMPLE_LENGTH;
  }

  /** Lets the library refuse an offset that is out of range. */
  private static void checkOtherArguments(Object[] arguments, CelFunctionOverload library)
      throws CelEvaluationException {
    Object[] shortened = arguments.clone();
    shortened[1] = " ";
    library.apply(shortened);
  }

  private static String replaceText(Object[] arguments) {
    String text = (String) arguments[0];
    String target = (String) arguments[1];
    long remaining = arguments.length > 3 ? (Long) arguments[3] : -1;
    TextSearch search = new TextSearch(target);
    StringBuilder result = new StringBuilder();
    int copied = 0;
    for (int match = search.findFirst(text, 0); match >= 0 && remaining != 0; remaining--) {
      result.append(text, copied, match).append((String) arguments[2]);
      if (result.length() > CelEnvironment.MAX_VALUE_BYTES) {
        throw new IllegalArgumentException(CelEnvironment.VALUE_TOO_LARGE);
      }
      copied = match + target.length();
      if (target.isEmpty()) {
        match = match == text.length() ? -1 : text.offsetByCodePoints(match, 1);
      } else {
        match = search.findFirst(text, copied);
      }
    }
    return result.append(text, copied, text.length()).toString();
  }

  private static Object joinTexts(Object[] arguments, CelFunctionOverload library)
      throws CelEvaluationException {
    List<?> texts = (List<?>) arguments[0];
    long separatorLength = arguments.length > 1 ? CelValues.getLength(arguments[1]) : 0;
    if (texts.stream().mapToLong(CelValues::getLength).sum() + separatorLength * (texts.size() - 1)
        > CelEnvironment.MAX_VALUE_BYTES) {
      throw new CelEvaluationException(CelEnvironment.VALUE_TOO_LARGE);
    }
    return library.apply(arguments);
  }

  private static Object formatValues(Object[] arguments, CelFunctionOverload library)
      throws CelEvaluationException {
    if (CelValues.measureDeepSize(arguments[1], MAX_FORMATTED_BYTES) > MAX_FORMATTED_BYTES) {
      throw new CelEvaluationException(CelEnvironment.VALUE_TOO_LARGE);
    }
    return library.apply(arguments);
  }
}
