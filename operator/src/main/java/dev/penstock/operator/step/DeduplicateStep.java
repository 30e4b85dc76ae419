package dev.penstock.operator.step;

import com.google.common.math.LongMath;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.ClockLag;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.TableLookup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drops repeated rows. An entry's key is the fields, and its time is when they last passed. A
 * lagging partition's row is a duplicate if an equal one passed less than {@code within} before or
 * after it. With a {@link ClockLag}, that also applies to its corrected time.
 *
 * @param inputFields the compared fields; empty if an earlier step of the junction sets one
 */
record DeduplicateStep(
    StateDeclaration declaration, List<Integer> fieldIndexes, List<Field> inputFields)
    implements Step {
  static @Nullable Step parseStep(Property property, Compilation compilation) {
    compilation.checkNames(property, "fields", "within", "name");
    long withinNanos = compilation.parseDuration(property.getChild("within")::getDurationNanos);
    List<Integer> indexes =
        property.getChild("fields").getElements().stream()
            .map(compilation::findField)
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    if (indexes.isEmpty()) {
      throw property.getChild("fields").createError("Expected at least one field");
    }
    if (indexes.contains(-1)) {
      return null;
    }
    Schema schema = compilation.getSchema();
    indexes.sort(Comparator.comparing(index -> schema.getField(index).name()));
    String layout =
        indexes.stream()
            .map(schema::getField)
            .map(field -> field.name() + ": " + field.type().getName())
            .collect(Collectors.joining(", "));
    Property name = property.getChild("name");
    List<Field> fields = indexes.stream().map(schema::getField).toList();
    return new DeduplicateStep(
        compilation.declareState(
            name.isPresent() ? "deduplicate." + name.getText() : "deduplicate",
            layout,
            withinNanos),
        indexes,
        fields.stream().anyMatch(compilation::isWritten) ? List.of() : fields);
  }

  @Override
  public List<StateDeclaration> getStateDeclarations() {
    return List.of(declaration);
  }

  @Override
  public long getTimeoutNanos() {
    return declaration.expiryNanos();
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    KeyIndex keys = new KeyIndex(encodeFields(input.batch(), fieldIndexes), input.getRowCount());
    StateTable table = declaration.openTable(attempt.getState());
    TableLookup lookup = new TableLookup(table, keys, BatchLimit::checkLoadedBytes);
    long nowNanos = input.getLatestIngestTimeNanos();
    LongUnaryOperator expiry =
        declaration.readExpiry(attempt.getState(), input.origin().revision());
    long cutoffNanos = attempt.getEvictionTimeNanos() - declaration.expiryNanos();
    PassHistory history = new PassHistory(declaration, attempt.getState(), cutoffNanos);
    ClockLag lag = ClockLag.find(attempt.getState().store(), input.origin().partitionId());
    long lagNanos = lag != null && nowNanos < lag.untilNanos() ? lag.lagNanos() : 0;
    long endNanos = LongMath.saturatedAdd(nowNanos, declaration.expiryNanos());
    int[] rows = new int[keys.getGroupCount()];
    int count = 0;
    for (int group = 0; group < rows.length; group++) {
      int address = lookup.getAddress(group);
      long expiredUntilNanos =
          expiry.applyAsLong(StateDeclaration.getReadNanos(input, keys.getFirstRow(group)));
      if (address == StateTable.ABSENT
          || !(history.hasPassBetween(address, expiredUntilNanos, endNanos)
              || (lagNanos != 0
                  && history.hasPassBetween(
                      address,
                      expiredUntilNanos + lagNanos,
                      LongMath.saturatedAdd(endNanos, lagNanos))))) {
        rows[count++] = keys.getFirstRow(group);
      }
    }
    int passedCount = count;
    attempt.deferWrite(() -> {
      ByteWriter value = new ByteWriter(0);
      for (int i = 0; i < passedCount; i++) {
        int group = keys.getGroup(rows[i]);
        value.clear();
        if (lookup.getAddress(group) != StateTable.ABSENT) {
          history.addPass(lookup.getAddress(group), nowNanos, value);
        }
        lookup.putEntry(group, nowNanos, value);
      }
      declaration.evictEntries(attempt.getState(), input.getRowCount(), cutoffNanos);
    });
    Records passed = Rows.retainRows(input, rows, count);
    return attempt.getState().restores().epoch().isRestored()
        ? tagUnorderedRows(passed, attempt)
        : passed;
  }

  /**
   * The order of the inputs decides which copy passes, and so every total downstream. Copies with
   * different keys can be in any two partitions.
   */
  private Records tagUnorderedRows(Records passed, Attempt attempt) {
    return attempt.getState().inputPartitionIds().size() > 1 && !comparesKey(passed)
        ? RestoreTags.tagInput(passed, attempt)
        : RestoreTags.tagUnorderedRows(passed, attempt);
  }

  private boolean comparesKey(Records records) {
    Column keys = records.keys();
    return fieldIndexes.stream()
        .map(records.batch().columns()::get)
        .filter(keys.getClass()::isInstance)
        .anyMatch(field ->
            IntStream.range(0, records.getRowCount())
                .allMatch(row -> Keys.hashKey(field, row) == Keys.hashKey(keys, row)));
  }

  @Override
  public @Nullable KeyIndex readStateKeys(Records junctionInput) {
    Batch batch = junctionInput.batch();
    List<Integer> indexes = new ArrayList<>();
    for (Field field : inputFields) {
      int index = batch.schema().indexOf(field.name());
      if (index < 0 || batch.schema().getField(index).type() != field.type()) {
        return null;
      }
      indexes.add(index);
    }
    return indexes.isEmpty() ? null : new KeyIndex(encodeFields(batch, indexes), batch.rowCount());
  }

  private static BytesColumn encodeFields(Batch batch, List<Integer> fieldIndexes) {
    Vector[] fields = new Vector[fieldIndexes.size()];
    Arrays.setAll(
        fields, i -> new Vector(batch.columns().get(fieldIndexes.get(i)), batch.rowCount()));
    for (int index : fieldIndexes) {
      AllocationBudget.chargeBytes(batch.columns().get(index).getSizeBytes(batch.rowCount()));
    }
    ByteWriter data = new ByteWriter(batch.rowCount() * fields.length * 16);
    int[] offsets = new int[batch.rowCount() + 1];
    for (int row = 0; row < batch.rowCount(); row++) {
      for (Vector field : fields) {
        Rows.writeValue(data, field, row);
      }
      offsets[row + 1] = data.getLength();
    }
    return new BytesColumn(offsets, data.getData(), null);
  }
}
