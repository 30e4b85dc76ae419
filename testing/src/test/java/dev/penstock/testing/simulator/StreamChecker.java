package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.StreamHistory.Reading;
import dev.penstock.testing.simulator.StreamHistory.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Checks the outputs of a {@link StreamCluster} for conservation, ids, revisions and order. */
final class StreamChecker {
  private static final Pattern LAST_COUNTER = Pattern.compile("/(\\d+)v[\\d.]+#(\\d+)$");
  private static final Pattern VERSION_TAG = Pattern.compile("\\d+v\\d+");

  private final StreamHistory history;
  private final StreamRules rules;

  /** The first example of each kind of violation. */
  private final Map<String, String> violations = new LinkedHashMap<>();

  /** The first deliveries at all sinks, in arrival order. */
  private final List<Row> rows = new ArrayList<>();

  /** What each sink and counter has received, in its order. */
  private final Map<Receiver, List<Row>> rowsByReceiver = new LinkedHashMap<>();

  /**
   * One meter at one destination.
   *
   * @param startRevision the revision that created a counter; 0 for a sink
   */
  private record Receiver(String destination, long startRevision, int meter) {}

  private StreamChecker(StreamHistory history) {
    this.history = history;
    rules = new StreamRules(history);
  }

  /** Returns an example of each kind of violation, given that no record is held any longer. */
  static Map<String, String> findViolations(
      StreamHistory history, List<RunHistory.Output> outputs) {
    StreamChecker checker = new StreamChecker(history);
    checker.readSinks(outputs);
    checker.readCounters();
    checker.checkConservation();
    checker.checkRevisions();
    checker.checkRefusals();
    StreamOrderChecker order = new StreamOrderChecker(history, checker.rules, checker.violations);
    StreamWindowChecker windows =
        new StreamWindowChecker(history, checker.rules, checker.violations);
    checker.rowsByReceiver.forEach((receiver, received) -> {
      order.checkRows(receiver.destination, received);
      windows.checkRows(received);
    });
    return checker.violations;
  }

  private void checkRefusals() {
    SortRules sortRules = new SortRules(history, rules);
    history.reorderingRevisions.stream()
        .filter(revision -> !sortRules.mayNeedAllowReorder(revision))
        .forEach(revision ->
            violations.putIfAbsent(
                "P7: a change needs allowReorder without a reason", "revision=" + revision));
  }

  private void readSinks(List<RunHistory.Output> outputs) {
    Map<List<Object>, RunHistory.Output> outputsById = new HashMap<>();
    for (RunHistory.Output output : outputs) {
      RunHistory.Output first =
          outputsById.putIfAbsent(List.of(StreamNames.getSink(output), output.id()), output);
      if (first == null) {
        Row row = history.decodeOutput(output);
        rows.add(row);
        rowsByReceiver
            .computeIfAbsent(
                new Receiver("sink" + StreamNames.getSink(output), 0, row.getMeter()),
                _ -> new ArrayList<>())
            .add(row);
        if (row.windowIndex() == 0) {
          checkRecord(row);
        }
      } else if (first.revision() != output.revision() || !first.fields().equals(output.fields())) {
        violations.putIfAbsent("P4: two outputs share an id", first + " and " + output);
      }
    }
  }

  /** A record has its receipt's id and revision, and the fields of that revision. */
  private void checkRecord(Row row) {
    Reading reading = row.readings().getFirst();
    if (!RunChecker.removeSuffix(row.output().id()).equals(reading.id())
        || row.output().revision() != reading.revision()) {
      violations.computeIfAbsent(
          "P4: id or revision is not the receipt's", _ -> reading + " in " + row);
    }
    if (history.features.contains(StreamFeature.SCHEMA_EDITS)) {
      Map<String, Object> expected = new HashMap<>();
      VERSION_TAG
          .matcher(row.path())
          .results()
          .forEach(tag -> expected.put("f" + tag.group(), reading.seconds()));
      Map<String, Object> actual = new HashMap<>(row.output().fields());
      actual
          .entrySet()
          .removeIf(field -> !field.getKey().startsWith("f") || field.getValue() == null);
      if (!expected.equals(actual)) {
        violations.computeIfAbsent("P5: fields of another revision", _ -> actual + " in " + row);
      }
    }
  }

