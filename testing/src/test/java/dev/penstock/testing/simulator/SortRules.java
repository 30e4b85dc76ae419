package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.NodeSpec.Input;
import dev.penstock.testing.simulator.StreamNode.Selector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The documented cases in which a change interrupts the order of a sort at a destination. */
final class SortRules {
  private final StreamHistory history;
  private final StreamRules rules;
  private final Map<List<Object>, Boolean> answersByQuery = new HashMap<>();

  SortRules(StreamHistory history, StreamRules rules) {
    this.history = history;
    this.rules = rules;
  }

  /**
   * Returns whether the held records can precede all later ones. That needs a drain or a cycle of
   * waits, and allowReorder, on this change or for paths through and around the sort.
   */
  boolean mayInterruptOrder(long revision, int sortIndex, String destination) {
    return answersByQuery.computeIfAbsent(
        List.of(revision, sortIndex, destination),
        _ ->
            !history.getGraph(revision).hasSortBefore(sortIndex, destination)
                ? mayLeaveSort(revision, sortIndex, destination)
                : (history.reorderingRevisions.contains(revision)
                        || hasPathAround(history.getGraph(revision - 1), sortIndex, destination))
                    && (rules.mayDrain(revision, sortIndex)
                        || mayExchangeKeys(revision, sortIndex, destination)));
  }

  /** Returns whether the manual has any reason to refuse a change without allowReorder. */
  boolean mayNeedAllowReorder(long revision) {
    StreamGraph graph = history.getGraph(revision);
    return graph.findNodes(node -> node.hasSort() || node.isKeyedRelay()).stream()
        .anyMatch(node ->
            listReachedDestinations(graph, node).stream()
                .anyMatch(destination ->
                    addsPathAround(revision, node.index(), destination)
                        || (node.hasSort()
                            && mayArriveDuringDeparture(revision, node, destination))));
  }

  private static Set<String> listReachedDestinations(StreamGraph graph, StreamNode node) {
    Set<String> names = new HashSet<>(graph.findDestinations(node.index()));
    if (node.logic().hasCounter()) {
      names.add(node.listDestinations().getLast());
    }
    return names;
  }

  private boolean addsPathAround(long revision, int nodeIndex, String destination) {
    StreamGraph before = history.getGraph(revision - 1);
    StreamNode old = before.nodes.get(nodeIndex);
    return hasPathAround(history.getGraph(revision), nodeIndex, destination)
        && (old == null
            || !(old.hasSort() || old.isKeyedRelay())
            || !before.findDestinations(nodeIndex).contains(destination)
            || !hasPathAround(before, nodeIndex, destination));
  }

  /** An ingestor arrives through {@code sort} while it departs from one, or in an exchange. */
  private boolean mayArriveDuringDeparture(long revision, StreamNode sort, String destination) {
    StreamGraph before = history.getGraph(revision - 1);
    boolean hasDrain =
        before.findNodes(StreamNode::hasSort).stream()
            .filter(old ->
                old.index() == sort.index() || before.hasSortBefore(old.index(), destination))
            .anyMatch(old -> rules.mayDrainInOrder(revision, old.index()));
    List<Route> departures =
        history
            .streamUnretiredRevisions(revision)
            .boxed()
            .flatMap(earlier -> streamOwnRoutes(earlier - 1, earlier, destination))
            .toList();
    return hasDrain
        || mayJoinAfterDrain(revision, sort.index(), destination)
        || streamOwnRoutes(revision, revision - 1, destination)
            .filter(arrival -> arrival.sortIndex == sort.index())
            .anyMatch(arrival -> departures.stream().anyMatch(arrival::overtakes))
        || mayJoinAwaitedSort(revision, sort.index(), destination, departures);
  }

