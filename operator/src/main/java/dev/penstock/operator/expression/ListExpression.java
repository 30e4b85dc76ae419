package dev.penstock.operator.expression;

import dev.cel.common.types.CelKind;
import dev.cel.common.types.ListType;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldType;
import dev.penstock.operator.WorkMeter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A compiled expression whose value is a list. Immutable. */
public final class ListExpression {
  private static final int ELEMENT_OVERHEAD_BYTES = 32;
  private static final int COST_PER_ELEMENT = 100;

  private final InterpretedExpression interpreted;
  private final FieldType elementType;
  private final boolean nullable;

  /**
   * The lists of a batch. A row that fails has at least one element with an error.
   *
   * @param counts for each row, its number of elements
   */
  public record Elements(int[] counts, Vector values, int totalCount) {}

  ListExpression(CheckedExpression checked) {
    FieldType type =
        checked.tree().getResultType() instanceof ListType list
            ? CelValues.findFieldType(list.elemType())
            : null;
    if (type == null) {
      throw new InvalidExpressionException("expected a list whose elements have one field type");
    }
    elementType = type;
    interpreted = new InterpretedExpression(checked, checked.tree().getExpr());
    nullable = interpreted.readsNullableValue();
  }

  public FieldType getElementType() {
    return elementType;
  }

  public boolean isElementNullable() {
    return nullable;
  }

  public Elements evaluateBatch(Batch batch) {
    Vector[] operands =
        interpreted.getFieldIndexes().stream()
            .map(index -> new Vector(batch.columns().get(index), batch.rowCount()))
            .toArray(Vector[]::new);
    int[] counts = new int[batch.rowCount()];
    List<Object> elements = new ArrayList<>();
    for (int row = 0; row < counts.length; row++) {
      Object value = interpreted.evaluateRow(operands, row);
      Collection<?> list = value instanceof Collection<?> collection ? collection : List.of(value);
      AllocationBudget.chargeBytes(
          list.stream()
              .mapToLong(element -> ELEMENT_OVERHEAD_BYTES + CelValues.getLength(element))
              .sum());
      WorkMeter.chargeCost((long) COST_PER_ELEMENT * list.size());
      elements.addAll(list);
      counts[row] = list.size();
    }
    Vector values = new Vector(elementType.isVariableLength(), elements.size());
    CelKind kind = CelValues.toCelType(elementType).kind();
    for (int i = 0; i < elements.size(); i++) {
      if (elements.get(i) instanceof InterpretedExpression.Failure failure) {
        values.setError(i, failure.message());
      } else {
        CelValues.writeValue(values, i, kind, nullable, elements.get(i));
      }
    }
    return new Elements(counts, values, elements.size());
  }
}
