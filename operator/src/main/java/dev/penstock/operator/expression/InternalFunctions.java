package dev.penstock.operator.expression;

import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.types.CelType;
import dev.cel.common.types.SimpleType;
import dev.cel.common.types.TypeParamType;
import dev.cel.common.values.NullValue;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The functions that {@link ExpressionChecker} inserts. Users cannot write their names. */
final class InternalFunctions {
  /** Converts an int to a double, and a null to a null. */
  static final String WIDEN_INT = "@widenInt";

  /** Returns the left operand of {@code in}, and fails if it is null. */
  static final String REQUIRE_VALUE = "@requireValue";

  /** Rounds towards zero. The {@code math.trunc} of cel-java saturates at the range of an int. */
  static final String TRUNCATE_DOUBLE = "@truncateDouble";

  /** Returns a list, and fails if it has a null, which cel-java would write as text. */
  static final String REQUIRE_ELEMENTS = "@requireElements";

  /** The {@code indexOf} of cel-java fails on an empty text. */
  static final String FIND_FIRST_INDEX = "@indexOf";

  /** With an offset, {@code indexOf} and {@code lastIndexOf} of cel-java fail at a text's end. */
  static final String FIND_NEXT_INDEX = "@indexOfFrom";

  static final String FIND_PREVIOUS_INDEX = "@lastIndexOfFrom";

  /** Writes each long fraction of a duration in nanoseconds, because it overflows in cel-java. */
  static final String ROUND_DURATION_TEXT = "@duration";

  /** Rounds towards zero to seconds. cel-java rounds a negative duration down before it divides. */
  static final String TRUNCATE_DURATION = "@truncateDuration";

  /** In cel-java, {@code +} and {@code -} fail if the resulting duration is a negative fraction. */
  static final String ADD_DURATIONS = "@addDurations";

  static final String SUBTRACT_DURATIONS = "@subtractDurations";

  private static final Pattern LONG_FRACTION =
      Pattern.compile("(?<![0-9.])([0-9]{0,20}\\.[0-9]{7,40})[0-9]*+(ns|us|µs|ms|s|m|h)");

  private static final String NULL_MEMBER_ERROR = "an operand of 'in' is null";

  static final List<CelFunctionDecl> DECLARATIONS =
      List.of(
          declareFunction(WIDEN_INT, SimpleType.DOUBLE, SimpleType.INT),
          declareFunction(REQUIRE_VALUE, TypeParamType.create("T"), TypeParamType.create("T")),
          declareFunction(TRUNCATE_DOUBLE, SimpleType.DOUBLE, SimpleType.DOUBLE),
          declareFunction(REQUIRE_ELEMENTS, TypeParamType.create("T"), TypeParamType.create("T")),
          declareFunction(FIND_FIRST_INDEX, SimpleType.INT, SimpleType.STRING, SimpleType.STRING),
          declareFunction(
              FIND_NEXT_INDEX,
              SimpleType.INT,
              SimpleType.STRING,
              SimpleType.STRING,
              SimpleType.INT),
          declareFunction(
              FIND_PREVIOUS_INDEX,
              SimpleType.INT,
              SimpleType.STRING,
              SimpleType.STRING,
              SimpleType.INT),
          declareFunction(ROUND_DURATION_TEXT, SimpleType.STRING, SimpleType.STRING),
          declareFunction(TRUNCATE_DURATION, SimpleType.DURATION, SimpleType.DURATION),
          declareFunction(
              ADD_DURATIONS, SimpleType.DURATION, SimpleType.DURATION, SimpleType.DURATION),
          declareFunction(
              SUBTRACT_DURATIONS, SimpleType.DURATION, SimpleType.DURATION, SimpleType.DURATION));

