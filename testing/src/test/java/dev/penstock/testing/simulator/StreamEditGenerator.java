package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.StreamNode.createInputs;

import dev.penstock.testing.simulator.NodeSpec.Input;
import dev.penstock.testing.simulator.StreamGraph.RecordClass;
import dev.penstock.testing.simulator.StreamNode.Holder;
import dev.penstock.testing.simulator.StreamNode.Selector;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the graphs of a {@link StreamRun}: edits around sorts, windows and state. */
final class StreamEditGenerator {
  private static final int FIRST_INNER_INDEX = 10;
  private static final int FIRST_EMITTER_INDEX = 1000;
  private static final int MAX_NODE_COUNT = 14;
  private static final StreamNode.Logic EMPTY_LOGIC = StreamNode.Logic.EMPTY;

  private final RandomGenerator random;
  private final List<String> dataServers;
  private final Set<StreamFeature> features;
  private StreamGraph graph = new StreamGraph(List.of());
  private int emitterCount;
  private int sinkCount;

  StreamEditGenerator(
      RandomGenerator random, List<String> dataServers, Set<StreamFeature> features) {
    this.random = random;
    this.dataServers = dataServers;
    this.features = features;
  }

  StreamGraph createGraph() {
    int[] ingestorIndexes = IntStream.range(0, random.nextInt(1, 4)).toArray();
    for (int index : ingestorIndexes) {
      putNode(StreamNode.createIngestor(index, random.nextInt(1, 4)));
    }
    int holderIndex = FIRST_EMITTER_INDEX / 2;
    putNode(
        StreamNode.createJunction(
            holderIndex, createInputs(ingestorIndexes), EMPTY_LOGIC.withHolder(pickHolder())));
    addEmitter(createInputs(holderIndex), ++sinkCount);
    for (int count = random.nextInt(8); count > 0; count--) {
      applyValidEdit(graph, () -> applyAnyEdit(/* additionPercentage= */ 70));
    }
    return graph;
  }

  /** Returns an edit of the last of {@code graphs}, or an earlier one. */
  StreamGraph editGraph(List<StreamGraph> graphs) {
    StreamGraph earlier =
        random.nextBoolean() ? pick(graphs) : graphs.get(Math.max(0, graphs.size() - 2));
    if (random.nextInt(5) == 0 && !earlier.nodes.equals(graphs.getLast().nodes)) {
      return earlier;
    }
    int editCount = random.nextInt(3) == 0 ? random.nextInt(2, 5) : 1;
    applyValidEdit(
        graphs.getLast(),
        () -> {
          for (int i = 0; i < editCount && hasValidEdges(); i++) {
            applyAnyEdit(/* additionPercentage= */ 25);
          }
        });
    return graph;
  }

  private void applyValidEdit(StreamGraph base, Runnable edit) {
    int baseEmitterCount = emitterCount;
    int baseSinkCount = sinkCount;
    do {
      graph = new StreamGraph(base.nodes.values());
      emitterCount = baseEmitterCount;
      sinkCount = baseSinkCount;
      edit.run();
      // The checker learns the order of a counter's inputs from an emitter that reads it directly.
      for (StreamNode counter : graph.findNodes(node -> node.logic().hasCounter())) {
        Input input = new Input(counter.index(), "");
        if (graph.findNodes(node -> node.isEmitter() && node.inputs().contains(input)).isEmpty()) {
          addEmitter(List.of(input), ++sinkCount);
        }
      }
    } while (graph.nodes.equals(base.nodes) || !isValid());
  }

  private void applyAnyEdit(int additionPercentage) {
    if (features.contains(StreamFeature.KEYED_RELAYS) && random.nextInt(4) == 0) {
      editAny(node -> !node.inputs().isEmpty(), this::shuffleInputs);
    } else if (features.contains(StreamFeature.SWAPS) && random.nextBoolean()) {
      reorderNodes(additionPercentage);
    } else if (features.contains(StreamFeature.INGESTOR_REPLACEMENT) && random.nextInt(12) == 0) {
      putNode(StreamNode.createIngestor(pick(graph.listIngestorIndexes()), random.nextInt(1, 4)));
    } else if (random.nextInt(100) < additionPercentage) {
      addNodes();
    } else {
      editNode();
    }
  }

