package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.NodeSpec.Input;
import dev.penstock.testing.simulator.NodeSpec.Template;
import dev.penstock.testing.simulator.StepSpec.StepType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Generates random graphs and edits: chains, fan-in, diamonds, reroutes, renames and rollbacks.
 * Indexes form tiers, so that no stateful step reads a window: the order in which it would see
 * windows and other records is not visible to clients.
 */
final class EditGenerator {
  private static final int MAX_NODE_COUNT = 16;
  private static final int MAX_INGESTOR_COUNT = 3;
  private static final int MAX_INPUT_COUNT = 2;
  private static final int MAX_STEP_COUNT = 4;
  private static final int MAX_COPY_COUNT = 16;
  private static final int VARIANT_COUNT = 4;
  private static final int FIRST_INNER_INDEX = 1000;
  private static final int FIRST_WINDOW_INDEX = 5000;
  private static final int FIRST_STATELESS_INDEX = 6000;
  private static final int FIRST_EMITTER_INDEX = 10_000;
  private static final int FIRST_WINDOW_EMITTER_INDEX = 20_000;
  private static final List<StepType> STATELESS_TYPES =
      List.of(StepType.FAIL, StepType.FILTER, StepType.LOOKUP, StepType.EXPLODE);
  private static final List<StepType> STATEFUL_TYPES =
      List.of(StepType.COUNTER, StepType.COUNTER, StepType.DEDUPLICATE);

  private final RandomGenerator random;
  private final List<String> dataServers;
  private final Set<Feature> features;
  private final Set<Integer> usedIndexes = new HashSet<>();
  private int siteCount;
  private int destinationCount;

  EditGenerator(RandomGenerator random, List<String> dataServers, Set<Feature> features) {
    this.random = random;
    this.dataServers = dataServers;
    this.features = features;
  }

