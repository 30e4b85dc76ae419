package dev.penstock.operator.expression;

import com.google.common.primitives.UnsignedLong;
import dev.cel.common.CelOptions;
import dev.cel.common.internal.ComparisonFunctions;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelStandardFunctions;
import dev.cel.runtime.RuntimeEquality;
import dev.cel.runtime.RuntimeHelpers;
import dev.cel.runtime.standard.CelStandardOverload;
import dev.cel.runtime.standard.ContainsFunction.ContainsOverload;
import dev.cel.runtime.standard.DoubleFunction.DoubleOverload;
import dev.cel.runtime.standard.GreaterEqualsOperator.GreaterEqualsOverload;
import dev.cel.runtime.standard.GreaterOperator.GreaterOverload;
import dev.cel.runtime.standard.InOperator.InOverload;
import dev.cel.runtime.standard.IntFunction.IntOverload;
import dev.cel.runtime.standard.LessEqualsOperator.LessEqualsOverload;
import dev.cel.runtime.standard.LessOperator.LessOverload;
import dev.cel.runtime.standard.MatchesFunction.MatchesOverload;
import dev.cel.runtime.standard.ModuloOperator.ModuloOverload;
import dev.cel.runtime.standard.UintFunction.UintOverload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/** Replaces the functions in which cel-java has Java's semantics instead of CEL's. */
final class CelConformance {
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]++");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?([0-9]++\\.?+[0-9]*+|\\.[0-9]++)([eE][+-]?[0-9]++)?");
  private static final Map<String, Class<?>> NUMBER_CLASSES =
      Map.of("int", Long.class, "uint", UnsignedLong.class, "double", Double.class);
  private static final Set<CelStandardOverload> REPLACED_OVERLOADS =
      Set.of(
          LessOverload.LESS_STRING,
          LessEqualsOverload.LESS_EQUALS_STRING,
          GreaterOverload.GREATER_STRING,
          GreaterEqualsOverload.GREATER_EQUALS_STRING,
          InOverload.IN_LIST,
          ContainsOverload.CONTAINS_STRING,
          MatchesOverload.MATCHES,
          MatchesOverload.MATCHES_STRING,
          ModuloOverload.MODULO_INT64,
          DoubleOverload.STRING_TO_DOUBLE,
          IntOverload.STRING_TO_INT64,
          UintOverload.STRING_TO_UINT64);

  private CelConformance() {}

  /**
   * Returns the standard functions that neither this class nor {@link BoundedStringFunctions}
   * replaces.
   */
  static CelStandardFunctions selectStandardFunctions() {
    return CelStandardFunctions.newBuilder()
        .filterFunctions((_, overload) -> !REPLACED_OVERLOADS.contains(overload))
        .build();
  }

  /** Returns the replacements, including {@code math.least} and {@code math.greatest}. */
  static List<CelFunctionBinding> createBindings(CelOptions options) {
    RuntimeEquality equality = RuntimeEquality.create(RuntimeHelpers.create(), options);
    List<CelFunctionBinding> bindings =
        new ArrayList<>(
            List.of(
                bindStringOrder("less_string", order -> order < 0),
                bindStringOrder("less_equals_string", order -> order <= 0),
                bindStringOrder("greater_string", order -> order > 0),
                bindStringOrder("greater_equals_string", order -> order >= 0),
                CelFunctionBinding.from(
                    "in_list",
                    Object.class,
                    List.class,
                    (value, list) -> containsValue(list, value, equality)),
                CelFunctionBinding.from(
                    "modulo_int64", Long.class, Long.class, CelConformance::computeRemainder),
                CelFunctionBinding.from(
                    "string_to_double", String.class, CelConformance::parseDouble),
                CelFunctionBinding.from(
                    "string_to_int64", String.class, text -> Long.parseLong(checkInteger(text))),
                CelFunctionBinding.from(
                    "string_to_uint64",
                    String.class,
                    text -> UnsignedLong.valueOf(checkInteger(text)))));
    addExtremumBindings(bindings, "math_@min_", -1);
    addExtremumBindings(bindings, "math_@max_", 1);
    return bindings;
  }

  @SuppressWarnings("Immutable") // The predicates have no state.
  private static CelFunctionBinding bindStringOrder(String overloadId, IntPredicate test) {
    return CelFunctionBinding.from(
        overloadId,
        String.class,
        String.class,
        (left, right) -> test.test(compareCodePoints(left, right)));
  }

  private static int compareCodePoints(String left, String right) {
    int length = Math.min(left.length(), right.length());
    for (int index = 0; index < length; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  private static boolean containsValue(List<?> list, Object value, RuntimeEquality equality) {
    return list.stream().anyMatch(element -> equality.objectEquals(element, value));
  }

  private static long computeRemainder(long dividend, long divisor) throws CelEvaluationException {
    if (divisor == 0) {
      throw new CelEvaluationException(NumericKernels.DIVISION_BY_ZERO);
    }
    if (divisor == -1 && dividend == Long.MIN_VALUE) {
      throw new CelEvaluationException(NumericKernels.OVERFLOW);
    }
    return dividend % divisor;
  }

  private static double parseDouble(String text) throws CelEvaluationException {
    if (DECIMAL.matcher(text).matches()) {
      double value = Double.parseDouble(text);
      if (Double.isInfinite(value)) {
        throw new CelEvaluationException("text='" + text + "' is out of range for double");
      }
      return value;
    }
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> throw new CelEvaluationException("text='" + text + "' is not a decimal number");
    };
  }

  private static String checkInteger(String text) throws CelEvaluationException {
    if (!INTEGER.matcher(text).matches()) {
      throw new CelEvaluationException("text='" + text + "' is not a decimal integer");
    }
    return text;
  }

  private static void addExtremumBindings(
      List<CelFunctionBinding> bindings, String idPrefix, int sign) {
    bindings.add(
        CelFunctionBinding.from(
            idPrefix + "list_dyn", List.class, values -> findExtremum(values, sign)));
    NUMBER_CLASSES.forEach((leftName, leftClass) -> {
      bindings.add(CelFunctionBinding.from(idPrefix + leftName, leftClass, value -> value));
      NUMBER_CLASSES.forEach((rightName, rightClass) ->
          bindings.add(
              CelFunctionBinding.from(
                  idPrefix + leftName + "_" + rightName,
                  List.of(leftClass, rightClass),
                  values -> findExtremum(Arrays.asList(values), sign))));
    });
  }

  /** Returns the first greatest value if {@code sign} is 1, or the least if -1. NaN propagates. */
  private static Number findExtremum(List<?> values, int sign) throws CelEvaluationException {
    Number result = null;
    for (Object value : values) {
      if (!(value instanceof Number number)) {
        throw new CelEvaluationException("an operand of math.least or math.greatest is no number");
      }
      if (Double.isNaN(number.doubleValue())) {
        return number;
      }
      if (result == null || sign * ComparisonFunctions.numericCompare(number, result) > 0) {
        result = number;
      }
    }
    if (result == null) {
      throw new CelEvaluationException("the list of math.least or math.greatest is empty");
    }
    return result;
  }
}
