package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.StreamGraph.RecordClass;
import dev.penstock.testing.simulator.StreamHistory.Reading;
import dev.penstock.testing.simulator.StreamHistory.Row;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks the order in which one destination receives the rows of one meter. */
final class StreamOrderChecker {
  private final StreamHistory history;
  private final StreamRules rules;
  private final SortRules sortRules;
  private final Map<String, String> violations;

  /** A row, and the ranges of its readings. */
  private record Span(
      Row row, long minSeconds, long maxSeconds, int minSendIndex, int maxSendIndex) {
    static Span of(Row row) {
      var sendIndexes = row.readings().stream().mapToInt(Reading::sendIndex).summaryStatistics();
      return new Span(
          row,
          row.readings().getFirst().seconds(),
          row.readings().getLast().seconds(),
          sendIndexes.getMin(),
          sendIndexes.getMax());
    }
  }

  StreamOrderChecker(StreamHistory history, StreamRules rules, Map<String, String> violations) {
    this.history = history;
    this.rules = rules;
    sortRules = new SortRules(history, rules);
    this.violations = violations;
  }

  void checkRows(String destination, List<Row> rows) {
    // Of the copies that several emitters deliver, only the first is ordered among them.
    Map<List<Object>, String> emitterIdsByRecord = new HashMap<>();
    List<Span> spans = rows.stream().filter(row -> !row.isLate()).map(Span::of).toList();
    for (int index = 0; index < spans.size(); index++) {
      Span span = spans.get(index);
      String emitterId = span.row.output().nodeId();
      boolean isCopy =
          !emitterIdsByRecord
              .computeIfAbsent(List.of(span.row.windowIndex(), span.row.readings()), _ -> emitterId)
              .equals(emitterId);
      for (Span overtaker : spans.subList(0, index)) {
        boolean isOlder = span.maxSeconds < overtaker.minSeconds;
        boolean isSentEarlier = span.maxSendIndex < overtaker.minSendIndex;
        if ((isOlder || isSentEarlier)
            && (!isCopy || overtaker.row.output().nodeId().equals(emitterId))
            && mustPrecede(destination, span.row, overtaker.row, isOlder, isSentEarlier)) {
          violations.computeIfAbsent(
              isSentEarlier ? "P8: a row is overtaken" : "P8: sorted records are out of order",
              _ -> "%s reached %s after %s".formatted(span.row, destination, overtaker.row));
        }
      }
    }
  }

  private boolean mustPrecede(
      String destination, Row first, Row second, boolean isOlder, boolean isSentEarlier) {
    List<Reading> readings =
        Stream.concat(first.readings().stream(), second.readings().stream()).toList();
    if (first.windowIndex() != 0 && first.windowIndex() == second.windowIndex()) {
      // Only a window that idleTimeout has emitted, and so marked partial, can precede an older
      // one.
      boolean mayBeEarly =
          history.mayBeIdle(second)
              && Boolean.TRUE.equals(second.output().fields().get("isPartial"));
      if (first.output().revision() == second.output().revision() && !mayBeEarly) {
        return isOlder;
      }
    }
    if (first.windowIndex() != 0 || second.windowIndex() != 0) {
      long minRevision = readings.stream().mapToLong(Reading::revision).min().orElseThrow();
      long maxRevision = Math.max(first.output().revision(), second.output().revision());
      return isOlder
          && isSentEarlier
          && history.keepingRevisions.stream()
              .noneMatch(revision ->
                  revision > minRevision
                      && revision <= maxRevision
                      && rules.editsIngestor(
                          revision, readings.getFirst().recordClass().ingestorIndex()))
          && hasOneOrderedPath(destination, readings, maxRevision);
    }
    List<String> firstHolders = findHolders(readings.getFirst(), destination);
    List<String> secondHolders = findHolders(readings.getLast(), destination);
    List<String> firstSorts = selectSorts(firstHolders);
    List<String> secondSorts = selectSorts(secondHolders);
    if (isOlder
        && !firstSorts.isEmpty()
        && firstHolders.equals(secondHolders)
        && !history.mayBeOverdue(second)
        // A later sort finds a key idle while an earlier one still holds its records.
        && !(firstSorts.size() > 1 && history.mayBeIdle(second))
        && !mayBeInterrupted(
            destination, firstSorts.getLast(), readings.getFirst(), readings.getLast())) {
      return true;
    }
    return isSentEarlier
        && (isOlder || Collections.disjoint(firstSorts, secondSorts))
        && hasOneOrderedPath(destination, readings, 0);
  }

  private static int getSortIndex(String sortName) {
    return Integer.parseInt(sortName.substring("sort".length()));
  }

  private List<String> findHolders(Reading reading, String destination) {
    return history
        .getGraph(reading.revision())
        .getHolderPaths(reading.recordClass())
        .getOrDefault(destination, List.of(List.of()))
        .getFirst();
  }

  private static List<String> selectSorts(List<String> holders) {
    return holders.stream().filter(name -> !name.startsWith(StreamGraph.RELAY_PREFIX)).toList();
  }

  /**
   * Returns whether {@code readings} have one ingestor, and none of their revisions, or those until
   * {@code lastRevision}, divides their meter between paths through and around a holding step.
   */
  private boolean hasOneOrderedPath(String destination, List<Reading> readings, long lastRevision) {
    List<Integer> ingestorIndexes =
        readings.stream().map(reading -> reading.recordClass().ingestorIndex()).distinct().toList();
    List<RecordClass> classes =
        StreamGraph.listClasses(ingestorIndexes, readings.getFirst().recordClass().meter());
    var revisions = readings.stream().mapToLong(Reading::revision).summaryStatistics();
    return ingestorIndexes.size() == 1
        && LongStream.rangeClosed(revisions.getMin(), Math.max(revisions.getMax(), lastRevision))
            .noneMatch(revision -> history.getGraph(revision).hasMixedPaths(classes, destination));
  }

  /** Returns whether a change can have delivered {@code newer} before {@code older}. */
  private boolean mayBeInterrupted(
      String destination, String sortName, Reading older, Reading newer) {
    int sortIndex = getSortIndex(sortName);
    long minRevision =
        history.getReadings(newer.recordClass().meter()).tailMap(newer.seconds()).values().stream()
            // Another ingestor's later records can reach the sort before a drain.
            .limit(history.features.contains(StreamFeature.SHARED_KEYS) ? Long.MAX_VALUE : 1)
            .mapToLong(Reading::revision)
            .min()
            .orElseThrow();
    // The revision of a record says nothing about the changes of other ingestors.
    return LongStream.rangeClosed(minRevision + 1, history.getLastRevision())
        .filter(revision -> revision <= older.revision() || countIngestors(revision, sortIndex) > 1)
        .filter(revision ->
            revision <= older.revision()
                || !rules.editsFlow(revision, older.recordClass().ingestorIndex(), sortIndex))
        .anyMatch(revision -> sortRules.mayInterruptOrder(revision, sortIndex, destination));
  }

  /** Returns the number of ingestors upstream of a node, before or after a change. */
  private long countIngestors(long revision, int nodeIndex) {
    return Stream.of(history.getGraph(revision - 1), history.getGraph(revision))
        .filter(graph -> graph.nodes.containsKey(nodeIndex))
        .flatMap(graph ->
            graph.listIngestorIndexes().stream()
                .filter(index -> graph.isUpstream(index, graph.nodes.get(nodeIndex))))
        .distinct()
        .count();
  }
}
