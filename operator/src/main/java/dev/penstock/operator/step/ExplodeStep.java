package dev.penstock.operator.step;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.expression.ListExpression;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Emits one row for each element of a list. {@code indexes} are the element and position fields.
 */
record ExplodeStep(String property, Schema outputSchema, ListExpression values, int[] indexes)
    implements Step {
  static @Nullable Step parseStep(Property property, Compilation compilation) {
    compilation.checkNames(property, "values", "as", "index");
    ListExpression values = compilation.compileList(property.getChild("values"));
    Property element = property.getChild("as");
    Property position = property.getChild("index");
    IntStream.Builder indexes = IntStream.builder();
    if (values == null) {
      compilation.markInvalid(element.getText());
    } else {
      indexes.add(
          compilation.putField(
              element,
              new Field(element.getText(), values.getElementType(), values.isElementNullable())));
    }
    if (position.isPresent()) {
      if (position.getText().equals(element.getText())) {
        throw position.createError("'index' and 'as' name the same field");
      }
      indexes.add(
          compilation.putField(position, new Field(position.getText(), FieldType.INT, false)));
    }
    return values == null
        ? null
        : new ExplodeStep(
            property.path(), compilation.getSchema(), values, indexes.build().toArray());
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    ListExpression.Elements elements = values.evaluateBatch(input.batch());
    int totalCount = elements.totalCount();
    int[] rows = new int[totalCount];
    long[] positions = new long[totalCount];
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, totalCount);
    for (int row = 0, next = 0; row < input.getRowCount(); row++) {
      String suffix = input.getSuffix(row);
      long keyBytes = input.keys() instanceof BytesColumn keys ? keys.getLength(row) : Long.BYTES;
      AllocationBudget.chargeBytes(
          elements.counts()[row]
              * (input.batch().getRowSizeBytes(row) + keyBytes + suffix.length()));
      for (int position = 0; position < elements.counts()[row]; position++, next++) {
        rows[next] = row;
        positions[next] = position;
        suffixes.appendValue(suffix + "/" + position);
        String error = elements.values().getError(next);
        if (error != null) {
          attempt.failRow(input, row, property, error);
        }
      }
    }
    Records copies = input.selectRows(rows, totalCount);
    return Rows.putColumns(
        copies.withSuffixes((BytesColumn) suffixes.build()),
        outputSchema,
        indexes,
        List.of(elements.values().toColumn(totalCount), new LongColumn(positions, null)));
  }
}