  /** The counts of a meter are consecutive, and give the order in which a counter saw its rows. */
  private void readCounters() {
    Map<Receiver, NavigableMap<Integer, Row>> rowsByCount = new LinkedHashMap<>();
    for (Row row : rows) {
      Matcher counter = LAST_COUNTER.matcher((String) row.output().fields().get("path"));
      if (counter.find()) {
        int nodeIndex = Integer.parseInt(counter.group(1));
        Receiver receiver =
            new Receiver(
                "counter" + nodeIndex,
                findCounterStart(nodeIndex, row.output().revision()),
                row.getMeter());
        Row other =
            rowsByCount
                .computeIfAbsent(receiver, _ -> new TreeMap<>())
                .putIfAbsent(Integer.parseInt(counter.group(2)), row);
        if (other != null && !other.readings().equals(row.readings())) {
          violations.putIfAbsent("P5: a counter repeats a count", other + " and " + row);
        }
      }
    }
    rowsByCount.forEach((receiver, counted) -> {
      if (counted.lastKey() != counted.size()) {
        violations.putIfAbsent(
            "P5: a counter skips a count",
            "inputCount=%d until %s".formatted(counted.size(), counted.lastEntry().getValue()));
      }
      rowsByReceiver.put(receiver, List.copyOf(counted.values()));
    });
  }

  private long findCounterStart(int nodeIndex, long revision) {
    StreamNode previous = history.getGraph(revision - 1).nodes.get(nodeIndex);
    return previous != null && previous.logic().hasCounter()
        ? findCounterStart(nodeIndex, revision - 1)
        : revision;
  }

  /** Each reading is in exactly one output at each sink and counter of its revision. */
  private void checkConservation() {
    Set<List<Object>> arrivals = new HashSet<>();
    rowsByReceiver.forEach((receiver, received) -> {
      Map<Reading, Row> rowsByReading = new HashMap<>();
      for (Row row : received) {
        for (Reading reading : row.readings()) {
          arrivals.add(List.of(receiver.destination, reading));
          Row other = rowsByReading.put(reading, row);
          if (other != null && !mayBeKept(reading)) {
            violations.computeIfAbsent(
                "P4: a reading counts twice",
                _ -> "%s at %s in %s and %s".formatted(reading, receiver.destination, other, row));
          }
        }
      }
    });
    for (Reading reading : history.readings) {
      for (String destination : listDestinations(reading)) {
        if ((destination.startsWith("sink") || destination.startsWith("counter"))
            && !arrivals.contains(List.of(destination, reading))
            && !mayBeKept(reading)
            && !mayBeDeselected(reading, destination)) {
          violations.computeIfAbsent("P1: a reading is lost", _ -> reading + " at " + destination);
        }
      }
    }
  }

  private Set<String> listDestinations(Reading reading) {
    return history.getGraph(reading.revision()).getHolderPaths(reading.recordClass()).keySet();
  }

  /**
   * A kept window goes to the destinations of its emission, which {@link StreamEvaluator} checks.
   */
  private boolean mayBeKept(Reading reading) {
    return history.keepingRevisions.stream().anyMatch(revision -> revision > reading.revision())
        && listDestinations(reading).stream().anyMatch(name -> name.startsWith("window"));
  }

  /**
   * A window passes the filters and routes of its emission, which {@link StreamEvaluator} checks.
   */
  private boolean mayBeDeselected(Reading reading, String destination) {
    return history.features.contains(StreamFeature.WINDOW_SELECTION)
        && history.graphs.stream()
            .skip(reading.revision())
            .anyMatch(
                graph -> !graph.getHolderPaths(reading.recordClass()).containsKey(destination));
  }

  private void checkRevisions() {
    Map<Reading, List<Row>> rowsByReading = new HashMap<>();
    for (Row row : rows) {
      row.readings()
          .forEach(
              reading -> rowsByReading.computeIfAbsent(reading, _ -> new ArrayList<>()).add(row));
    }
    StreamEvaluator evaluator = new StreamEvaluator(history, rules);
    for (Reading reading : history.readings) {
      List<Row> actual = rowsByReading.getOrDefault(reading, List.of());
      if (!evaluator.explainsRows(reading, actual)) {
        violations.put("P5: no revision explains the outputs", reading + " in " + actual);
        return;
      }
      if (LongStream.rangeClosed(reading.revision() + 1, reading.minRevision())
          .anyMatch(
              revision -> rules.editsIngestor(revision, reading.recordClass().ingestorIndex()))) {
        violations.putIfAbsent("P2: a reading lacks an active change", reading.toString());
      }
    }
  }
}
