package dev.penstock.testing.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The documented rules for what a change does to held records, computed without the planner. */
final class StreamRules {
  private final StreamHistory history;
  private final Map<List<Object>, Boolean> answersByQuery = new HashMap<>();

  StreamRules(StreamHistory history) {
    this.history = history;
  }

  /** Returns whether the change of {@code revision} edits an ingestor's flow through a node. */
  boolean editsFlow(long revision, int ingestorIndex, int nodeIndex) {
    return memoizeAnswer(
        List.of("editsFlow", revision, ingestorIndex, nodeIndex),
        () ->
            !history
                .getGraph(revision - 1)
                .describeFlow(ingestorIndex, nodeIndex)
                .equals(history.getGraph(revision).describeFlow(ingestorIndex, nodeIndex)));
  }

  /** Returns whether the change of {@code revision} edits any flow of an ingestor. */
  boolean editsIngestor(long revision, int ingestorIndex) {
    return memoizeAnswer(
        List.of("editsIngestor", revision, ingestorIndex),
        () ->
            history.getGraph(revision).findEdits(history.getGraph(revision - 1)).keySet().stream()
                .anyMatch(nodeIndex -> editsFlow(revision, ingestorIndex, nodeIndex)));
  }

  /** Returns whether no window may hold an ingestor's records from both sides of a change. */
  boolean mustSplit(long revision, int ingestorIndex, int windowIndex) {
    return memoizeAnswer(
        List.of("mustSplit", revision, ingestorIndex, windowIndex),
        () -> {
          StreamGraph before = history.getGraph(revision - 1);
          if (editsHolder(revision, windowIndex)) {
            return true;
          }
          if (history.keepingRevisions.contains(revision)) {
            return false;
          }
          // A change that only connects an ingestor splits nothing, although a kept window can have
          // its records.
          return before.isUpstream(ingestorIndex, before.nodes.get(windowIndex))
              && (editsFlow(revision, ingestorIndex, windowIndex)
                  || changesDestinations(
                      revision, windowIndex, before.findDestinations(ingestorIndex)));
        });
  }

  /** Returns whether a change has any reason to split the windows of a junction. */
  boolean maySplit(long revision, int windowIndex) {
    if (history.keepingRevisions.contains(revision) && !editsHolder(revision, windowIndex)) {
      return false;
    }
    Set<String> formerDestinations =
        history.graphs.subList(0, (int) revision).stream()
            .flatMap(graph -> graph.nodes.values().stream())
            .flatMap(node -> node.listDestinations().stream())
            .collect(Collectors.toSet());
    return isInScope(revision, windowIndex)
        || changesDestinations(revision, windowIndex, formerDestinations)
        || editsBypassedPath(revision, windowIndex);
  }

  /** Returns whether a change edits the way from a window to a destination that has had another. */
  private boolean editsBypassedPath(long revision, int windowIndex) {
    return streamDownstream(revision, windowIndex)
        .filter(node ->
            history.graphs.subList(0, (int) revision + 1).stream()
                .anyMatch(earlier ->
                    node.listDestinations().stream()
                        .anyMatch(name -> earlier.hasBypass(windowIndex, name))))
        .anyMatch(node ->
            history.getGraph(revision).listIngestorIndexes().stream()
                .anyMatch(index -> editsFlow(revision, index, node.index())));
  }

  /**
   * Returns whether a change removes or repartitions a sort, or has a step behind it in scope that
   * cannot take its held records.
   */
  boolean mayDrain(long revision, int sortIndex) {
    return memoizeAnswer(
        List.of("mayDrain", revision, sortIndex),
        () ->
            mayDrainInOrder(revision, sortIndex)
                || (hasDrainReason(revision, sortIndex) && prefersDrain(revision, sortIndex)));
  }

  /** Returns whether such a drain is no choice, so that it can need allowReorder. */
  boolean mayDrainInOrder(long revision, int sortIndex) {
    return hasDrainReason(revision, sortIndex) && !mustHold(revision, sortIndex);
  }

  /**
   * Before a window or a sort in scope, a sort drains with allowReorder, or if no sink or counter
   * would observe that.
   */
  private boolean prefersDrain(long revision, int sortIndex) {
    StreamGraph graph = history.getGraph(revision);
    return (history.reorderingRevisions.contains(revision)
            || !hasObserver(graph, graph.nodes.get(sortIndex)))
        && graph.findDownstream(sortIndex).stream()
            .filter(StreamNode::hasHolder)
            .anyMatch(node ->
                isInScope(revision, node.index())
                    || (node.hasWindow() && maySplit(revision, node.index())));
  }

