package dev.penstock.operator.expression;

import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.types.CelType;
import dev.cel.common.types.SimpleType;
import dev.cel.common.types.TypeParamType;
import dev.cel.common.values.NullValue;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import java.util.List;

/** The functions that {@link ExpressionChecker} inserts. Users cannot write their names. */
final class InternalFunctions {
  /** Converts an int to a double, and a null to a null. */
  static final String WIDEN_INT = "@widenInt";

  /** Returns the left operand of {@code in}, and fails if it is null. */
  static final String REQUIRE_VALUE = "@requireValue";

  /** Rounds towards zero. The {@code math.trunc} of cel-java saturates at the range of an int. */
  static final String TRUNCATE_DOUBLE = "@truncateDouble";

  private static final String NULL_MEMBER_ERROR = "an operand of 'in' is null";

  static final List<CelFunctionDecl> DECLARATIONS =
      List.of(
          declareFunction(WIDEN_INT, SimpleType.DOUBLE, SimpleType.INT),
          declareFunction(REQUIRE_VALUE, TypeParamType.create("T"), TypeParamType.create("T")),
          declareFunction(TRUNCATE_DOUBLE, SimpleType.DOUBLE, SimpleType.DOUBLE));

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
              value -> value < 0 ? Math.ceil(value) : Math.floor(value)));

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

  private static CelFunctionDecl declareFunction(String name, CelType result, CelType operand) {
    return CelFunctionDecl.newFunctionDeclaration(
        name, CelOverloadDecl.newGlobalOverload(name, result, operand));
  }
}