  /** The destination joins a sort that an earlier change can have drained into a later holder. */
  private boolean mayJoinAfterDrain(long revision, int sortIndex, String destination) {
    return streamOwnRoutes(revision, revision - 1, destination)
            .anyMatch(route -> route.sortIndex == sortIndex)
        && LongStream.range(2, revision)
            .anyMatch(earlier ->
                hasHolderAfterSort(history.getGraph(earlier - 1), sortIndex)
                    && hasHolderAfterSort(history.getGraph(earlier), sortIndex)
                    && rules.mayDrain(earlier, sortIndex));
  }

  private static boolean hasHolderAfterSort(StreamGraph graph, int sortIndex) {
    StreamNode sort = graph.nodes.get(sortIndex);
    return sort != null
        && sort.hasSort()
        && graph.findDownstream(sortIndex).stream().anyMatch(StreamNode::hasHolder);
  }

  /** The sort has an ingestor of another path, and one that has left it or has had both paths. */
  private boolean mayJoinAwaitedSort(
      long revision, int sortIndex, String destination, List<Route> departures) {
    List<StreamGraph> graphs =
        history
            .streamUnretiredRevisions(revision)
            .mapToObj(earlier -> history.getGraph(earlier - 1))
            .toList();
    StreamGraph graph = history.getGraph(revision);
    return (departures.stream().anyMatch(route -> route.sortIndex == sortIndex)
            || graphs.stream().anyMatch(earlier -> hasPathAround(earlier, sortIndex, destination)))
        && graphs.stream()
            .flatMap(earlier -> listRoutes(earlier, destination).stream())
            .filter(route -> route.streamIndex != sortIndex || route.sortIndex != sortIndex)
            .anyMatch(route -> graph.isUpstream(route.ingestorIndex, graph.nodes.get(sortIndex)));
  }

  /**
   * The edges from an ingestor to a destination's node.
   *
   * @param sortIndex the last holder if it is a sort, and otherwise -1
   * @param streamIndex the last holder or keyed relay, or -1
   */
  private record Route(int ingestorIndex, int sortIndex, int streamIndex, int nodeIndex) {
    boolean overtakes(Route departure) {
      return ingestorIndex == departure.ingestorIndex
          && (sortIndex != departure.sortIndex || streamIndex != departure.streamIndex);
    }
  }

  /** Returns the sorted routes of {@code revision} that {@code otherRevision} lacks. */
  private Stream<Route> streamOwnRoutes(long revision, long otherRevision, String destination) {
    Set<Route> others = listRoutes(history.getGraph(otherRevision), destination);
    return listRoutes(history.getGraph(revision), destination).stream()
        .filter(route -> route.sortIndex >= 0 && !others.contains(route));
  }

  private static Set<Route> listRoutes(StreamGraph graph, String destination) {
    return graph.findNodes(node -> node.listDestinations().contains(destination)).stream()
        .flatMap(node ->
            (node.getHolderName().equals(destination)
                    ? streamInputRoutes(graph, node)
                    : streamRoutes(graph, node))
                .map(route ->
                    new Route(
                        route.ingestorIndex, route.sortIndex, route.streamIndex, node.index())))
        .collect(Collectors.toSet());
  }

  private static Stream<Route> streamInputRoutes(StreamGraph graph, StreamNode node) {
    return node.inputs().stream()
        .flatMap(input -> streamRoutes(graph, graph.nodes.get(input.index())));
  }

  private static Stream<Route> streamRoutes(StreamGraph graph, StreamNode node) {
    int index = node.index();
    return node.kind() == StreamNode.Kind.INGESTOR
        ? Stream.of(new Route(index, -1, -1, index))
        : streamInputRoutes(graph, node)
            .map(route ->
                new Route(
                    route.ingestorIndex,
                    node.hasSort() ? index : node.hasWindow() ? -1 : route.sortIndex,
                    node.hasHolder() || node.isKeyedRelay() ? index : route.streamIndex,
                    index));
  }