  /**
   * Returns whether a change keeps all nodes but emitters with their edges and stateful steps, and
   * each node behind the sort can take its held records.
   */
  private boolean mustHold(long revision, int sortIndex) {
    StreamGraph before = history.getGraph(revision - 1);
    StreamGraph after = history.getGraph(revision);
    return !history.renamingRevisions.contains(revision)
        && describeStructure(before).equals(describeStructure(after))
        && after.findDownstream(sortIndex).stream()
            .allMatch(node -> takesHeldRecords(revision, node, sortIndex));
  }

  /** Returns whether a sink or a counter gets the outputs of {@code source} without a holder. */
  private static boolean hasObserver(StreamGraph graph, StreamNode source) {
    return source.isEmitter()
        || source.logic().hasCounter()
        || graph.findNodes(node -> node.readsNode(source.index()) && !node.hasHolder()).stream()
            .anyMatch(node -> hasObserver(graph, node));
  }

  private static Stream<StreamNode> streamInputStreams(StreamGraph graph, StreamNode node) {
    return node.inputs().stream()
        .map(input -> graph.nodes.get(input.index()))
        .flatMap(source ->
            source.isInner() && !source.hasHolder() && !source.isKeyedRelay()
                ? streamInputStreams(graph, source)
                : Stream.of(source));
  }

  private static List<List<Object>> describeStructure(StreamGraph graph) {
    return graph.findNodes(node -> !node.isEmitter()).stream()
        .map(node ->
            List.of(
                node.index(),
                node.kind(),
                node.inputs(),
                node.parameter(),
                node.logic().holder(),
                node.logic().hasCounter()))
        .toList();
  }

  private boolean takesHeldRecords(long revision, StreamNode node, int sortIndex) {
    StreamGraph graph = history.getGraph(revision);
    if ((node.hasHolder() || node.isKeyedRelay())
        && streamInputStreams(graph, node).distinct().count() > 1) {
      return false;
    }
    boolean isUnchanged =
        !isInScope(revision, node.index())
            || (node.logic()
                    .equals(
                        history
                            .getGraph(revision - 1)
                            .nodes
                            .getOrDefault(node.index(), node)
                            .logic())
                && !history.features.contains(StreamFeature.SCHEMA_EDITS));
    if (node.hasWindow()) {
      return (isUnchanged || !history.keepingRevisions.contains(revision))
          && !node.logic().hasCounter()
          && graph.findDownstream(node.index()).stream()
              .noneMatch(later -> later.isStateful() || later.isKeyedRelay());
    }
    return node.hasSort()
        ? isUnchanged
        : !node.logic().hasCounter() || readsOnlySort(revision, node.index(), sortIndex);
  }

  private boolean hasDrainReason(long revision, int sortIndex) {
    return Stream.of(history.getGraph(revision - 1), history.getGraph(revision))
            .map(graph -> graph.nodes.get(sortIndex))
            .anyMatch(node -> node == null || !node.hasSort())
        || mayRepartition(revision, sortIndex)
        || Stream.of(history.getGraph(revision - 1), history.getGraph(revision))
            .flatMap(graph ->
                graph
                    .findNodes(node ->
                        graph.isUpstream(sortIndex, node)
                            && (node.hasHolder()
                                || node.isKeyedRelay()
                                || (node.logic().hasCounter()
                                    && !readsOnlySort(revision, node.index(), sortIndex))))
                    .stream())
            .anyMatch(node ->
                history.renamingRevisions.contains(revision)
                    || isInScope(revision, node.index())
                    || sharesPathWithRepartitionedRelay(revision, node)
                    || (node.hasWindow() && maySplit(revision, node.index()))
                    || ((node.hasSort() || node.isKeyedRelay())
                        && node.index() != sortIndex
                        && hasConsumerInScope(revision, node.index())));
  }

  /**
   * Returns whether a node has no other stream than that of the sort, before and after a change.
   */
  private boolean readsOnlySort(long revision, int nodeIndex, int sortIndex) {
    return Stream.of(history.getGraph(revision - 1), history.getGraph(revision))
        .allMatch(graph ->
            !graph.nodes.containsKey(nodeIndex)
                || readsOnlySort(graph, graph.nodes.get(nodeIndex), sortIndex));
  }

  private static boolean readsOnlySort(StreamGraph graph, StreamNode node, int sortIndex) {
    return node.index() == sortIndex
        || (!node.hasHolder()
            && !node.isKeyedRelay()
            && node.isInner()
            && node.inputs().stream()
                .allMatch(
                    input -> readsOnlySort(graph, graph.nodes.get(input.index()), sortIndex)));
  }

  /** A sort drains when it gets another number of instances. */
  private boolean mayRepartition(long revision, int sortIndex) {
    return !listUpstreamCounts(revision - 1, sortIndex)
        .equals(listUpstreamCounts(revision, sortIndex));
  }

