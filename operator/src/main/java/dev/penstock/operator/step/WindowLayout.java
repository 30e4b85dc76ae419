package dev.penstock.operator.step;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Origin;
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

  private static final List<Field> WINDOW_FIELDS =
      List.of(
          new Field("windowStart", FieldType.TIMESTAMP, false),
          new Field("windowEnd", FieldType.TIMESTAMP, false),
          new Field("recordCount", FieldType.INT, false),
          new Field("partial", FieldType.BOOL, false));

  /**
   * A window to emit.
   *
   * @param originRow the row that its id derives from
   */
  record Emission(
      OpenWindow window,
      byte[] key,
      boolean fixedWidthKey,
      int originRow,
      String suffix,
      boolean late) {}

  /** Parses {@code aggregates}, and changes the schema of {@code compilation} to the output's. */
  static WindowLayout parseLayout(Property step, Compilation compilation, boolean isSort) {
    Property property = step.getChild("aggregates");
    List<Aggregate> aggregates = new ArrayList<>();
    for (String name : property.isPresent() ? property.getNames() : List.<String>of()) {
      Aggregate aggregate =
          compilation.<Aggregate>collectProblems(
              () -> Aggregate.parseAggregate(name, property.getChild(name), compilation));
      if (WINDOW_FIELDS.stream().anyMatch(field -> field.name().equals(name))) {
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
    List<Field> windowFields = isSort ? List.of() : WINDOW_FIELDS;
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

  Records buildRecords(Origin origin, List<Emission> emissions) {
    int rowCount = emissions.size();
    Column[] columns = new Column[outputSchema.size()];
    Vector[] fields =
        storedFields.stream()
            .map(field -> new Vector(field.type().isVariableLength(), rowCount))
            .toArray(Vector[]::new);
    boolean fixedWidthKey = !emissions.isEmpty() && emissions.getFirst().fixedWidthKey();
    ColumnBuilder keys =
        new ColumnBuilder(fixedWidthKey ? FieldType.INT : FieldType.BYTES, rowCount);
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, rowCount);
    long[][] metadata = new long[WINDOW_FIELDS.size() + 1][rowCount];
    int[] originRows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      Emission emission = emissions.get(row);
      OpenWindow window = emission.window();
      ByteReader input = new ByteReader(window.encodedFields, 0);
      for (Vector field : fields) {
        if (input.getPosition() < window.encodedFields.length) {
          Rows.readValue(input, field, row);
        } else {
          field.setNull(row);
        }
      }
      keys.appendValue(
          fixedWidthKey ? (Object) ByteReader.readLong(emission.key(), 0) : emission.key());
      suffixes.appendValue(emission.suffix());
      originRows[row] = emission.originRow();
      metadata[0][row] = window.startNanos;
      metadata[1][row] = window.endNanos;
      metadata[2][row] = window.recordCount;
      metadata[3][row] = window.partial ? 1 : 0;
      metadata[4][row] = emission.late() || window.isOutOfOrder ? 1 : 0;
    }
    for (int i = 0; i < fields.length; i++) {
      if (storedIndexes[i] >= 0) {
        columns[storedIndexes[i]] = fields[i].toColumn(rowCount);
      }
    }
    for (int i = 0; i < windowFields.size(); i++) {
      columns[outputSchema.indexOf(windowFields.get(i).name())] = new LongColumn(metadata[i], null);
    }
    columns[outputSchema.indexOf(LATE_FIELD)] =
        new LongColumn(metadata[WINDOW_FIELDS.size()], null);
    for (int i = 0; i < aggregateIndexes.length; i++) {
      Aggregate aggregate = aggregates.get(i);
      Vector results = new Vector(aggregate.field().type().isVariableLength(), rowCount);
      for (int row = 0; row < rowCount; row++) {
        aggregate.writeResult(
            emissions.get(row).window().decodeAccumulators(aggregates)[i], results, row);
      }
      columns[aggregateIndexes[i]] = results.toColumn(rowCount);
    }
    return new Records(
        origin,
        new Batch(outputSchema, rowCount, Arrays.asList(columns)),
        originRows,
        keys.build(),
        (BytesColumn) suffixes.build());
  }
}
