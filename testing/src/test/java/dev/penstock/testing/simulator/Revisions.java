package dev.penstock.testing.simulator;

import dev.penstock.graph.PlanSummary;
import dev.penstock.testing.simulator.ExpectedResults.Arrival;
import dev.penstock.testing.simulator.ExpectedResults.Entry;
import dev.penstock.testing.simulator.RunHistory.Repair;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The committed changes of a run: each revision's graph, each flow's barriers, and state resets.
 */
final class Revisions {
  /** What a change does to the open windows of one flow. */
  enum WindowEffect {
    KEEP,
    SPLIT,
    /** A rename or a new partition count splits windows only together with another edit. */
    EITHER
  }

  private final RunHistory history;
  private final List<TreeMap<Integer, NodeSpec>> graphs;
  private final Map<List<Integer>, NavigableSet<Long>> barriersByFlow = new HashMap<>();
  private final Map<Integer, NavigableSet<Long>> barriersByNode = new HashMap<>();

  Revisions(RunHistory history) {
    this.history = history;
    graphs = history.getGraphs();
    history.changes.forEach((revision, change) -> {
      for (PlanSummary.Gate gate : change.view().plan().gates()) {
        barriersByNode
            .computeIfAbsent(NodeSpec.getIndex(gate.node()), _ -> new TreeSet<>())
            .add(revision);
        gate.ingestors()
            .forEach(ingestor ->
                getBarriers(NodeSpec.getIndex(ingestor), NodeSpec.getIndex(gate.node()))
                    .add(revision));
      }
    });
  }

  /** Returns the repair commands, and the redirects that changes have made. */
  List<Repair> listRepairs() {
    List<Repair> repairs = new ArrayList<>(history.repairs);
    history.changes.forEach((revision, change) -> {
      for (NodeSpec old : getGraph(revision - 1).values()) {
        NodeSpec node = getGraph(revision).get(old.index());
        if (change.spec().redirectsBacklog()
            && node != null
            && node.destination() != old.destination()) {
          repairs.add(
              new Repair(
                  node.index(),
                  revision,
                  node.destination(),
                  change.submitNanos(),
                  change.activeNanos(),
                  true,
                  true,
                  true));
        }
      }
    });
    return repairs;
  }

  /** Returns the last revision that can have committed when {@code repair} took effect. */
  long findLastRevision(Repair repair) {
    return history.changes.descendingMap().entrySet().stream()
        .filter(entry -> entry.getValue().submitNanos() <= repair.answerNanos())
        .findFirst()
        .orElseThrow()
        .getKey();
  }

  /** Returns whether the emitter can have sent to the destination before {@code repair}. */
  boolean hasUsedDestination(int emitterIndex, int destination, Repair repair) {
    return LongStream.rangeClosed(1, findLastRevision(repair))
            .mapToObj(revision -> getGraph(revision).get(emitterIndex))
            .anyMatch(emitter -> emitter != null && emitter.destination() == destination)
        || history.repairs.stream()
            .anyMatch(other ->
                !other.equals(repair)
                    && other.emitterIndex() == emitterIndex
                    && other.destination() == destination
                    && other.submitNanos() <= repair.answerNanos());
  }

  boolean isSort(int nodeIndex) {
    return graphs.stream()
        .map(graph -> graph.get(nodeIndex))
        .anyMatch(node -> node != null && node.steps().stream().anyMatch(StepSpec::isSort));
  }

  Map<Integer, NodeSpec> getGraph(long revision) {
    return graphs.get((int) revision);
  }

  ChangeSpec getChange(long revision) {
    return history.changes.get(revision).spec();
  }

  /** Returns the revisions whose announced scope has the flow. */
  NavigableSet<Long> getBarriers(int ingestorIndex, int nodeIndex) {
    return barriersByFlow.computeIfAbsent(List.of(ingestorIndex, nodeIndex), _ -> new TreeSet<>());
  }