  /**
   * Returns the partition counts of the streams before a node by their index, with 0 for a window
   * or sort.
   */
  private Map<Integer, Integer> listUpstreamCounts(long revision, int nodeIndex) {
    StreamGraph graph = history.getGraph(revision);
    StreamNode consumer = graph.nodes.get(nodeIndex);
    return graph
        .findNodes(node ->
            consumer != null
                && (node.isKeyedRelay()
                    || node.hasHolder()
                    || node.kind() == StreamNode.Kind.INGESTOR)
                && graph.isUpstream(node.index(), consumer))
        .stream()
        .collect(Collectors.toMap(StreamNode::index, StreamNode::parameter));
  }

  private boolean sharesPathWithRepartitionedRelay(long revision, StreamNode node) {
    StreamGraph graph = history.getGraph(revision);
    return graph.findNodes(StreamNode::isKeyedRelay).stream()
        .filter(relay ->
            history.getGraph(revision - 1).nodes.getOrDefault(relay.index(), relay).parameter()
                != relay.parameter())
        .anyMatch(relay ->
            relay.index() == node.index()
                || graph.isUpstream(relay.index(), node)
                || graph.isUpstream(node.index(), relay));
  }

  /** Such a change gives the stream of a sort a barrier, and so has that stream in scope. */
  private boolean hasConsumerInScope(long revision, int sortIndex) {
    return streamDownstream(revision, sortIndex)
        .anyMatch(node ->
            isInScope(revision, node.index())
                || history.redirectedIndexesByRevision.getOrDefault(revision, 0) == node.index());
  }

  /** The consumers of a split window are in scope too. */
  private boolean isInScope(long revision, int nodeIndex) {
    StreamGraph graph = history.getGraph(revision);
    StreamNode node = graph.nodes.get(nodeIndex);
    return node == null
        || graph.listIngestorIndexes().stream()
            .anyMatch(ingestorIndex -> editsFlow(revision, ingestorIndex, nodeIndex))
        || graph.findNodes(StreamNode::hasWindow).stream()
            .anyMatch(window ->
                graph.isUpstream(window.index(), node) && maySplit(revision, window.index()));
  }

  /** Returns the nodes behind {@code nodeIndex}, before and after a change. */
  private Stream<StreamNode> streamDownstream(long revision, int nodeIndex) {
    return Stream.of(history.getGraph(revision - 1), history.getGraph(revision))
        .flatMap(graph -> graph.findDownstream(nodeIndex).stream());
  }

  private boolean editsHolder(long revision, int nodeIndex) {
    StreamNode before = history.getGraph(revision - 1).nodes.get(nodeIndex);
    StreamNode after = history.getGraph(revision).nodes.get(nodeIndex);
    return before == null || after == null || before.logic().holder() != after.logic().holder();
  }

  /**
   * Returns whether an emitter or a stateful step leaves a window, or one of {@code
   * formerDestinations} joins.
   */
  private boolean changesDestinations(
      long revision, int windowIndex, Set<String> formerDestinations) {
    Set<String> before = history.getGraph(revision - 1).findDestinations(windowIndex);
    Set<String> after = history.getGraph(revision).findDestinations(windowIndex);
    return !after.containsAll(before)
        || losesEmitter(revision, windowIndex)
        || after.stream()
            .anyMatch(name -> !before.contains(name) && formerDestinations.contains(name));
  }

  /** Only an emitter that joins the window with equal inputs and sink replaces one that leaves. */
  private boolean losesEmitter(long revision, int windowIndex) {
    Map<Integer, StreamNode> added = new HashMap<>();
    history.getGraph(revision).findDownstream(windowIndex).stream()
        .filter(StreamNode::isEmitter)
        .forEach(emitter -> added.put(emitter.index(), emitter));
    List<List<Object>> leaving = new ArrayList<>();
    for (StreamNode old : history.getGraph(revision - 1).findDownstream(windowIndex)) {
      StreamNode emitter = added.remove(old.index());
      if (old.isEmitter() && (emitter == null || emitter.parameter() != old.parameter())) {
        leaving.add(describeDelivery(old));
      }
    }
    added.values().forEach(emitter -> leaving.remove(describeDelivery(emitter)));
    return !leaving.isEmpty();
  }

  private static List<Object> describeDelivery(StreamNode emitter) {
    return List.of(Set.copyOf(emitter.inputs()), emitter.parameter());
  }

  private boolean memoizeAnswer(List<Object> query, BooleanSupplier computation) {
    // A computation can add other answers, which computeIfAbsent forbids.
    Boolean answer = answersByQuery.get(query);
    if (answer == null) {
      answer = computation.getAsBoolean();
      answersByQuery.put(query, answer);
    }
    return answer;
  }
}
