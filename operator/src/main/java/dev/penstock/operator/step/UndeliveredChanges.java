package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.StateTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Precedes the steps after a {@code resample}, for one batch. If those fail on a version, its
 * {@code change} is stored and added to that of the interval's next version. It must be the first
 * step of each attempt, because a failure is final only before the next one. Used once.
 */
final class UndeliveredChanges implements Step {
  private record IntervalId(int keyGroup, long index) {}

  private final ResampleStep step;
  private final Records intervals;
  private final StateTable table;
  private final KeyIndex keys;
  private final NavigableMap<Integer, String> errors;
  private final Map<Integer, KeyReads> entriesByGroup = new HashMap<>();
  private final Set<Integer> modifiedGroups = new TreeSet<>();
  private int lastFailedRow = -1;

  /** The stage puts each row of {@code intervals} that has failed in {@code errors}, in order. */
  UndeliveredChanges(
      ResampleStep step,
      Records intervals,
      Junction.StateContext state,
      NavigableMap<Integer, String> errors) {
    this.step = step;
    this.intervals = intervals;
    this.errors = errors;
    table = step.declaration().openTable(state);
    keys = new KeyIndex(intervals.keys(), intervals.getRowCount());
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    addFailedChanges();
    Set<IntervalId> deliveredIds = new HashSet<>();
    long[] changes = new long[input.getRowCount()];
    for (int index = 0; index < changes.length; index++) {
      int row = input.originRows()[index];
      Long undelivered = findUndeliveredChange(row);
      changes[index] = getValues(ResampleStep.CHANGE)[row];
      if (undelivered != null && deliveredIds.add(getId(row))) {
        changes[index] = step.arithmetic().addChanges(undelivered, changes[index]);
      }
    }
    attempt.deferWrite(() -> {
      for (IntervalId id : deliveredIds) {
        loadEntry(id.keyGroup).undeliveredChanges.remove(id.index);
        modifiedGroups.add(id.keyGroup);
      }
    });
    return Rows.putColumns(
        input,
        step.outputSchema(),
        new int[] {step.outputIndexes()[ResampleStep.CHANGE]},
        List.of(new LongColumn(changes, null)));
  }

  private @Nullable Long findUndeliveredChange(int row) {
    if (getValues(ResampleStep.VERSION)[row] == 1) {
      return null;
    }
    IntervalId id = getId(row);
    return loadEntry(id.keyGroup).undeliveredChanges.get(id.index);
  }

  private void addFailedChanges() {
    for (int row : errors.tailMap(lastFailedRow, false).keySet()) {
      addFailedChange(row);
      lastFailedRow = row;
    }
  }

  /**
   * Records those {@code trialErrors} that are final before any attempt, and removes the others
   * from the map. The {@code change} of a repeated interval depends on its earlier row's outcome.
   */
  void addFirstFailures(NavigableMap<Integer, String> trialErrors) {
    Set<IntervalId> ids = new HashSet<>();
    for (int row = 0; !trialErrors.isEmpty() && row <= trialErrors.lastKey(); row++) {
      if (!ids.add(getId(row))) {
        trialErrors.remove(row);
      } else if (trialErrors.containsKey(row)) {
        addFailedChange(row);
      }
    }
  }

  private void addFailedChange(int row) {
    IntervalId id = getId(row);
    loadEntry(id.keyGroup)
        .undeliveredChanges
        .merge(id.index, getValues(ResampleStep.CHANGE)[row], step.arithmetic()::addChanges);
    modifiedGroups.add(id.keyGroup);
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

  /** Call it after the last attempt. */
  void storeEntries() {
    addFailedChanges();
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