  /**
   * A destination that returns to a sort first gets what was held when it left, if that was
   * drained. If the records of another path come between, its return needs allowReorder, unless the
   * sort has released everything.
   */
  private boolean mayLeaveSort(long revision, int sortIndex, String destination) {
    long returnRevision =
        LongStream.rangeClosed(revision, history.getLastRevision())
            .filter(next -> history.getGraph(next).hasSortBefore(sortIndex, destination))
            .findFirst()
            .orElse(0);
    return rules.mayDrain(revision, sortIndex)
        || (!listPaths(history.getGraph(revision), destination).isEmpty()
            && (returnRevision == 0 || history.reorderingRevisions.contains(returnRevision)));
  }

  /**
   * Returns whether the sort can gain keys at the change, and another stream can have gained any.
   */
  private boolean mayExchangeKeys(long revision, int sortIndex, String destination) {
    return streamWidenedStreams(revision, destination).anyMatch(index -> index == sortIndex)
        && history
            .streamUnretiredRevisions(revision)
            .anyMatch(earlier ->
                streamWidenedStreams(earlier, destination).anyMatch(index -> index != sortIndex));
  }

  /** Returns the indexes of the streams that have a new path to {@code destination}. */
  private Stream<Integer> streamWidenedStreams(long revision, String destination) {
    Set<Path> oldPaths = listPaths(history.getGraph(revision - 1), destination);
    return listPaths(history.getGraph(revision), destination).stream()
        .filter(path -> !oldPaths.contains(path))
        .map(Path::streamIndex);
  }

  /**
   * The way of an ingestor's records to an emitter.
   *
   * @param selection the ingestor, the emitter, and the filters and routes between them
   */
  private record Path(int streamIndex, List<Object> selection) {}

  private static Set<Path> listPaths(StreamGraph graph, String destination) {
    Set<Path> paths = new HashSet<>();
    graph
        .findNodes(node -> node.listDestinations().contains(destination))
        .forEach(node -> collectPaths(graph, node, new Path(-1, List.of(node.index())), paths));
    return paths;
  }

  private static void collectPaths(StreamGraph graph, StreamNode node, Path path, Set<Path> paths) {
    for (Input input : node.inputs()) {
      StreamNode source = graph.nodes.get(input.index());
      List<Object> selection = new ArrayList<>(path.selection);
      if (!input.route().isEmpty()) {
        selection.add(List.of(input.route(), source.logic().route()));
      }
      if (source.logic().filter() != Selector.ALL) {
        selection.add(source.logic().filter());
      }
      boolean startsStream = source.hasHolder() || source.isKeyedRelay() || !source.isInner();
      if (startsStream) {
        selection.add(
            List.of(
                source.index(),
                source.hasWindow() ? source.logic().holder() : source.hasSort(),
                source.parameter()));
      }
      Path longer =
          new Path(
              path.streamIndex < 0 && startsStream ? source.index() : path.streamIndex, selection);
      if (source.isInner()) {
        collectPaths(graph, source, longer, paths);
      } else {
        paths.add(longer);
      }
    }
  }

  /** Returns whether the records of an ingestor or a window also reach it around the sort. */
  private static boolean hasPathAround(StreamGraph graph, int sortIndex, String destination) {
    StreamNode sort = graph.nodes.get(sortIndex);
    return sort != null
        && graph.findNodes(node -> node.listDestinations().contains(destination)).stream()
            .filter(node -> node.index() != sortIndex)
            .flatMap(node -> streamOrigins(graph, node, sortIndex))
            .anyMatch(origin -> streamOrigins(graph, sort, sortIndex).anyMatch(origin::equals));
  }

  /** Returns the nearest ingestors and windows upstream, on paths without {@code omittedIndex}. */
  private static Stream<StreamNode> streamOrigins(
      StreamGraph graph, StreamNode node, int omittedIndex) {
    return node.inputs().stream()
        .filter(input -> input.index() != omittedIndex)
        .map(input -> graph.nodes.get(input.index()))
        .flatMap(source ->
            source.isInner() && !source.hasWindow()
                ? streamOrigins(graph, source, omittedIndex)
                : Stream.of(source));
  }
}
