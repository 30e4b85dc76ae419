package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.NodeSpec.Template;
import dev.penstock.testing.simulator.RunHistory.Reading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** The results that records must have, computed one record at a time without the engine. */
final class ExpectedResults {
  /**
   * A record that enters the graph: a reading, or the output of a window.
   *
   * @param reading for a window's output, its first input
   * @param windowIndex the window that emitted it, or 0
   * @param aggregates the fields that the window computed; empty for a reading
   * @param sendIndex increases in the order in which the records of a key enter
   */
  record Entry(
      Reading reading,
      long revision,
      String path,
      int windowIndex,
      List<Object> aggregates,
      int sendIndex) {
    int getIngestorIndex() {
      return reading.ingestorIndex;
    }

    /** Returns the node whose stream has this entry. */
    int getStreamIndex() {
      return windowIndex == 0 ? reading.ingestorIndex : windowIndex;
    }
  }

  /**
   * A copy of {@code entry} at {@code node}.
   *
   * @param path the junction versions that it has passed, and their results
   * @param index increases in evaluation order
   */
  record Arrival(Entry entry, NodeSpec node, String path, int index) {
    boolean isRejected() {
      return node.isolatesRejections() && SimulatedSinks.rejectsValue(entry.reading.value);
    }
  }

  private record Table(int nodeIndex, String name, long revision) {}

  /** {@code value} is 0 for a counter. */
  private record StateKey(Table table, String key, long value) {}

  /** The arrivals at emitters. */
  final List<Arrival> outputs = new ArrayList<>();

  /** The arrivals at window steps. */
  final List<Arrival> windowInputs = new ArrayList<>();

  /** The failed inputs of each node. */
  final Map<Integer, List<Arrival>> failures = new TreeMap<>();

  /** The paths of each entry's copies after each node, in send order. */
  final Map<Entry, Map<Integer, List<String>>> pathsByEntry = new LinkedHashMap<>();

  private final Revisions revisions;
  private final Map<StateKey, Long> state = new HashMap<>();
  private final Map<Table, Table> tablesByVersion = new HashMap<>();
  private final Map<NodeSpec, String> tags = new HashMap<>();
  private int entryCount;
  private int arrivalCount;

  ExpectedResults(Revisions revisions) {
    this.revisions = revisions;
  }

  void addReading(Reading reading) {
    evaluateEntry(
        reading.ingestorIndex,
        new Entry(reading, reading.revision, "", 0, List.of(), entryCount++));
  }

  /** Evaluates the nodes downstream of a window on one of its outputs. */
  void addWindowOutput(Arrival firstInput, long revision, List<Object> aggregates) {
    int index = firstInput.node.index();
    evaluateEntry(
        index,
        new Entry(
            firstInput.entry.reading, revision, firstInput.path, index, aggregates, entryCount++));
  }

  /**
   * Returns the results of {@code entry} for one emitter if the stateless nodes before it are those
   * of {@code revision}.
   */
  ExpectedResults reprocessEntry(Entry entry, int emitterIndex, long revision) {
    ExpectedResults results = new ExpectedResults(revisions);
    results.reprocessNode(
        revisions.getGraph(revision), emitterIndex, entry, pathsByEntry.get(entry));
    return results;
  }

  private List<String> reprocessNode(
      Map<Integer, NodeSpec> graph,
      int index,
      Entry entry,
      Map<Integer, List<String>> storedPaths) {
    NodeSpec node = graph.get(index);
    if (node.isIngestor()
        || node.template() == Template.WINDOW
        || node.steps().stream().anyMatch(StepSpec::hasTable)) {
      return Revisions.isUpstream(graph, entry.getStreamIndex(), node)
          ? storedPaths.getOrDefault(index, List.of())
          : List.of();
    }
    return evaluateInputs(
        graph, node, entry, input -> reprocessNode(graph, input, entry, storedPaths));
  }

