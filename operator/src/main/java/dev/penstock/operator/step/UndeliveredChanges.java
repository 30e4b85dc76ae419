package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.StateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Passes the intervals of one batch to the steps after their {@code resample}. If those fail on a
 * version, its {@code change} is stored and added to that of the interval's next version. Used
 * once.
 */
final class UndeliveredChanges {
  private record IntervalId(int keyGroup, long index) {}

  private final ResampleStep step;
  private final Records intervals;
  private final StateTable table;
  private final KeyIndex keys;
  private final Map<Integer, KeyReads> entriesByGroup = new HashMap<>();
  private final Set<Integer> modifiedGroups = new TreeSet<>();

  UndeliveredChanges(ResampleStep step, Records intervals, Junction.StateContext state) {
    this.step = step;
    this.intervals = intervals;
    table = step.declaration().openTable(state);
    keys = new KeyIndex(intervals.keys(), intervals.getRowCount());
  }

  /**
   * Returns the output of {@code laterSteps}, which puts the error of each failed row in its second
   * argument. No call has two versions of one interval.
   */
  Records runSteps(BiFunction<Records, NavigableMap<Integer, String>, Records> laterSteps) {
    List<Records> outputs = new ArrayList<>(1);
    int start = 0;
    do {
      int end = findPartEnd(start);
      long[] changes = Arrays.copyOfRange(getValues(ResampleStep.CHANGE), start, end);
      for (int row = start; row < end; row++) {
        changes[row - start] = addUndeliveredChange(row, changes[row - start]);
      }
      Records part =
          Rows.putColumns(
              Rows.retainRows(intervals, IntStream.range(start, end).toArray(), end - start),
              step.outputSchema(),
              new int[] {step.outputIndexes()[ResampleStep.CHANGE]},
              List.of(new LongColumn(changes, null)));
      NavigableMap<Integer, String> errors = new TreeMap<>();
      outputs.add(laterSteps.apply(part, errors));
      for (int index : errors.keySet()) {
        IntervalId id = getId(start + index);
        loadEntry(id.keyGroup).undeliveredChanges.put(id.index, changes[index]);
        modifiedGroups.add(id.keyGroup);
      }
      start = end;
    } while (start < intervals.getRowCount());
    storeEntries();
    return RecordMerger.merge(outputs);
  }

  /** Returns the first row after {@code start} that repeats an interval, or the row count. */
  private int findPartEnd(int start) {
    long[] versions = getValues(ResampleStep.VERSION);
    if (Arrays.stream(versions, start, intervals.getRowCount()).allMatch(value -> value == 1)) {
      return intervals.getRowCount();
    }
    Set<IntervalId> ids = new HashSet<>();
    int end = start;
    while (end < intervals.getRowCount() && ids.add(getId(end))) {
      end++;
    }
    return end;
  }

  private long addUndeliveredChange(int row, long change) {
    if (getValues(ResampleStep.VERSION)[row] == 1) {
      return change;
    }
    IntervalId id = getId(row);
    Long undelivered = loadEntry(id.keyGroup).undeliveredChanges.remove(id.index);
    if (undelivered == null) {
      return change;
    }
    modifiedGroups.add(id.keyGroup);
    return step.arithmetic().addChanges(undelivered, change);
  }

  private IntervalId getId(int row) {
    return new IntervalId(
        keys.getGroup(row), getValues(ResampleStep.START)[row] / step.intervalNanos());
  }

  private long[] getValues(int outputField) {
    return ((LongColumn) intervals.batch().columns().get(step.outputIndexes()[outputField]))
        .values();
  }

  private KeyReads loadEntry(int keyGroup) {
    return entriesByGroup.computeIfAbsent(
        keyGroup,
        _ -> {
          // The batch itself evicts the entry if its ingestor's clock is expireAfter behind.
          int address = table.findAddress(keys.copyKey(keyGroup));
          return address == StateTable.ABSENT
              ? new KeyReads(step.intervalNanos(), new KeyArchive())
              : KeyReads.readEntry(
                  new ByteReader(table.readValue(address), 0), step.intervalNanos());
        });
  }

  private void storeEntries() {
    for (int keyGroup : modifiedGroups) {
      int address = table.findAddress(keys.copyKey(keyGroup));
      if (address != StateTable.ABSENT) {
        ByteWriter value = new ByteWriter(256);
        loadEntry(keyGroup).writeEntry(value);
        table.replaceValue(address, value);
      }
    }
  }
}
