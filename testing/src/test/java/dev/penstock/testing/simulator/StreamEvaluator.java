package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.StreamGraph.RecordClass;
import dev.penstock.testing.simulator.StreamHistory.Reading;
import dev.penstock.testing.simulator.StreamHistory.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * The reference evaluator for one reading. The reading follows the graph of its revision, also
 * through sorts. A window emits it under one revision, from that of its arrival until the next
 * split. Timing selects that revision, so the evaluator searches for one that explains the outputs.
 */
final class StreamEvaluator {
  /** An expected output. */
  private record Delivery(int emitterIndex, int sink, String path) {}

  /** The arrival of the reading at a window. */
  private record WindowInput(int windowIndex, long revision) {}

  /** Where a record of an ingestor or a window arrives under one revision. */
  private record Results(List<Delivery> deliveries, List<WindowInput> windowInputs) {}

  private final StreamHistory history;
  private final StreamRules rules;
  private final Map<List<Object>, Results> resultsBySource = new HashMap<>();

  StreamEvaluator(StreamHistory history, StreamRules rules) {
    this.history = history;
    this.rules = rules;
  }

  /** Returns whether {@code rows} are exactly the outputs that contain {@code reading}. */
  boolean explainsRows(Reading reading, List<Row> rows) {
    RecordClass records = reading.recordClass();
    Results results = evaluateSource(records, records.ingestorIndex(), reading.revision());
    List<Row> remaining = new ArrayList<>(rows);
    return removeDeliveries(results, remaining, revision -> revision == reading.revision())
        && explainsWindows(records, results.windowInputs, remaining);
  }

  private boolean explainsWindows(RecordClass records, List<WindowInput> inputs, List<Row> rows) {
    if (inputs.isEmpty()) {
      return rows.isEmpty();
    }
    int windowIndex = inputs.getFirst().windowIndex;
    long revision = inputs.getFirst().revision;
    do {
      Results results = evaluateSource(records, windowIndex, revision);
      List<Row> remainingRows = new ArrayList<>(rows);
      List<WindowInput> remainingInputs = new ArrayList<>(results.windowInputs);
      remainingInputs.addAll(inputs.subList(1, inputs.size()));
      long emissionRevision = revision;
      if (removeDeliveries(
              results,
              remainingRows,
              label -> isEquivalent(records, windowIndex, label, emissionRevision))
          && explainsWindows(records, remainingInputs, remainingRows)) {
        return true;
      }
      revision++;
    } while (revision <= history.getLastRevision()
        && !rules.mustSplit(revision, records.ingestorIndex(), windowIndex));
    return false;
  }

  /** A window's {@code _revision} may be lower than that of a change elsewhere. */
  private boolean isEquivalent(RecordClass records, int windowIndex, long label, long revision) {
    return label <= revision
        && LongStream.rangeClosed(label + 1, revision)
            .noneMatch(next -> rules.mustSplit(next, records.ingestorIndex(), windowIndex))
        && Set.copyOf(evaluateSource(records, windowIndex, label).deliveries)
            .equals(Set.copyOf(evaluateSource(records, windowIndex, revision).deliveries));
  }

  /** Removes one row for each delivery, and returns whether all exist with one valid revision. */
  private static boolean removeDeliveries(
      Results results, List<Row> rows, LongPredicate isValidRevision) {
    if (results.deliveries.isEmpty()) {
      return true;
    }
    // Through a kept window, a reading can reach a later one twice, and leave it under two
    // revisions.
    for (long revision :
        rows.stream().mapToLong(row -> row.output().revision()).distinct().toArray()) {
      List<Row> remaining = new ArrayList<>(rows);
      if (results.deliveries.stream().allMatch(delivery -> removeRow(remaining, delivery, revision))
          && isValidRevision.test(revision)) {
        rows.clear();
        rows.addAll(remaining);
        return true;
      }
    }
    return false;
  }

  private static boolean removeRow(List<Row> rows, Delivery delivery, long revision) {
    return rows.stream()
        .filter(row -> row.output().revision() == revision && toDelivery(row).equals(delivery))
        .findFirst()
        .map(rows::remove)
        .orElse(false);
  }

  private static Delivery toDelivery(Row row) {
    return new Delivery(
        NodeSpec.getIndex(row.output().nodeId()), StreamNames.getSink(row.output()), row.path());
  }

  private Results evaluateSource(RecordClass records, int sourceIndex, long revision) {
    return resultsBySource.computeIfAbsent(
        List.of(records, sourceIndex, revision),
        _ -> {
          Results results = new Results(new ArrayList<>(), new ArrayList<>());
          StreamNode source = history.getGraph(revision).nodes.get(sourceIndex);
          evaluateConsumers(records, source, revision, source.getTag(), results);
          return results;
        });
  }

  private void evaluateConsumers(
      RecordClass records, StreamNode source, long revision, String path, Results results) {
    for (StreamNode node : history.getGraph(revision).findConsumers(source, records)) {
      if (node.isEmitter()) {
        results.deliveries.add(new Delivery(node.index(), node.parameter(), path));
      } else if (node.hasWindow()) {
        results.windowInputs.add(new WindowInput(node.index(), revision));
      } else {
        evaluateConsumers(records, node, revision, path + node.getTag(), results);
      }
    }
  }
}