  /**
   * Returns the revisions that can bound the segment of {@code entry} at a node. The stream of a
   * window has the barriers of all its ingestors.
   */
  NavigableSet<Long> getSegmentBounds(Entry entry, int nodeIndex) {
    return entry.windowIndex() == 0
        ? getBarriers(entry.getIngestorIndex(), nodeIndex)
        : barriersByNode.get(nodeIndex);
  }

  /**
   * Returns whether the arrival shows its sink the logic of its revision, which P6 then requires
   * for all later records. The plan has one gate for all streams from an ingestor to a node, so a
   * record of an unchanged stream can have the revision without any of its logic.
   */
  boolean hasNewLogic(Arrival arrival) {
    Entry entry = arrival.entry();
    return hasGate(entry, entry.getStreamIndex(), arrival.node().index())
        || (entry.windowIndex() != 0
            && hasGate(entry, entry.getIngestorIndex(), entry.windowIndex()));
  }

  /** Returns whether the revision of {@code entry} gates one stream at a node. */
  private boolean hasGate(Entry entry, int streamIndex, int nodeIndex) {
    Map<Integer, NodeSpec> before = getGraph(entry.revision() - 1);
    Map<Integer, NodeSpec> after = getGraph(entry.revision());
    return getBarriers(entry.getIngestorIndex(), nodeIndex).contains(entry.revision())
        && (Stream.of(before, after)
                .noneMatch(graph ->
                    graph.containsKey(nodeIndex) && readsWindow(graph, graph.get(nodeIndex)))
            || !listPaths(before, streamIndex, nodeIndex)
                .equals(listPaths(after, streamIndex, nodeIndex)));
  }

  /** Describes the logic on each path from a stream to a node that passes no other window. */
  private static List<String> listPaths(
      Map<Integer, NodeSpec> graph, int streamIndex, int nodeIndex) {
    NodeSpec node = graph.get(nodeIndex);
    if (node == null) {
      return List.of();
    }
    String logic =
        node.isEmitter()
            ? ">" + node.destination() + node.getFormat()
            : node.isJunction() ? node.getTag() : "";
    List<String> paths = new ArrayList<>();
    for (NodeSpec.Input input : node.inputs()) {
      NodeSpec source = graph.get(input.index());
      String edge = input.route().isEmpty() ? "" : ":" + input.route() + source.variant();
      if (input.index() == streamIndex) {
        paths.add(edge + logic);
      } else if (source.template() != NodeSpec.Template.WINDOW) {
        listPaths(graph, streamIndex, input.index())
            .forEach(path -> paths.add(path + edge + logic));
      }
    }
    return paths;
  }

  private static boolean readsWindow(Map<Integer, NodeSpec> graph, NodeSpec node) {
    return node.inputs().stream()
        .map(input -> graph.get(input.index()))
        .anyMatch(
            source -> source.template() == NodeSpec.Template.WINDOW || readsWindow(graph, source));
  }

  WindowEffect getWindowEffect(long revision, int ingestorIndex, int windowIndex) {
    if (!getBarriers(ingestorIndex, windowIndex).contains(revision)) {
      return WindowEffect.KEEP;
    }
    NodeSpec before = getGraph(revision - 1).get(windowIndex);
    NodeSpec after = getGraph(revision).get(windowIndex);
    ChangeSpec change = getChange(revision);
    if (before == null
        || after == null
        || change.resetsNode(windowIndex)
        || !before.steps().getLast().equals(after.steps().getLast())) {
      return WindowEffect.SPLIT;
    }
    if (change.keepsWindows()) {
      return WindowEffect.KEEP;
    }
    return change.hasRename()
            || change.hasRepartitioning()
            || connectsIngestor(revision, windowIndex)
        ? WindowEffect.EITHER
        : WindowEffect.SPLIT;
  }