  NavigableMap<Integer, NodeSpec> createGraph() {
    if (features.contains(Feature.WIDE_FAN_OUT)) {
      return createWideGraph();
    }
    TreeMap<Integer, NodeSpec> graph = new TreeMap<>();
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      addIngestor(graph);
    }
    return limitCopies(() -> {
      TreeMap<Integer, NodeSpec> result = new TreeMap<>(graph);
      for (int count = random.nextInt(1, 6); count > 0; count--) {
        addInnerNode(result);
      }
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        addEmitter(result);
      }
      addBranches(result);
      return result;
    });
  }

  /**
   * Returns the last graph of {@code history} after some edits, or an earlier one. It keeps every
   * ingestor.
   */
  NavigableMap<Integer, NodeSpec> editGraph(
      List<? extends NavigableMap<Integer, NodeSpec>> history) {
    NavigableMap<Integer, NodeSpec> current = history.getLast();
    NavigableMap<Integer, NodeSpec> earlier =
        random.nextBoolean() ? pick(history) : history.get(Math.max(0, history.size() - 2));
    if (random.nextInt(5) == 0 && canRollBack(current, earlier)) {
      return earlier;
    }
    return limitCopies(() -> {
      TreeMap<Integer, NodeSpec> graph = new TreeMap<>(current);
      for (int count = random.nextInt(5) == 0 ? 12 : random.nextInt(1, 3); count > 0; count--) {
        editNode(graph, pick(List.copyOf(graph.values())));
      }
      return graph;
    });
  }

  /**
   * Returns {@code current} with {@code ingestor} deleted or renamed, or with a definition that
   * must replace it.
   */
  NavigableMap<Integer, NodeSpec> endIngestor(
      NavigableMap<Integer, NodeSpec> current, NodeSpec ingestor) {
    return limitCopies(() -> {
      TreeMap<Integer, NodeSpec> graph = new TreeMap<>(current);
      int choice = features.contains(Feature.INGESTOR_REPLACEMENT) ? random.nextInt(4) : 0;
      if (choice == 0 && graph.headMap(FIRST_INNER_INDEX).size() > 1) {
        removeNode(graph, ingestor);
      } else if (choice == 1) {
        int nameIndex = random.nextInt(FIRST_INNER_INDEX / NodeSpec.MAX_SITE_COUNT);
        renameNode(graph, ingestor, nameIndex * NodeSpec.MAX_SITE_COUNT + ingestor.getSiteIndex());
      } else if (choice > 1) {
        put(graph, ingestor.withVariant(pickIngestorVariant()));
      }
      return graph;
    });
  }

  /** Removes every window, which flushes the open ones. */
  NavigableMap<Integer, NodeSpec> removeWindows(NavigableMap<Integer, NodeSpec> current) {
    TreeMap<Integer, NodeSpec> graph = new TreeMap<>(current);
    while (!graph.subMap(FIRST_WINDOW_INDEX, FIRST_STATELESS_INDEX).isEmpty()) {
      removeNode(graph, graph.ceilingEntry(FIRST_WINDOW_INDEX).getValue());
    }
    return graph;
  }

  int pickDestination() {
    return features.contains(Feature.SHARED_SINKS) && destinationCount > 0 && random.nextInt(4) > 0
        ? random.nextInt(Math.max(0, destinationCount - 3), destinationCount) + 1
        : ++destinationCount;
  }

  /**
   * Multiplies each record by diamonds and {@code explode}, and then counts the copies and keeps
   * the first, so that a single lost or failed copy changes every later output of its key.
   */
  private NavigableMap<Integer, NodeSpec> createWideGraph() {
    TreeMap<Integer, NodeSpec> graph = new TreeMap<>();
    addIngestor(graph);
    int diamondCount = pick(List.of(0, 3, 7));
    int explodeLevel = random.nextInt(diamondCount + 1);
    int index = FIRST_INNER_INDEX;
    for (int level = 0; level <= diamondCount; level++) {
      if (level == explodeLevel && diamondCount < 7) {
        StepSpec explode = new StepSpec(StepType.EXPLODE, 128 >> diamondCount);
        appendNode(graph, index++, Template.JUNCTION, 1, List.of(explode, pickStep(StepType.FAIL)));
      }
      if (level < diamondCount) {
        appendNode(graph, index++, Template.RELAY, 1, List.of());
        appendNode(graph, index++, Template.RELAY, 2, List.of());
      }
    }
    appendNode(
        graph,
        index,
        Template.JUNCTION,
        1,
        List.of(pickStep(StepType.COUNTER), pickStep(StepType.DEDUPLICATE)));
    appendNode(graph, FIRST_EMITTER_INDEX, Template.EMITTER, 1, List.of());
    return graph;
  }

  /** Adds a node that reads the last {@code inputCount} nodes. */
  private void appendNode(
      NavigableMap<Integer, NodeSpec> graph,
      int index,
      Template template,
      int inputCount,
      List<StepSpec> steps) {
    List<Input> inputs =
        graph.descendingKeySet().stream().limit(inputCount).map(i -> new Input(i, "")).toList();
    int variant = random.nextInt(12) == 0 ? 1 : 0;
    int destination = template == Template.EMITTER ? pickDestination() : 0;
    put(
        graph,
        new NodeSpec(index, template, inputs, variant, destination, pickPin(), steps, false));
  }

  private boolean canRollBack(
      NavigableMap<Integer, NodeSpec> current, NavigableMap<Integer, NodeSpec> earlier) {
    Map<Integer, NodeSpec> ingestors = current.headMap(FIRST_INNER_INDEX);
    return (features.contains(Feature.INGESTOR_REPLACEMENT)
            || ingestors.size() == earlier.headMap(FIRST_INNER_INDEX).size())
        && ingestors.values().stream()
            .allMatch(node ->
                earlier.containsKey(node.index())
                    && earlier.get(node.index()).getPartitionCount() == node.getPartitionCount());
  }

  /** Repeats {@code generator} until no node receives too many copies of one record. */
  private static NavigableMap<Integer, NodeSpec> limitCopies(
      Supplier<NavigableMap<Integer, NodeSpec>> generator) {
    NavigableMap<Integer, NodeSpec> graph = generator.get();
    // Concurrent edits can exceed the limit, and then a further edit may be unable to meet it.
    for (int attempt = 0; attempt < 100 && countMaxCopies(graph) > MAX_COPY_COUNT; attempt++) {
      graph = generator.get();
    }
    return graph;
  }

  private static int countMaxCopies(NavigableMap<Integer, NodeSpec> graph) {
    Map<Integer, Integer> counts = new HashMap<>();
    for (NodeSpec node : graph.values()) {
      int count = node.inputs().stream().map(Input::index).distinct().mapToInt(counts::get).sum();
      for (StepSpec step : node.steps()) {
        count *= step.getCopyCount();
      }
      counts.put(node.index(), Math.max(1, count));
    }
    return counts.values().stream().reduce(0, Math::max);
  }

  private void editNode(NavigableMap<Integer, NodeSpec> graph, NodeSpec node) {
    switch (random.nextInt(graph.size() < MAX_NODE_COUNT ? 19 : 13)) {
      case 0, 1 -> {
        if (!node.routesCopies()) {
          put(graph, node.withVariant(node.isIngestor() ? node.variant() ^ 1 : pickVariant()));
        }
      }
      case 2, 3 -> pickNode(graph, NodeSpec::isJunction).forEach(n -> put(graph, editSteps(n)));
      case 4, 5, 6 -> rerouteNode(graph, node);
      case 7 -> {
        boolean renames =
            features.contains(Feature.RENAMES) && !node.isIngestor() && random.nextInt(4) > 0;
        put(graph, renames ? node.withOtherName() : node.withPin(pickPin()));
      }
      case 8, 9 ->
          pickNode(graph, other -> other.template() == Template.EMITTER)
              .forEach(emitter -> put(graph, emitter.withDestination(pickDestination())));
      case 10 ->
          pickNode(graph, other -> other.template() == Template.EMITTER)
              .forEach(emitter -> renameNode(graph, emitter, allocateEmitterIndex()));
      case 11, 12 -> {
        if (!node.isIngestor() && node.template() != Template.WINDOW_EMITTER) {
          removeNode(graph, node);
        }
      }
      case 13, 14 -> addInnerNode(graph);
      case 15 -> addEmitter(graph);
      case 16 -> addBranches(graph);
      case 17 -> addCopyRoutes(graph);
      default -> addIngestor(graph);
    }
  }

  private void addIngestor(NavigableMap<Integer, NodeSpec> graph) {
    if (graph.headMap(FIRST_INNER_INDEX).size() < MAX_INGESTOR_COUNT
        && siteCount < NodeSpec.MAX_SITE_COUNT) {
      put(
          graph,
          new NodeSpec(
              siteCount++, Template.INGESTOR, List.of(), pickIngestorVariant(), 0, pickPin()));
    }
  }

  private void addInnerNode(NavigableMap<Integer, NodeSpec> graph) {
    boolean hasWindowConsumers = features.contains(Feature.WINDOW_CONSUMERS);
    if (random.nextInt(hasWindowConsumers ? 3 : 8) == 0) {
      addWindow(graph, pickInputs(graph, FIRST_WINDOW_INDEX));
      return;
    }
    int index =
        hasWindowConsumers && random.nextInt(3) == 0
            ? allocateIndex(FIRST_STATELESS_INDEX, FIRST_EMITTER_INDEX)
            : allocateIndex(FIRST_INNER_INDEX, FIRST_WINDOW_INDEX);
    Template template = random.nextInt(3) == 0 ? Template.RELAY : Template.JUNCTION;
    List<StepSpec> steps = new ArrayList<>();
    for (int count = template == Template.RELAY ? 0 : random.nextInt(1, MAX_STEP_COUNT + 1);
        count > 0;
        count--) {
      addStep(steps, index);
    }
    put(
        graph,
        new NodeSpec(
            index, template, pickInputs(graph, index), pickVariant(), 0, pickPin(), steps, false));
  }

  /** Gives each route of a junction its own window or emitter, and joins them at one sink. */
  private void addBranches(NavigableMap<Integer, NodeSpec> graph) {
    for (NodeSpec junction : pickNode(graph.headMap(FIRST_WINDOW_INDEX), NodeSpec::isJunction)) {
      boolean hasWindows = features.contains(Feature.WINDOW_CONSUMERS) && random.nextBoolean();
      List<Input> branches = new ArrayList<>();
      for (String route : List.of(NodeSpec.SELECTED_ROUTE, NodeSpec.DEFAULT_ROUTE)) {
        Input input = new Input(junction.index(), route);
        branches.add(hasWindows ? new Input(addWindow(graph, List.of(input)), "") : input);
      }
      int destination = pickDestination();
      if (features.contains(Feature.SHARED_SINKS) && random.nextInt(3) > 0) {
        branches.forEach(branch -> addEmitter(graph, List.of(branch), destination));
      } else if (hasWindows) {
        addEmitter(graph, branches, destination);
      }
    }
  }

  /**
   * Divides the copies of an {@code explode} between two emitters of one sink. No other node reads
   * that junction, because {@link ExpectedResults} merges only in the order of the inputs.
   */
  private void addCopyRoutes(NavigableMap<Integer, NodeSpec> graph) {
    if (!features.contains(Feature.SHARED_SINKS)) {
      return;
    }
    int index = allocateIndex(FIRST_STATELESS_INDEX, FIRST_EMITTER_INDEX);
    put(
        graph,
        new NodeSpec(
            index,
            Template.JUNCTION,
            pickInputs(graph, FIRST_WINDOW_INDEX),
            NodeSpec.COPY_ROUTING_VARIANT,
            0,
            pickPin(),
            List.of(pickStep(StepType.EXPLODE)),
            false));
    int destination = pickDestination();
    for (String route : List.of(NodeSpec.SELECTED_ROUTE, NodeSpec.DEFAULT_ROUTE)) {
      addEmitter(graph, List.of(new Input(index, route)), destination);
    }
  }

  /** Returns the window's index. */
  private int addWindow(NavigableMap<Integer, NodeSpec> graph, List<Input> inputs) {
    int index = allocateIndex(FIRST_WINDOW_INDEX, FIRST_STATELESS_INDEX);
    List<StepSpec> steps = new ArrayList<>(List.of(pickStep(StepType.WINDOW)));
    for (int count = random.nextInt(3); count > 0; count--) {
      addStep(steps, index);
    }
    put(graph, new NodeSpec(index, Template.WINDOW, inputs, 0, 0, pickPin(), steps, false));
    int emitterIndex = FIRST_WINDOW_EMITTER_INDEX + index;
    List<Input> window = List.of(new Input(index, ""));
    put(
        graph,
        new NodeSpec(emitterIndex, Template.WINDOW_EMITTER, window, 0, emitterIndex, pickPin()));
    return index;
  }

  private void addEmitter(NavigableMap<Integer, NodeSpec> graph) {
    addEmitter(graph, pickInputs(graph, FIRST_EMITTER_INDEX), pickDestination());
  }

  private void addEmitter(Map<Integer, NodeSpec> graph, List<Input> inputs, int destination) {
    int index = allocateEmitterIndex();
    put(
        graph,
        new NodeSpec(index, Template.EMITTER, inputs, pickVariant(), destination, pickPin()));
  }

  /** Inserts a step before the last one, unless its name is taken. */
  private void addStep(List<StepSpec> steps, int nodeIndex) {
    boolean isStateful = nodeIndex < FIRST_STATELESS_INDEX && random.nextInt(5) < 2;
    StepSpec step = pickStep(pick(isStateful ? STATEFUL_TYPES : STATELESS_TYPES));
    if (steps.stream().noneMatch(other -> other.getName().equals(step.getName()))) {
      steps.add(random.nextInt(Math.max(1, steps.size())), step);
    }
  }

  private NodeSpec editSteps(NodeSpec junction) {
    List<StepSpec> steps = new ArrayList<>(junction.steps());
    int stepIndex = random.nextInt(steps.size());
    StepSpec step = steps.get(stepIndex);
    int choice = features.contains(Feature.STATE_EDITS) ? random.nextInt(4) : 0;
    if (choice == 0) {
      int variant = step.hasTable() || step.isSort() ? step.variant() ^ 1 : pickVariant();
      steps.set(stepIndex, new StepSpec(step.type(), variant));
    } else if (choice == 1) {
      steps.set(stepIndex, pickStep(step.type()));
    } else if (choice == 2 && steps.size() > 1 && step.type() != StepType.WINDOW) {
      steps.remove(stepIndex);
    } else if (steps.size() < MAX_STEP_COUNT) {
      addStep(steps, junction.index());
    }
    boolean hasDistinctNames =
        steps.stream().map(StepSpec::getName).distinct().count() == steps.size();
    return hasDistinctNames ? junction.withSteps(steps) : junction;
  }

  private void rerouteNode(NavigableMap<Integer, NodeSpec> graph, NodeSpec node) {
    if (!node.isIngestor() && node.template() != Template.WINDOW_EMITTER) {
      put(graph, node.withInputs(pickInputs(graph, node.index())));
    }
  }

  private void renameNode(NavigableMap<Integer, NodeSpec> graph, NodeSpec node, int newIndex) {
    graph.remove(node.index());
    put(graph, node.withIndex(newIndex).withPin(pickPin()));
    graph.replaceAll((_, consumer) ->
        consumer.withInputs(
            consumer.inputs().stream()
                .map(input ->
                    input.index() == node.index() ? new Input(newIndex, input.route()) : input)
                .toList()));
  }

  private void removeNode(NavigableMap<Integer, NodeSpec> graph, NodeSpec node) {
    graph.remove(node.index());
    graph.remove(FIRST_WINDOW_EMITTER_INDEX + node.index());
    for (NodeSpec consumer : List.copyOf(graph.values())) {
      if (consumer.inputs().stream().anyMatch(input -> input.index() == node.index())) {
        rerouteNode(graph, consumer);
      }
    }
  }

  private List<Input> pickInputs(NavigableMap<Integer, NodeSpec> graph, int consumerIndex) {
    boolean canReadWindows =
        features.contains(Feature.WINDOW_CONSUMERS) && consumerIndex >= FIRST_STATELESS_INDEX;
    int bound = Math.min(consumerIndex, canReadWindows ? FIRST_EMITTER_INDEX : FIRST_WINDOW_INDEX);
    List<NodeSpec> candidates = new ArrayList<>(graph.headMap(bound).values());
    candidates.removeIf(NodeSpec::routesCopies);
    List<Input> inputs = new ArrayList<>();
    for (int count = random.nextInt(1, MAX_INPUT_COUNT + 1);
        count > 0 && !candidates.isEmpty();
        count--) {
      // The larger of two draws prefers long chains.
      int firstDraw = random.nextInt(candidates.size());
      NodeSpec source = candidates.remove(Math.max(firstDraw, random.nextInt(candidates.size())));
      List<String> routes =
          source.template() == Template.JUNCTION
              ? pick(
                  List.of(
                      List.of(""),
                      List.of(NodeSpec.SELECTED_ROUTE),
                      List.of(NodeSpec.DEFAULT_ROUTE),
                      List.of(NodeSpec.DEFAULT_ROUTE, NodeSpec.SELECTED_ROUTE)))
              : List.of("");
      routes.forEach(route -> inputs.add(new Input(source.index(), route)));
    }
    return inputs;
  }

  /** Returns one matching node, or none. */
  private List<NodeSpec> pickNode(Map<Integer, NodeSpec> graph, Predicate<NodeSpec> filter) {
    List<NodeSpec> nodes = graph.values().stream().filter(filter).toList();
    return nodes.isEmpty() ? nodes : List.of(pick(nodes));
  }

  private int allocateEmitterIndex() {
    return allocateIndex(FIRST_EMITTER_INDEX, FIRST_WINDOW_EMITTER_INDEX);
  }

  private int allocateIndex(int origin, int bound) {
    int index;
    do {
      index = random.nextInt(origin, bound);
    } while (!usedIndexes.add(index));
    return index;
  }

  private StepSpec pickStep(StepType type) {
    boolean isSort =
        type == StepType.WINDOW && features.contains(Feature.SORTS) && random.nextBoolean();
    return new StepSpec(type, pickVariant() + (isSort ? StepSpec.MIN_SORT_VARIANT : 0));
  }

  private int pickVariant() {
    return random.nextInt(VARIANT_COUNT);
  }

  int pickIngestorVariant() {
    return random.nextInt(2 * NodeSpec.MAX_PARTITION_COUNT);
  }

  private String pickPin() {
    return random.nextInt(3) == 0 ? pick(dataServers) : "";
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static void put(Map<Integer, NodeSpec> graph, NodeSpec node) {
    graph.put(node.index(), node);
  }
}
