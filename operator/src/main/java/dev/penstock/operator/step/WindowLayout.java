package dev.penstock.operator.step;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.StateLineage;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The output rows of a window step.
 *
 * @param recordSchema the fields that a window keeps of its first record
 * @param storedFields those fields in stored order, with any that only an earlier version had
 * @param storedIndexes for each stored field, its index in {@code recordSchema}, or -1
 * @param windowFields the fields that describe the window; none for a sort
 * @param aggregateIndexes for each aggregate, its index in {@code outputSchema}
 */
record WindowLayout(
    Schema recordSchema,
    List<Field> storedFields,
    int[] storedIndexes,
    List<Field> windowFields,
    Schema outputSchema,
    List<Aggregate> aggregates,
    int[] aggregateIndexes) {
  static final String LATE_FIELD = "@late";

  private static final Field SILENT_FIELD = new Field("silent", FieldType.BOOL, false);

  private static final List<Field> WINDOW_FIELDS =
      List.of(
          new Field("windowStart", FieldType.TIMESTAMP, false),
          new Field("windowEnd", FieldType.TIMESTAMP, false),
          new Field("recordCount", FieldType.INT, false),
          new Field("partial", FieldType.BOOL, false),
          new Field("version", FieldType.INT, false));

  /** Parses {@code aggregates}, and changes the schema of {@code compilation} to the output's. */
  static WindowLayout parseLayout(Property step, Compilation compilation, WindowTiming timing) {
    Property property = step.getChild("aggregates");
    int fieldCount =
        step.getChild("correctFor").isPresent() ? WINDOW_FIELDS.size() : EmittedWindows.VERSION;
    List<Field> windowFields =
        timing.isSilence()
            ? List.of(SILENT_FIELD)
            : WINDOW_FIELDS.subList(0, timing.isSort() ? 0 : fieldCount);
    List<Aggregate> aggregates = new ArrayList<>();
    for (String name : property.isPresent() ? property.getNames() : List.<String>of()) {
      Aggregate aggregate =
          compilation.<Aggregate>collectProblems(
              () -> Aggregate.parseAggregate(name, property.getChild(name), compilation));
      if (windowFields.stream().anyMatch(field -> field.name().equals(name))) {
        compilation.addProblem(
            property.getChild(name), "The field name '" + name + "' is reserved");
      } else if (aggregate == null) {
        compilation.markInvalid(name);
      } else {
        aggregates.add(aggregate);
      }
    }
    compilation.removeHiddenFields();
    Schema recordSchema = compilation.getSchema();

    windowFields.forEach(field -> compilation.putField(step, field));
    int[] indexes =
        aggregates.stream()
            .mapToInt(aggregate ->
                compilation.putField(
                    property.getChild(aggregate.field().name()), aggregate.field()))
            .toArray();
    compilation.addHiddenField(step, new Field(LATE_FIELD, FieldType.BOOL, false));
    StateLineage.WindowEncoding inherited = compilation.getLineage().windowEncoding();
    List<Field> storedFields = inherited == null ? recordSchema.fields() : inherited.storedFields();
    int[] storedIndexes = storedFields.stream().mapToInt(recordSchema.fields()::indexOf).toArray();
    return new WindowLayout(
        recordSchema,
        storedFields,
        storedIndexes,
        windowFields,
        compilation.getSchema(),
        aggregates,
        indexes);
  }

  /** Encodes {@code row} of {@code fields}, which are the columns of {@code recordSchema}. */
  void writeFields(ByteWriter output, List<Vector> fields, int row) {
    for (int index : storedIndexes) {
      if (index < 0) {
        output.writeByte(0);
      } else {
        Rows.writeValue(output, fields.get(index), row);
      }
    }
  }

  /** Returns the first required timestamp in {@code encodedFields}, or {@code defaultNanos}. */
  long readFirstTimestamp(byte[] encodedFields, long defaultNanos) {
    ByteReader input = new ByteReader(encodedFields, 0);
    for (int i = 0; i < storedFields.size() && input.getPosition() < encodedFields.length; i++) {
      Field field = storedFields.get(i);
      Vector value = new Vector(field.type().isVariableLength(), 1);
      Rows.readValue(input, value, 0);
      if (field.type() == FieldType.TIMESTAMP && !field.optional()) {
        return value.getLong(0);
      }
    }
    return defaultNanos;
  }

  /** Returns rows of {@link EmittedWindows} that this layout has encoded, with their fields. */
  Records decodeRows(Records emitted) {
    int rowCount = emitted.getRowCount();
    List<Column> encoded = emitted.batch().columns();
    Column[] columns = new Column[outputSchema.size()];
    decodeFields((BytesColumn) encoded.get(EmittedWindows.FIELDS), rowCount, columns);
    for (int i = 0; i < windowFields.size(); i++) {
      Field field = windowFields.get(i);
      columns[outputSchema.indexOf(field.name())] =
          encoded.get(field.equals(SILENT_FIELD) ? EmittedWindows.PARTIAL : i);
    }
    columns[outputSchema.indexOf(LATE_FIELD)] = encoded.get(EmittedWindows.LATE);
    decodeAggregates((BytesColumn) encoded.get(EmittedWindows.AGGREGATES), rowCount, columns);
    return emitted.withBatch(new Batch(outputSchema, rowCount, Arrays.asList(columns)));
  }

  private void decodeFields(BytesColumn encoded, int rowCount, Column[] columns) {
    Vector[] fields =
        storedFields.stream()
            .map(field -> new Vector(field.type().isVariableLength(), rowCount))
            .toArray(Vector[]::new);
    for (int row = 0; row < rowCount; row++) {
      ByteReader input = new ByteReader(encoded.data(), encoded.offsets()[row]);
      for (Vector field : fields) {
        if (input.getPosition() < encoded.offsets()[row + 1]) {
          Rows.readValue(input, field, row);
        } else {
          field.setNull(row);
        }
      }
    }
    for (int i = 0; i < fields.length; i++) {
      if (storedIndexes[i] >= 0) {
        columns[storedIndexes[i]] = fields[i].toColumn(rowCount);
      }
    }
  }

  private void decodeAggregates(BytesColumn encoded, int rowCount, Column[] columns) {
    Vector[] results =
        aggregates.stream()
            .map(aggregate -> new Vector(aggregate.field().type().isVariableLength(), rowCount))
            .toArray(Vector[]::new);
    ByteReader input = new ByteReader(encoded.data(), 0);
    for (int row = 0; row < rowCount; row++) {
      for (int i = 0; i < results.length; i++) {
        aggregates.get(i).writeResult(aggregates.get(i).readAccumulator(input), results[i], row);
      }
    }
    for (int i = 0; i < results.length; i++) {
      columns[aggregateIndexes[i]] = results[i].toColumn(rowCount);
    }
  }
}
