package dev.penstock.operator.step;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.expression.Evaluation;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.TableLookup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Updates per-key variables, and appends their new values as hidden columns. Each key is read and
 * written once per batch; a row whose key occurred earlier reads that row's result.
 */
record StateStep(Schema outputSchema, List<StateVariable> variables) implements Step {
  static Step parseStep(Property property, Compilation compilation) {
    List<StateVariable> variables = StateVariable.parseVariables(property, compilation);
    return new StateStep(compilation.getSchema(), variables);
  }

  @Override
  public List<StateDeclaration> getStateDeclarations() {
    return variables.stream().map(StateVariable::declaration).toList();
  }

  @Override
  public long getTimeoutNanos() {
    return variables.stream().mapToLong(StateVariable::getExpiryNanos).min().orElse(Long.MAX_VALUE);
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    int rowCount = input.getRowCount();
    KeyIndex keys = new KeyIndex(input.keys(), rowCount);
    AllocationBudget.chargeBytes(variables.size() * input.keys().getSizeBytes(rowCount));
    List<Vector> oldValues = new ArrayList<>();
    for (StateVariable variable : variables) {
      oldValues.add(new Vector(variable.field().type().isVariableLength(), rowCount));
    }
    VariableBatch[] batches = new VariableBatch[variables.size()];
    Arrays.setAll(
        batches, i -> new VariableBatch(variables.get(i), input, keys, oldValues, i, attempt));
    int[] lastRows = new int[keys.getGroupCount()];
    Arrays.fill(lastRows, -1);
    // The kernels run over each range of rows in which no key repeats.
    int start = 0;
    for (int row = 0; row < rowCount; row++) {
      int group = keys.getGroup(row);
      if (lastRows[group] >= start) {
        for (VariableBatch batch : batches) {
          batch.update.completeRows(start, row);
        }
        start = row;
      }
      for (VariableBatch batch : batches) {
        batch.loadValue(row, group, lastRows[group]);
      }
      lastRows[group] = row;
    }
    List<Column> columns = new ArrayList<>(input.batch().columns());
    for (VariableBatch batch : batches) {
      batch.update.completeRows(start, rowCount);
      batch.reportErrors(attempt);
      batch.chargeValues(lastRows);
      columns.add(batch.update.getResult().toColumn(rowCount));
      attempt.deferWrite(() -> batch.storeValues(lastRows, attempt.getEvictionTimeNanos()));
    }
    return RestoreTags.tagUnorderedRows(
        input.withBatch(new Batch(outputSchema, rowCount, columns)), attempt);
  }

  /** One variable's values for one batch. */
  private static final class VariableBatch {
    private final StateVariable variable;
    private final Records input;

    private final StateTable table;
    private final TableLookup lookup;
    private final Vector initial;
    private final Vector oldValues;
    private final Evaluation update;
    private final long nowNanos;
    private final LongUnaryOperator expiry;

    VariableBatch(
        StateVariable variable,
        Records input,
        KeyIndex keys,
        List<Vector> allOldValues,
        int index,
        Attempt attempt) {
      this.variable = variable;
      this.input = input;

      table = variable.declaration().openTable(attempt.getState());
      lookup = new TableLookup(table, keys, BatchLimit::checkLoadedBytes);
      initial = variable.initial().evaluateBatch(input.batch());
      oldValues = allOldValues.get(index);
      update = new Evaluation(variable.update(), input.batch(), allOldValues);
      nowNanos = input.getLatestIngestTimeNanos();
      expiry = variable.declaration().readExpiry(attempt.getState(), input.origin().revision());
    }

    void loadValue(int row, int group, int previousRow) {
      if (previousRow >= 0) {
        oldValues.copyRow(row, update.getResult(), previousRow);
        return;
      }
      int address = lookup.getAddress(group);
      if (address != StateTable.ABSENT
          && table.getTimeNanos(address)
              > expiry.applyAsLong(StateDeclaration.getReadNanos(input, row))) {
        byte[] value = table.readValue(address);
        // A null that an earlier definition stored is not a value of a required variable.
        if (value[0] != 0 || variable.field().optional()) {
          Rows.readValue(new ByteReader(value, 0), oldValues, row);
          return;
        }
      }
      oldValues.copyRow(row, initial, row);
    }

    void reportErrors(Attempt attempt) {
      Vector result = update.getResult();
      for (int row = 0;
          (oldValues.hasErrors() || result.hasErrors()) && row < input.getRowCount();
          row++) {
        String error =
            oldValues.getError(row) != null ? oldValues.getError(row) : result.getError(row);
        if (error != null) {
          attempt.failRow(input, row, variable.property(), error);
          return;
        }
      }
    }

    /** An update that only names a field allocates nothing, but its value is stored. */
    void chargeValues(int[] lastRows) {
      Vector result = update.getResult();
      if (result.isVariableLength() && !result.hasErrors()) {
        AllocationBudget.chargeStateBytes(
            Arrays.stream(lastRows)
                .filter(row -> !result.isNull(row))
                .mapToLong(result::getLength)
                .sum());
      }
    }

    void storeValues(int[] lastRows, long evictionTimeNanos) {
      ByteWriter value = new ByteWriter(16);
      for (int group = 0; group < lastRows.length; group++) {
        value.clear();
        Rows.writeValue(value, update.getResult(), lastRows[group]);
        lookup.putEntry(group, nowNanos, value);
      }
      if (variable.getExpiryNanos() != Long.MAX_VALUE) {
        table.evictEntries(input.getRowCount(), evictionTimeNanos - variable.getExpiryNanos());
      }
    }
  }
}
