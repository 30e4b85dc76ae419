package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.StreamHistory.Reading;
import dev.penstock.testing.simulator.StreamHistory.Row;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Checks that windows are split only for a reason, and that {@code partial: false} is true. */
final class StreamWindowChecker {
  private final StreamHistory history;
  private final StreamRules rules;
  private final Map<String, String> violations;

  StreamWindowChecker(StreamHistory history, StreamRules rules, Map<String, String> violations) {
    this.history = history;
    this.rules = rules;
    this.violations = violations;
  }

  /** Checks the rows of one meter at one destination. */
  void checkRows(List<Row> rows) {
    Map<Reading, Row> rowsByReading = new HashMap<>();
    rows.forEach(row -> row.readings().forEach(reading -> rowsByReading.put(reading, row)));
    for (Row row : rows) {
      StreamNode window = history.getGraph(row.output().revision()).nodes.get(row.windowIndex());
      if (window == null || !window.hasWindow()) {
        continue;
      }
      if (!row.isLate()) {
        checkWindow(row, window, rowsByReading);
      } else if (row.readings().stream().noneMatch(reading -> mayBeLate(reading, row, window))) {
        violations.putIfAbsent("P5: a punctual record is late", row.toString());
      }
    }
  }

  private void checkWindow(Row row, StreamNode window, Map<Reading, Row> rowsByReading) {
    long revision = row.output().revision();
    Collection<Reading> interval =
        history.getInterval(
            row.getMeter(), row.readings().getFirst().seconds(), window.logic().holder().seconds);
    if (!interval.containsAll(row.readings())) {
      violations.putIfAbsent("P5: a window mixes intervals", row.toString());
    }
    for (Reading reading : interval) {
      if (row.readings().contains(reading)) {
        continue;
      }
      Row other = rowsByReading.get(reading);
      if (row.output().fields().get("isPartial").equals(false)
          && history
              .getGraph(revision)
              .getHolderPaths(reading.recordClass())
              .containsKey(window.getHolderName())
          // A kept window lacks the readings that the earlier logic has dropped.
          && (other != null
              || history.keepingRevisions.stream()
                  .noneMatch(kept -> kept > reading.revision() && kept <= revision))
          && !isFilteredOut(reading, window)
          && !((other == null || other.isLate()) && mayBeLate(reading, other, window))) {
        violations.putIfAbsent(
            "P5: a window with partial=false lacks a reading",
            row + " lacks " + reading + " of " + other);
      }
      if (other != null
          && !other.isLate()
          && other.windowIndex() == row.windowIndex()
          && other.output().revision() >= revision
          && !history.mayBeIdle(row)
          && !(other.output().timeNanos() <= row.output().timeNanos() && history.mayBeIdle(other))
          && !mayBeHeldParts(row, other)
          && LongStream.rangeClosed(revision + 1, other.output().revision())
              .noneMatch(next -> rules.maySplit(next, row.windowIndex()))) {
        violations.putIfAbsent("P10: a window is split without a reason", row + " and " + other);
      }
    }
  }

  /**
   * Returns whether both rows are parts from before one split, of which a sort upstream has held
   * the readings of one.
   */
  private boolean mayBeHeldParts(Row row, Row other) {
    long revision = row.output().revision();
    return other.output().revision() == revision
        && LongStream.rangeClosed(revision + 1, history.getLastRevision())
            .filter(next -> rules.maySplit(next, row.windowIndex()))
            .filter(next -> isOldPart(row, next) && isOldPart(other, next))
            .anyMatch(next -> mayBeHeld(row, next) || mayBeHeld(other, next));
  }

  private boolean isOldPart(Row row, long splitRevision) {
    return row.output().fields().get("isPartial").equals(true)
        && row.output().timeNanos() > history.submissionsByRevision.get(splitRevision).timeNanos();
  }

  /** Returns whether a sort can have held all readings of {@code row} through a change. */
  private boolean mayBeHeld(Row row, long revision) {
    StreamGraph before = history.getGraph(revision - 1);
    StreamGraph after = history.getGraph(revision);
    StreamNode window = before.nodes.get(row.windowIndex());
    return window != null
        && !history.reorderingRevisions.contains(revision)
        && before
            .findNodes(node -> node.hasSort() && before.isUpstream(node.index(), window))
            .stream()
            .filter(sort -> after.hasSortBefore(sort.index(), window.getHolderName()))
            .anyMatch(sort ->
                row.readings().stream()
                    .allMatch(
                        reading -> reading.revision() < revision && !isReleased(reading, sort)));
  }

  /**
   * Returns whether a newer reading has released {@code reading} under its own revision. That is
   * certain only if the sort is the first holder of a single ingestor.
   */
  private boolean isReleased(Reading reading, StreamNode sort) {
    StreamGraph graph = history.getGraph(reading.revision());
    StreamNode version = graph.nodes.get(sort.index());
    return version != null
        && version.hasSort()
        && graph.findNodes(node -> graph.isUpstream(node.index(), version)).stream()
                .filter(node -> !node.isInner() || node.hasHolder() || node.isKeyedRelay())
                .count()
            == 1
        && history
            .getReadings(reading.recordClass().meter())
            .tailMap(reading.seconds() + version.logic().holder().seconds, false)
            .values()
            .stream()
            .anyMatch(newer ->
                newer.revision() == reading.revision()
                    && newer.recordClass().equals(reading.recordClass()));
  }

  /**
   * Returns whether a filter or route has kept {@code reading} from {@code window} and all others.
   */
  private boolean isFilteredOut(Reading reading, StreamNode window) {
    StreamGraph graph = history.getGraph(reading.revision());
    StreamNode version = graph.nodes.get(window.index());
    return version != null
        && version.hasWindow()
        && graph.isUpstream(reading.recordClass().ingestorIndex(), version)
        && graph.getHolderPaths(reading.recordClass()).keySet().stream()
            .noneMatch(name -> name.startsWith("window"));
  }

  /**
   * A reading can be late if later ones of its meter have a path through other holding steps, for
   * which allowReorder sets P8 aside, or if keepWindows has moved it to another path.
   *
   * @param row the row that contains {@code reading}, or null if none has reached the destination
   */
  private boolean mayBeLate(Reading reading, Row row, StreamNode window) {
    long lastRevision = row == null ? history.getLastRevision() : row.output().revision();
    return history.keepingRevisions.stream()
            .filter(revision -> revision > reading.revision() && revision <= lastRevision)
            .anyMatch(revision -> mayBeKeptBefore(reading, revision, window))
        || history.graphs.stream()
            .skip(reading.revision())
            .anyMatch(graph ->
                graph.hasMixedPaths(
                    StreamGraph.listClasses(
                        graph.listIngestorIndexes(), reading.recordClass().meter()),
                    window.getHolderName()));
  }

  /**
   * Returns whether a change can have kept {@code reading} in a window upstream of {@code window}.
   */
  private boolean mayBeKeptBefore(Reading reading, long revision, StreamNode window) {
    StreamGraph graph = history.getGraph(revision);
    StreamNode version = graph.nodes.get(window.index());
    return version != null
        && graph
            .findNodes(node -> node.hasWindow() && graph.isUpstream(node.index(), version))
            .stream()
            .anyMatch(kept ->
                LongStream.range(reading.revision(), revision)
                    .mapToObj(history::getGraph)
                    .anyMatch(earlier ->
                        earlier
                            .getHolderPaths(reading.recordClass())
                            .containsKey(kept.getHolderName())));
  }
}