  /** Such a change can give the junction other instances, which puts its other inputs in scope. */
  private boolean connectsIngestor(long revision, int nodeIndex) {
    return countIngestors(revision, nodeIndex) > countIngestors(revision - 1, nodeIndex);
  }

  private long countIngestors(long revision, int nodeIndex) {
    Map<Integer, NodeSpec> graph = getGraph(revision);
    return graph.values().stream()
        .filter(node -> node.isIngestor() && isUpstream(graph, node.index(), graph.get(nodeIndex)))
        .count();
  }

  /** Returns whether a change may split the windows of a junction, for any of its ingestors. */
  boolean maySplit(long revision, int windowIndex) {
    return Stream.of(getGraph(revision - 1), getGraph(revision))
        .flatMap(graph -> graph.values().stream())
        .filter(NodeSpec::isIngestor)
        .anyMatch(ingestor ->
            getWindowEffect(revision, ingestor.index(), windowIndex) != WindowEffect.KEEP);
  }

  static boolean isUpstream(Map<Integer, NodeSpec> graph, int index, NodeSpec node) {
    return node.index() == index
        || node.inputs().stream()
            .anyMatch(input -> isUpstream(graph, index, graph.get(input.index())));
  }

  /** Returns whether no change after {@code fromRevision} deletes the node. */
  boolean keepsNode(int nodeIndex, long fromRevision, long toRevision) {
    return LongStream.rangeClosed(fromRevision + 1, toRevision)
        .allMatch(revision ->
            getGraph(revision).containsKey(nodeIndex)
                && !getChange(revision).replacedIndexes().contains(nodeIndex));
  }

  /** Returns whether the state of {@code step} before {@code revision} is still there after it. */
  boolean keepsTable(long revision, int nodeIndex, StepSpec step) {
    return hasTable(revision - 1, nodeIndex, step)
        && hasTable(revision, nodeIndex, step)
        && !getChange(revision).resetsNode(nodeIndex);
  }

  /**
   * Returns the revision at which the state that {@code step} has in {@code revision} was empty.
   */
  long findTableStart(long revision, int nodeIndex, StepSpec step) {
    long start = revision;
    while (keepsTable(start, nodeIndex, step)) {
      start--;
    }
    return start;
  }

  /**
   * Returns whether {@code revision} would pass {@code entry} to the emitter of {@code arrival} if
   * no step deduplicated it, and the emitter has that arrival's original or actual destination.
   */
  boolean canDeliver(long revision, Entry entry, Arrival arrival, int actualDestination) {
    Map<Integer, NodeSpec> graph = getGraph(revision);
    NodeSpec emitter = graph.get(arrival.node().index());
    return emitter != null
        && (emitter.destination() == arrival.node().destination()
            || emitter.destination() == actualDestination)
        && canOutput(graph, emitter, entry);
  }

  private static boolean canOutput(Map<Integer, NodeSpec> graph, NodeSpec node, Entry entry) {
    RunHistory.Reading reading = entry.reading();
    if (node.template() == NodeSpec.Template.WINDOW) {
      return node.index() == entry.windowIndex();
    }
    if (node.isIngestor()) {
      return entry.windowIndex() == 0
          && node.getSiteIndex() == reading.ingestorIndex % NodeSpec.MAX_SITE_COUNT;
    }
    return node.steps().stream().noneMatch(step -> step.dropsValue(reading.value))
        && node.inputs().stream()
            .anyMatch(input -> {
              NodeSpec source = graph.get(input.index());
              return Stream.of("c0", "c1")
                      .anyMatch(path ->
                          input.accepts(source.selectRoute(reading.key, reading.value, path)))
                  && canOutput(graph, source, entry);
            });
  }

  private boolean hasTable(long revision, int nodeIndex, StepSpec step) {
    NodeSpec node = getGraph(revision).get(nodeIndex);
    return node != null
        && node.steps().stream().anyMatch(other -> other.getName().equals(step.getName()));
  }
}
