package dev.penstock.operator.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.values.NullValue;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelEvaluationListener;
import dev.cel.runtime.CelRuntime;
import dev.penstock.core.data.Field;
import dev.penstock.operator.WorkMeter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A subexpression that cel-java's runtime evaluates row by row. Immutable. */
final class InterpretedExpression {
  private static final int MAX_TOTAL_BYTES = 64 << 20;
  private static final int MAX_ERROR_LENGTH = 300;
  private static final int MAX_OPERATION_COUNT = 1_000_000;
  private static final int COST_PER_ROW = 200;
  private static final int COST_PER_NODE = 100;
  private static final int COST_PER_CHARACTER = 4;
  private static final int COST_PER_ELEMENT = 4;

  private final CelRuntime.Program program;

  private final List<String> identifiers = new ArrayList<>();
  private final List<Field> fields = new ArrayList<>();
  private final List<Integer> fieldIndexes = new ArrayList<>();
  private final Map<String, Object> nullConstants = new HashMap<>();

  /** The result of a row on which evaluation failed. */
  record Failure(String message) {}

  InterpretedExpression(CheckedExpression checked, CelExpr node) {
    CelAbstractSyntaxTree tree = checked.tree();
    program =
        CelEnvironment.createProgram(
            CelAbstractSyntaxTree.newCheckedAst(
                node, tree.getSource(), tree.getReferenceMap(), tree.getTypeMap()));

    for (String name : listIdentifiers(node)) {
      Integer index = checked.variables().get(name);
      if (index != null) {
        identifiers.add(name);
        fieldIndexes.add(index);
        fields.add(checked.scope().getField(index));
      } else if (name.startsWith(CheckedExpression.NULL_PREFIX)) {
        nullConstants.put(name, NullValue.NULL_VALUE);
      }
    }
  }

  static List<String> listIdentifiers(CelExpr node) {
    return CelNavigableExpr.fromExpr(node)
        .allNodes()
        .filter(descendant -> descendant.getKind() == CelExpr.ExprKind.Kind.IDENT)
        .map(descendant -> descendant.expr().ident().name())
        .distinct()
        .toList();
  }

  /** Returns the indexes in scope of the operands of {@link #evaluateRow}. */
  List<Integer> getFieldIndexes() {
    return fieldIndexes;
  }

  boolean readsNullableValue() {
    return !nullConstants.isEmpty() || fields.stream().anyMatch(Field::optional);
  }

  /** Returns a value of cel-java, or a {@link Failure}. */
  Object evaluateRow(Vector[] operands, int row) {
    Map<String, Object> values = new HashMap<>(nullConstants);
    for (int i = 0; i < fields.size(); i++) {
      String error = operands[i].getError(row);
      if (error != null) {
        return new Failure(error);
      }
      values.put(identifiers.get(i), CelValues.readValue(operands[i], row, fields.get(i).type()));
    }
    CostLimiter limiter = new CostLimiter();

    limiter.meter.addCost(COST_PER_ROW);
    try {
      return program.trace(values, limiter);
    } catch (CelEvaluationException | RuntimeException e) {
      String message =
          String.valueOf(e.getMessage()).replaceFirst("^evaluation error( at [^ ]+)?: ", "");
      return new Failure(message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH)));
    } finally {
      // CEL turns a stop into an error, which a logical operator can even absorb.
      limiter.meter.addCost(0);
    }
  }

  /** Stops an evaluation that takes too long, or whose intermediate values are too large. */
  @SuppressWarnings("Immutable") // Each evaluation has its own instance.
  private static final class CostLimiter implements CelEvaluationListener {
    private static final int BYTES_PER_OPERATION = 128;
    private static final int COMPARISONS_PER_OPERATION = 16;

    private final WorkMeter meter = WorkMeter.getCurrent();
    private long totalBytes;
    private long operationCount;
    private int lastListSize;

    @Override
    public void callback(CelExpr node, Object value) {
      int length = CelValues.getLength(value);
      totalBytes += length;
      // The operand of "in" that is evaluated last is the list that it searches.
      boolean searchesList =
          node.getKind() == CelExpr.ExprKind.Kind.CALL && node.call().function().equals("@in");
      operationCount +=
          1
              + length / BYTES_PER_OPERATION
              + (searchesList ? lastListSize / COMPARISONS_PER_OPERATION : 0);
      lastListSize = value instanceof Collection<?> elements ? elements.size() : 0;
      meter.addCost(
          COST_PER_NODE
              + (long) COST_PER_CHARACTER * length
              + COST_PER_ELEMENT * (long) lastListSize);
      if (operationCount > MAX_OPERATION_COUNT) {
        throw new IllegalArgumentException(
            "the expression exceeds maxOperationCount=" + MAX_OPERATION_COUNT);
      }
      if (length > CelEnvironment.MAX_VALUE_BYTES && node.getKind() == CelExpr.ExprKind.Kind.CALL) {
        throw new IllegalArgumentException(CelEnvironment.VALUE_TOO_LARGE);
      }
      if (totalBytes > MAX_TOTAL_BYTES
          || (isNestedLiteral(node, value)
              && CelValues.measureDeepSize(value, MAX_TOTAL_BYTES) > MAX_TOTAL_BYTES)) {
        throw new IllegalArgumentException("the intermediate values exceed the limit of 64 MiB");
      }
      if (value instanceof Collection<?> list && list.size() > CelEnvironment.MAX_LIST_SIZE) {
        throw new IllegalArgumentException(
            "a list has size=" + list.size() + ", above the limit of 10000");
      }
    }

    private static boolean isNestedLiteral(CelExpr node, Object value) {
      return (node.getKind() == CelExpr.ExprKind.Kind.LIST
              || node.getKind() == CelExpr.ExprKind.Kind.MAP)
          && CelValues.getElements(value).stream()
              .anyMatch(element -> !CelValues.getElements(element).isEmpty());
    }
  }
}
