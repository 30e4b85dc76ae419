package dev.penstock.repair;

import static dev.penstock.repair.Results.awaitResult;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException.Code;
import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.Planner;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compiles parts of earlier revisions from the history. Blocks; confined to one thread. */
final class PastGraphs {
  private static final int PAGE_SIZE = 1000;
  private static final int MAX_CACHED_COUNT = 16;

  /** These do not affect an output, and may refer to things that no longer exist. */
  private static final List<String> IGNORED_PROPERTIES =
      List.of(
          "renamedFrom", "resetState", "server", "source", "format", "retention", "description");

  /** The history or a lookup table that a revision needs is gone. */
  static final class UnavailableException extends Exception {
    private static final long serialVersionUID = 1;

    UnavailableException(String message) {
      super(message, null, false, false);
    }
  }

  private final RepairContext context;
  private final long currentRevision;
  private final TreeMap<Long, Map<String, String>> renamesByRevision = new TreeMap<>();
  private final Map<Map<String, String>, Graph> graphsByDefinitions = new HashMap<>();

  /** The changes after this revision have been read. */
  private long readRevision;

  private long definitionsRevision = -1;
  private Map<String, String> definitions = Map.of();

  PastGraphs(RepairContext context, long currentRevision) {
    this.context = context;
    this.currentRevision = currentRevision;
    readRevision = currentRevision;
  }

  long getCurrentRevision() {
    return currentRevision;
  }

  /** Returns the id that a current node had at {@code revision}, if it existed. */
  String getPastId(String nodeId, long revision) throws UnavailableException {
    while (readRevision > revision) {
      List<ChangeView> page =
          awaitResult(
              context
                  .control()
                  .getHistory(
                      readRevision + 1, (int) Math.min(PAGE_SIZE, readRevision - revision)));
      if (page.isEmpty()) {
        throw new UnavailableException("the history no longer holds revision " + readRevision);
      }
      for (ChangeView change : page) {
        Map<String, String> renames = Objects.requireNonNull(change.plan()).renames();
        if (!renames.isEmpty()) {
          renamesByRevision.put(change.revision(), renames);
        }
        readRevision = change.revision() - 1;
      }
    }
    String pastId = nodeId;
    for (Map<String, String> renames :
        renamesByRevision.tailMap(revision, false).descendingMap().values()) {
      pastId = renames.getOrDefault(pastId, pastId);
    }
    return pastId;
  }

  /**
   * Returns the versions at {@code revision} of the current nodes {@code nodeIds} and of everything
   * that was upstream of them, as far as the ingestor reached them. Each follows its inputs.
   */
  List<FlowNode> getFlowNodes(long revision, String ingestorId, Collection<String> nodeIds)
      throws UnavailableException {
    Map<String, String> all = getDefinitions(revision);
    Map<String, String> selected = new TreeMap<>();
    ArrayDeque<String> unvisitedIds = new ArrayDeque<>();
    for (String nodeId : nodeIds) {
      unvisitedIds.add(getPastId(nodeId, revision));
    }
    while (!unvisitedIds.isEmpty()) {
      String nodeId = unvisitedIds.remove();
      if (all.containsKey(nodeId) && !selected.containsKey(nodeId)) {
        ObjectNode definition = (ObjectNode) GraphJson.MAPPER.readTree(all.get(nodeId));
        selected.put(nodeId, definition.remove(IGNORED_PROPERTIES).toString());
        for (JsonNode input : definition.path("inputs")) {
          String name = input.asString().split(":", -1)[0];
          unvisitedIds.add(name.contains(".") ? name : NodeIds.getPipeline(nodeId) + "." + name);
        }
      }
    }
    Graph graph = compileGraph(revision, selected);
    String pastIngestorId = getPastId(ingestorId, revision);
    return graph.getNodes().stream()
        .sorted(Comparator.comparingInt(GraphNode::depth))
        .flatMap(node -> graph.getFlows(node.nodeId()).values().stream())
        .filter(flow -> flow.getIngestorId().equals(pastIngestorId))
        .map(Flow::getNode)
        .toList();
  }

  private Map<String, String> getDefinitions(long revision) throws UnavailableException {
    if (revision != definitionsRevision) {
      try {
        definitions = awaitResult(context.control().getGraph(revision)).definitionJsonByNodeId();
      } catch (RepairException problem) {
        if (problem.getCode() == Code.UNAVAILABLE) {
          throw problem;
        }
        throw new UnavailableException("the history no longer holds revision " + revision);
      }
      definitionsRevision = revision;
    }
    return definitions;
  }

  private Graph compileGraph(long revision, Map<String, String> selected)
      throws UnavailableException {
    Graph graph = selected.isEmpty() ? Graph.EMPTY : graphsByDefinitions.get(selected);
    if (graph != null) {
      return graph;
    }
    List<Operation> puts =
        selected.entrySet().stream()
            .map(node -> Operation.put(node.getKey(), node.getValue()))
            .toList();
    return switch (new Planner(context.compiler(), context.connectors())
        .plan(Graph.EMPTY, puts, 0)) {
      case PlanResult.Invalid invalid ->
          throw new UnavailableException(
              "revision "
                  + revision
                  + " no longer compiles: "
                  + invalid.problems().getFirst().formatLine());
      case PlanResult.Plan plan -> {
        if (graphsByDefinitions.size() == MAX_CACHED_COUNT) {
          graphsByDefinitions.clear();
        }
        graphsByDefinitions.put(selected, plan.graph());
        yield plan.graph();
      }
    };
  }
}