  static final List<CelFunctionBinding> BINDINGS =
      List.of(
          CelFunctionBinding.from(
              WIDEN_INT,
              Object.class,
              value -> value instanceof Long number ? (Object) number.doubleValue() : value),
          CelFunctionBinding.from(REQUIRE_VALUE, Object.class, InternalFunctions::requireValue),
          CelFunctionBinding.from(
              TRUNCATE_DOUBLE,
              Double.class,
              value -> value < 0 ? Math.ceil(value) : Math.floor(value)),
          CelFunctionBinding.from(REQUIRE_ELEMENTS, List.class, InternalFunctions::requireElements),
          CelFunctionBinding.from(
              FIND_FIRST_INDEX,
              String.class,
              String.class,
              (text, part) -> findIndex(text, part, 0, false)),
          bindSearch(FIND_NEXT_INDEX, false),
          bindSearch(FIND_PREVIOUS_INDEX, true),
          CelFunctionBinding.from(
              ROUND_DURATION_TEXT,
              String.class,
              text -> LONG_FRACTION.matcher(text).replaceAll(InternalFunctions::formatNanos)),
          CelFunctionBinding.from(
              TRUNCATE_DURATION, Duration.class, value -> value.truncatedTo(ChronoUnit.SECONDS)),
          CelFunctionBinding.from(ADD_DURATIONS, Duration.class, Duration.class, Duration::plus),
          CelFunctionBinding.from(
              SUBTRACT_DURATIONS, Duration.class, Duration.class, Duration::minus));

  private InternalFunctions() {}

  /** The kernel of {@link #WIDEN_INT}. */
  static void widenLongs(Vector result, Vector[] operands, int from, int to) {
    for (int row = from; row < to; row++) {
      if (operands[0].hasValue(row)) {
        result.setDouble(row, (double) operands[0].getLong(row));
      } else {
        result.copyRow(row, operands[0], row);
      }
    }
  }

  /** The kernel of {@link #REQUIRE_VALUE}. */
  static void requireValues(Vector result, Vector[] operands, int from, int to) {
    for (int row = from; row < to; row++) {
      if (operands[0].isNull(row) && operands[0].getError(row) == null) {
        result.setError(row, NULL_MEMBER_ERROR);
      } else {
        result.copyRow(row, operands[0], row);
      }
    }
  }

  private static Object requireValue(Object value) throws CelEvaluationException {
    if (value instanceof NullValue) {
      throw new CelEvaluationException(NULL_MEMBER_ERROR);
    }
    return value;
  }

  private static List<?> requireElements(List<?> list) throws CelEvaluationException {
    if (list.stream().anyMatch(NullValue.class::isInstance)) {
      throw new CelEvaluationException("an element of the list for 'format' or 'join' is null");
    }
    return list;
  }

  private static CelFunctionBinding bindSearch(String name, boolean isLast) {
    return CelFunctionBinding.from(
        name,
        List.of(String.class, String.class, Long.class),
        arguments ->
            findIndex((String) arguments[0], (String) arguments[1], (Long) arguments[2], isLast));
  }

  private static long findIndex(String text, String part, long offset, boolean isLast)
      throws CelEvaluationException {
    if (offset < 0 || offset > text.codePointCount(0, text.length())) {
      throw new CelEvaluationException("the offset of a search is out of range: offset=" + offset);
    }
    int start = text.offsetByCodePoints(0, (int) offset);
    TextSearch search = new TextSearch(part);
    int index = isLast ? search.findLast(text, start) : search.findFirst(text, start);
    return index < 0 ? -1 : text.codePointCount(0, index);
  }

  private static String formatNanos(MatchResult component) {
    ChronoUnit unit =
        switch (component.group(2)) {
          case "h" -> ChronoUnit.HOURS;
          case "m" -> ChronoUnit.MINUTES;
          case "s" -> ChronoUnit.SECONDS;
          case "ms" -> ChronoUnit.MILLIS;
          case "ns" -> ChronoUnit.NANOS;
          default -> ChronoUnit.MICROS;
        };
    return new BigDecimal(component.group(1))
            .multiply(BigDecimal.valueOf(unit.getDuration().toNanos()))
            .setScale(0, RoundingMode.HALF_EVEN)
        + "ns";
  }

  private static CelFunctionDecl declareFunction(String name, CelType result, CelType... operands) {
    return CelFunctionDecl.newFunctionDeclaration(
        name, CelOverloadDecl.newGlobalOverload(name, result, operands));
  }
}