  private void reorderNodes(int additionPercentage) {
    if (random.nextInt(100) < additionPercentage) {
      editAny(node -> !node.inputs().isEmpty(), this::insertReplicatedRelay);
    } else if (random.nextInt(5) == 0) {
      editAny(
          node -> node.inputs().size() > 1,
          node -> putNode(node.withInputs(node.inputs().reversed())));
    } else {
      editAny(StreamNode::isInner, this::swapWithUpstreamNode);
    }
  }

  /** Exchanges the inputs and the consumers of two nodes on one path. */
  private void swapWithUpstreamNode(StreamNode second) {
    editAny(
        node -> node.isInner() && graph.isUpstream(node.index(), second),
        first -> {
          Map<Integer, StreamNode> counterparts =
              Map.of(first.index(), second, second.index(), first);
          for (StreamNode node : List.copyOf(graph.nodes.values())) {
            putNode(
                node.withInputs(
                    counterparts.getOrDefault(node.index(), node).inputs().stream()
                        .map(input ->
                            counterparts.containsKey(input.index())
                                ? new Input(counterparts.get(input.index()).index(), "")
                                : input)
                        .toList()));
          }
          if (random.nextInt(3) == 0) {
            insertHolder(graph.nodes.get(first.index()));
          }
        });
  }

  private void insertHolder(StreamNode consumer) {
    int index = allocateIndex(consumer.inputs(), consumer.index());
    putNode(
        StreamNode.createJunction(index, consumer.inputs(), EMPTY_LOGIC.withHolder(pickHolder())));
    putNode(consumer.withInputs(createInputs(index)));
  }

  private void insertReplicatedRelay(StreamNode consumer) {
    int index = allocateIndex(consumer.inputs(), consumer.index());
    putNode(StreamNode.createReplicatedRelay(index, consumer.inputs()));
    putNode(consumer.withInputs(createInputs(index)));
  }

  private void addNodes() {
    switch (random.nextInt(7)) {
      case 0, 1 -> editAny(node -> !node.inputs().isEmpty(), this::insertNode);
      case 2 -> addEmitter(pickInputs(FIRST_EMITTER_INDEX), pickSink());
      case 3 -> insertNode(addEmitter(pickInputs(FIRST_EMITTER_INDEX), pickSink()));
      case 4 ->
          editAny(
              StreamNode::hasHolder,
              node -> addEmitter(createInputs(copyHolder(node, node.inputs())), ++sinkCount));
      case 5 -> editAny(StreamNode::isStateful, this::addCanary);
      default -> editAny(StreamNode::isEmitter, this::shareSink);
    }
  }

  private void editNode() {
    switch (random.nextInt(17)) {
      case 0, 1 -> editLogic(StreamNode::isJunction, StreamNode.Logic::withNextVersion);
      case 2 -> editLogic(StreamNode::hasHolder, logic -> logic.withHolder(pickHolder()));
      case 3 ->
          editLogic(
              StreamNode::isJunction,
              logic ->
                  features.contains(StreamFeature.COUNTERS) && random.nextBoolean()
                      ? logic.withCounter(!logic.hasCounter())
                      : logic.withHolder(
                          logic.holder() == Holder.NONE ? pickHolder() : Holder.NONE));
      case 4 ->
          editLogic(
              StreamNode::isJunction,
              logic ->
                  logic.withFilter(logic.filter() == Selector.ALL ? pickSelector() : Selector.ALL));
      case 5, 6 ->
          editLogic(
              node -> node.logic().route() != Selector.ALL,
              logic -> logic.withRoute(pickSelector()));
      case 7, 8 -> editAny(node -> !node.inputs().isEmpty(), this::rerouteNode);
      case 9 -> editAny(StreamNode::isStateful, this::rerouteWithNewSinks);
      case 10, 11 -> editAny(StreamNode::hasHolder, this::promoteOtherHolder);
      case 12, 13 -> editAny(node -> !node.inputs().isEmpty(), this::removeNode);
      case 14 -> editAny(StreamNode::isEmitter, node -> putNode(node.withSink(pickSink())));
      case 15 -> editAny(StreamNode::isEmitter, this::replaceEmitter);
      default -> editAny(_ -> true, node -> putNode(node.withPin(pick(dataServers))));
    }
  }

  private void insertNode(StreamNode consumer) {
    int index = allocateIndex(consumer.inputs(), consumer.index());
    boolean hasCounter = features.contains(StreamFeature.COUNTERS) && random.nextBoolean();
    Holder holder = random.nextInt(hasCounter ? 5 : 2) == 0 ? pickHolder() : Holder.NONE;
    putNode(
        random.nextInt(8) == 0
            ? StreamNode.createReplicatedRelay(index, consumer.inputs())
            : StreamNode.createJunction(
                index, consumer.inputs(), EMPTY_LOGIC.withHolder(holder).withCounter(hasCounter)));
    putNode(consumer.withInputs(createInputs(index)));
  }