  private List<String> evaluateInputs(
      Map<Integer, NodeSpec> graph,
      NodeSpec node,
      Entry entry,
      IntFunction<List<String>> inputPaths) {
    List<String> results = new ArrayList<>();
    for (NodeSpec.Input input : node.inputs()) {
      NodeSpec source = graph.get(input.index());
      // A junction fails on a record before it selects the route.
      for (String path : inputPaths.apply(input.index())) {
        if (input.accepts(source.selectRoute(entry.reading.key, entry.reading.value, path))) {
          results.addAll(evaluateNode(node, entry, path));
        }
      }
    }
    return results;
  }

  private void evaluateEntry(int entryIndex, Entry entry) {
    Map<Integer, NodeSpec> graph = revisions.getGraph(entry.revision);
    Map<Integer, List<String>> paths = new HashMap<>();
    pathsByEntry.put(entry, paths);
    for (NodeSpec node : graph.values()) {
      paths.put(
          node.index(),
          node.index() == entryIndex
              ? List.of(entry.path)
              : evaluateInputs(graph, node, entry, paths::get));
    }
  }

  private List<String> evaluateNode(NodeSpec node, Entry entry, String path) {
    if (node.isEmitter()) {
      outputs.add(new Arrival(entry, node, path, arrivalCount++));
      return List.of();
    }
    if (!node.isJunction()) {
      return List.of(path);
    }
    List<String> paths = List.of(path + tags.computeIfAbsent(node, NodeSpec::getTag));
    Map<StateKey, Long> writes = new HashMap<>();
    for (StepSpec step : node.steps()) {
      if (step.type() == StepSpec.StepType.FAIL
          && !paths.isEmpty()
          && step.dropsValue(entry.reading.value)) {
        failures
            .computeIfAbsent(node.index(), _ -> new ArrayList<>())
            .add(new Arrival(entry, node, path, arrivalCount++));
        return List.of();
      }
      List<String> results = new ArrayList<>();
      for (String input : paths) {
        evaluateStep(node, step, entry, writes).forEach(tag -> results.add(input + tag));
      }
      paths = results;
    }
    state.putAll(writes);
    if (node.template() == Template.WINDOW) {
      paths.forEach(input -> windowInputs.add(new Arrival(entry, node, input, arrivalCount++)));
      return List.of();
    }
    return paths;
  }

  /** Returns what the step appends to the path of each of its outputs. */
  private List<String> evaluateStep(
      NodeSpec node, StepSpec step, Entry entry, Map<StateKey, Long> writes) {
    long value = entry.reading.value;
    if (step.dropsValue(value)) {
      return List.of();
    }
    return switch (step.type()) {
      case FAIL, FILTER, WINDOW -> List.of("");
      case LOOKUP -> List.of(LookupTables.getLabel(step.variant(), value % LookupTables.ID_COUNT));
      case EXPLODE -> {
        List<String> copies = new ArrayList<>();
        while (copies.size() < step.getCopyCount()) {
          copies.add("c" + copies.size());
        }
        yield copies;
      }
      case COUNTER ->
          List.of("n" + addToState(getStateKey(node, step, entry, 0), step.getFactor(), writes));
      case DEDUPLICATE ->
          addToState(getStateKey(node, step, entry, value), 1, writes) == 1
              ? List.of("")
              : List.of();
    };
  }

  private StateKey getStateKey(NodeSpec node, StepSpec step, Entry entry, long value) {
    Table table =
        tablesByVersion.computeIfAbsent(
            new Table(node.index(), step.getName(), entry.revision),
            version ->
                new Table(
                    node.index(),
                    version.name,
                    revisions.findTableStart(entry.revision, node.index(), step)));
    return new StateKey(table, entry.reading.key, value);
  }

  private long addToState(StateKey key, long increment, Map<StateKey, Long> writes) {
    long sum = writes.getOrDefault(key, state.getOrDefault(key, 0L)) + increment;
    writes.put(key, sum);
    return sum;
  }
}
