package dev.penstock.control.state;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the writes to the tables of one {@link ControlState}. */
final class UpdateRecorder {
  private final IdentityHashMap<TableUpdate, List<TableUpdate>> writesBySummary =
      new IdentityHashMap<>();
  private @Nullable List<TableUpdate> updates;

  /** Has no effect outside {@link #collectUpdates}. */
  void recordUpdate(Supplier<TableUpdate> update) {
    if (updates != null) {
      updates.add(update.get());
    }
  }

  /** Runs {@code edit} and returns its writes, which an enclosing call does not get. */
  List<TableUpdate> collectUpdates(Runnable edit) {
    List<TableUpdate> collected = new ArrayList<>();
    runEdit(edit, collected);
    return collected;
  }

  /** Runs {@code edit}, and records {@code summary}, which has the same effect, for its writes. */
  void recordSummary(TableUpdate summary, Runnable edit) {
    if (updates == null) {
      edit.run();
    } else {
      updates.add(summary);
      writesBySummary.put(summary, collectUpdates(edit));
    }
  }

  /** Returns {@code collected} with the writes of each summary in its place, and forgets those. */
  List<TableUpdate> expandSummaries(List<TableUpdate> collected) {
    if (writesBySummary.isEmpty()) {
      return collected;
    }
    List<TableUpdate> expanded = new ArrayList<>();
    collected.forEach(
        update -> expanded.addAll(writesBySummary.getOrDefault(update, List.of(update))));
    writesBySummary.clear();
    return expanded;
  }

  /** Runs {@code edit} without computing a {@link TableUpdate} for any of its writes. */
  void runUnrecorded(Runnable edit) {
    runEdit(edit, null);
  }

  private void runEdit(Runnable edit, @Nullable List<TableUpdate> target) {
    List<TableUpdate> enclosing = updates;
    updates = target;
    try {
      edit.run();
    } finally {
      updates = enclosing;
    }
  }
}