  /** Inserts a keyed relay before {@code node}, or repartitions it if it is one. */
  private void shuffleInputs(StreamNode node) {
    int index = node.isKeyedRelay() ? node.index() : allocateIndex(node.inputs(), node.index());
    putNode(node.withInputs(createInputs(index)));
    putNode(
        new StreamNode(
            index,
            StreamNode.Kind.KEYED_RELAY,
            node.inputs(),
            random.nextInt(1, 6),
            EMPTY_LOGIC,
            ""));
  }

  /** Returns the index of a new junction with the next version of {@code original}. */
  private int copyHolder(StreamNode original, List<Input> inputs) {
    int index = allocateIndex(inputs, original.index());
    putNode(StreamNode.createJunction(index, inputs, original.logic().withNextVersion()));
    return index;
  }

  /** Gives {@code consumer} the default route of a new junction, and returns the other route. */
  private List<Input> insertRouter(StreamNode consumer) {
    int index = allocateIndex(consumer.inputs(), consumer.index());
    putNode(
        StreamNode.createJunction(index, consumer.inputs(), EMPTY_LOGIC.withRoute(pickSelector())));
    putNode(consumer.withInputs(List.of(new Input(index, NodeSpec.DEFAULT_ROUTE))));
    return List.of(new Input(index, NodeSpec.SELECTED_ROUTE));
  }

  private void addCanary(StreamNode stable) {
    int canaryIndex = copyHolder(stable, insertRouter(stable));
    for (StreamNode consumer : graph.findNodes(node -> node.readsNode(stable.index()))) {
      if (consumer.isEmitter() && random.nextInt(3) == 0) {
        addEmitter(createInputs(canaryIndex), consumer.parameter());
      } else {
        replaceInput(consumer, stable, createInputs(stable.index(), canaryIndex));
      }
    }
  }

  private void shareSink(StreamNode emitter) {
    addEmitter(insertRouter(emitter), emitter.parameter());
  }

  private void rerouteNode(StreamNode node) {
    putNode(node.withInputs(pickInputs(node.index())));
  }

  private void rerouteWithNewSinks(StreamNode junction) {
    rerouteNode(junction);
    if (graph.hasCycle()) {
      return;
    }
    graph.findDownstream(junction.index()).stream()
        .filter(StreamNode::isEmitter)
        .forEach(emitter -> putNode(emitter.withSink(++sinkCount)));
  }

  private void promoteOtherHolder(StreamNode old) {
    editAny(
        node -> node.hasHolder() && node.index() != old.index(),
        successor -> {
          replaceInputs(old, createInputs(successor.index()));
          if (random.nextBoolean()) {
            graph.nodes.remove(old.index());
          }
        });
  }

  private void removeNode(StreamNode node) {
    graph.nodes.remove(node.index());
    replaceInputs(node, node.inputs());
  }

  private void replaceEmitter(StreamNode old) {
    graph.nodes.remove(old.index());
    addEmitter(random.nextBoolean() ? old.inputs() : pickInputs(old.index()), old.parameter());
  }

  private void replaceInputs(StreamNode source, List<Input> replacements) {
    graph
        .findNodes(node -> node.readsNode(source.index()))
        .forEach(consumer -> replaceInput(consumer, source, replacements));
  }

  private void replaceInput(StreamNode consumer, StreamNode source, List<Input> replacements) {
    putNode(
        consumer.withInputs(
            consumer.inputs().stream()
                .flatMap(input ->
                    input.index() == source.index() ? replacements.stream() : Stream.of(input))
                .toList()));
  }

  private StreamNode addEmitter(List<Input> inputs, int sink) {
    StreamNode emitter =
        StreamNode.createEmitter(FIRST_EMITTER_INDEX + emitterCount++, inputs, sink);
    putNode(emitter);
    return emitter;
  }

  private List<Input> pickInputs(int consumerIndex) {
    List<StreamNode> sources =
        graph.findNodes(node -> mayRead(consumerIndex, node.index()) && !node.isEmitter());
    return Stream.generate(() -> pick(sources))
        .limit(random.nextInt(3) == 0 ? 3 : 1)
        .distinct()
        .map(source ->
            new Input(
                source.index(),
                source.logic().route() == Selector.ALL
                    ? ""
                    : pick(List.of("", NodeSpec.SELECTED_ROUTE, NodeSpec.DEFAULT_ROUTE))))
        .toList();
  }

  /** Returns an unused index. The graph is invalid if none is between the inputs and the bound. */
  private int allocateIndex(List<Input> inputs, int consumerIndex) {
    int origin =
        inputs.stream().mapToInt(input -> input.index() + 1).reduce(FIRST_INNER_INDEX, Math::max);
    int bound = Math.min(consumerIndex, FIRST_EMITTER_INDEX - 100);
    int index = origin < bound ? random.nextInt(origin, bound) : origin;
    while (graph.nodes.containsKey(index)) {
      index++;
    }
    return index;
  }

  private int pickSink() {
    return random.nextBoolean() ? ++sinkCount : random.nextInt(sinkCount) + 1;
  }

  private Holder pickHolder() {
    return pick(
        Arrays.stream(Holder.values())
            .filter(holder ->
                (holder.isSort() && features.contains(StreamFeature.SORTS))
                    || (holder.isWindow() && features.contains(StreamFeature.WINDOWS)))
            .toList());
  }

  private Selector pickSelector() {
    return pick(
        Arrays.stream(Selector.values())
            .filter(selector -> selector != Selector.ALL)
            .filter(selector ->
                !selector.dividesKeys() || features.contains(StreamFeature.RECORD_SELECTION))
            .toList());
  }

  private boolean hasValidEdges() {
    return !graph.hasCycle()
        && graph.nodes.values().stream()
            .allMatch(node -> node.inputs().stream().allMatch(input -> isValidEdge(input, node)));
  }

  private boolean mayRead(int consumerIndex, int sourceIndex) {
    return sourceIndex < consumerIndex || features.contains(StreamFeature.SWAPS);
  }

  private boolean isValidEdge(Input input, StreamNode consumer) {
    StreamNode source = graph.nodes.get(input.index());
    return mayRead(consumer.index(), input.index())
        && (input.route().isEmpty()
            || (source.logic().route() != Selector.ALL
                && !consumer.inputs().contains(new Input(input.index(), ""))));
  }

  /** A reading reaches each destination at most once, and is punctual at each sort. */
  private boolean isValid() {
    if (graph.nodes.size() > MAX_NODE_COUNT
        || !hasValidEdges()
        || !graph.findNodes(StreamNode::hasWindow).stream().allMatch(this::hasValidConsumers)) {
      return false;
    }
    for (int meter = 0; meter < StreamGraph.METER_COUNT; meter++) {
      List<RecordClass> classes = StreamGraph.listClasses(graph.listIngestorIndexes(), meter);
      if (classes.stream()
              .flatMap(records -> graph.getHolderPaths(records).values().stream())
              .anyMatch(paths -> paths.size() > 1)
          || graph.findNodes(StreamNode::hasSort).stream()
              .anyMatch(sort -> graph.hasMixedPaths(classes, sort.getHolderName()))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether all readings of each output of {@code window} belong on the same paths. */
  private boolean hasValidConsumers(StreamNode window) {
    Predicate<Selector> isAllowed =
        selector ->
            selector == Selector.ALL
                || (!selector.dividesKeys() && features.contains(StreamFeature.WINDOW_SELECTION));
    boolean hasSortedOutputs =
        Collections.disjoint(
            features,
            Set.of(StreamFeature.DISORDER, StreamFeature.KEPT_WINDOWS, StreamFeature.SHARED_KEYS));
    return window.logic().route() == Selector.ALL
        && graph.findDownstream(window.index()).stream()
            .allMatch(node ->
                isAllowed.test(node.logic().filter())
                    && isAllowed.test(node.logic().route())
                    && (!node.hasSort() || hasSortedOutputs)
                    && (!node.hasWindow()
                        || node.logic().holder().seconds >= window.logic().holder().seconds));
  }

  private void editLogic(Predicate<StreamNode> filter, UnaryOperator<StreamNode.Logic> edit) {
    editAny(filter, node -> putNode(node.withLogic(edit.apply(node.logic()))));
  }

  /** Passes one node that matches {@code filter} to {@code edit}, if there is any. */
  private void editAny(Predicate<StreamNode> filter, Consumer<StreamNode> edit) {
    List<StreamNode> nodes = graph.findNodes(filter);
    if (!nodes.isEmpty()) {
      edit.accept(pick(nodes));
    }
  }

  private void putNode(StreamNode node) {
    graph.nodes.put(node.index(), node);
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
