package dev.penstock.graph;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Validates the edited nodes and resolves those downstream whose inputs changed. Used once. */
final class GraphResolver {
  /** Suggestions scan the whole graph, so only the first few dangling inputs get one. */
  private static final int MAX_SUGGESTION_COUNT = 10;

  private final Graph graph;
  private final Edits edits;
  private final Renames renames;
  private final NodeResolver nodeResolver;
  private final List<NodeProblem> problems;

  /** The edited nodes whose kind is known. */
  private final Map<String, NodeDefinition> definitions = new HashMap<>();

  private final Map<String, GraphNode> upserts = new LinkedHashMap<>();

  /** The nodes whose output is unknown, because of a problem in them or upstream. */
  private final Set<String> unresolvedIds = new HashSet<>();

  private int suggestionCount;

  GraphResolver(
      Graph graph,
      Edits edits,
      Renames renames,
      NodeResolver nodeResolver,
      List<NodeProblem> problems) {
    this.graph = graph;
    this.edits = edits;
    this.renames = renames;
    this.nodeResolver = nodeResolver;
    this.problems = problems;
  }

  /** Returns the delta, which is meaningful only if no problem was added. */
  GraphDelta resolveChange() {
    edits.puts.forEach((nodeId, put) -> {
      NodeDefinition definition = DefinitionParser.parse(nodeId, put.definitionJson(), problems);
      if (definition == null) {
        unresolvedIds.add(nodeId);
      } else {
        definitions.put(nodeId, definition);
      }
    });
    renames.findRenames(edits, definitions, problems);
    Map<String, List<String>> inputIds = collectReachedNodes();
    DependencyOrder order = new DependencyOrder(inputIds);
    order.getCycles().forEach(this::reportCycle);
    for (String nodeId : order.getSortedIds()) {
      if (edits.puts.containsKey(nodeId)
          || hasStateOfSeveralKeys(nodeId)
          || inputIds.getOrDefault(nodeId, List.of()).stream().anyMatch(this::hasChangedOutput)) {
        resolveNode(nodeId);
      }
    }
    return new GraphDelta(List.copyOf(upserts.values()), edits.getRemovedIds());
  }

  /** Returns the edited nodes and everything downstream, each with its inputs after the change. */
  private Map<String, List<String>> collectReachedNodes() {
    Map<String, List<String>> inputIds = new TreeMap<>();
    Deque<String> queue = new ArrayDeque<>(edits.puts.keySet());
    edits.deletedIds.forEach(nodeId -> queue.addAll(graph.getConsumerIds(nodeId)));
    while (!queue.isEmpty()) {
      String nodeId = queue.remove();
      if (!inputIds.containsKey(nodeId) && !edits.isRemoved(nodeId)) {
        inputIds.put(nodeId, getEdges(nodeId).stream().map(GraphNode.Edge::nodeId).toList());
        queue.addAll(graph.getConsumerIds(nodeId));
      }
    }
    return inputIds;
  }

  private List<GraphNode.Edge> getEdges(String nodeId) {
    if (!edits.puts.containsKey(nodeId)) {
      return Objects.requireNonNull(graph.findNode(nodeId)).inputs();
    }
    NodeDefinition definition = definitions.get(nodeId);
    return definition == null ? List.of() : definition.getEdges();
  }

  private void reportCycle(List<String> cycle) {
    unresolvedIds.addAll(cycle);
    String editedId =
        cycle.stream().filter(edits.puts::containsKey).min(String::compareTo).orElseThrow();
    List<String> path = new ArrayList<>(cycle.reversed());
    Collections.rotate(path, -path.indexOf(editedId));
    path.add(editedId);
    problems.add(
        new NodeProblem(
            editedId, "inputs", "The inputs form a cycle: " + String.join(" -> ", path)));
  }

  /** One of its ingestors can get another key although none of its inputs changes. */
  private boolean hasStateOfSeveralKeys(String nodeId) {
    GraphNode node = graph.findNode(nodeId);
    return problems.isEmpty()
        && node != null
        && node.state() != null
        && node.keyFields().size() > 1
        && !edits.isRemoved(nodeId);
  }

  private boolean hasChangedOutput(String nodeId) {
    return upserts.containsKey(nodeId) || unresolvedIds.contains(nodeId) || edits.isRemoved(nodeId);
  }

  private void resolveNode(String nodeId) {
    GraphNode old = edits.deletedIds.contains(nodeId) ? null : graph.findNode(nodeId);
    GraphNode renamed = renames.findOldNode(nodeId);
    // Servers cache an ingestor's partitions by its id, so a renamed one is replaced instead.
    if (renamed != null && renamed.kind() != NodeKind.INGESTOR) {
      old = renamed;
    }
    Operation.Put put = edits.puts.get(nodeId);
    String text = put != null ? put.definitionJson() : Objects.requireNonNull(old).definitionJson();
    NodeDefinition definition =
        put != null ? definitions.get(nodeId) : DefinitionParser.parse(nodeId, text, problems);
    if (definition == null) {
      return;
    }
    List<GraphNode> inputs = new ArrayList<>();
    for (NodeDefinition.Input input : definition.inputs()) {
      GraphNode upstream = resolveInput(nodeId, input);
      if (upstream != null) {
        inputs.add(upstream);
      }
    }
    boolean hasAllInputs =
        definition.hasValidInputs() && inputs.size() == definition.inputs().size();
    GraphNode node =
        nodeResolver.resolveNode(
            definition,
            text,
            hasAllInputs ? inputs : null,
            old,
            id -> Objects.requireNonNull(upserts.getOrDefault(id, graph.findNode(id))));
    if (node == null) {
      unresolvedIds.add(nodeId);
    } else if (!node.equals(old)) {
      upserts.put(nodeId, node);
    }
  }

  /** Returns the upstream node, or null if its output is unknown. */
  private @Nullable GraphNode resolveInput(String nodeId, NodeDefinition.Input input) {
    String inputId = input.edge().nodeId();
    GraphNode upstream =
        unresolvedIds.contains(inputId)
            ? null
            : upserts.getOrDefault(inputId, graph.findNode(inputId));
    NodeDefinition edited = definitions.get(inputId);
    String message = null;
    if (edits.isRemoved(inputId)) {
      message =
          "Input '"
              + inputId
              + (inputId.equals(renames.getNewId(inputId))
                  ? "' is deleted by this change"
                  : "' is renamed to '" + renames.getNewId(inputId) + "' by this change");
      upstream = null;
    } else if (upstream != null) {
      message = checkEdge(input.edge(), upstream.kind(), upstream.routeNames());
    } else if (edited != null) {
      message = checkEdge(input.edge(), edited.kind(), getDeclaredRoutes(edited));
    } else if (!unresolvedIds.contains(inputId)) {
      message = "Input '" + inputId + "' does not exist" + suggestNode(inputId);
    }
    if (message != null) {
      problems.add(new NodeProblem(nodeId, input.property(), message));
    }
    return upstream == null || upstream.kind() == NodeKind.EMITTER ? null : upstream;
  }

  private static List<String> getDeclaredRoutes(NodeDefinition junction) {
    List<String> names = new ArrayList<>(List.of("default"));
    JsonNode routes = junction.json().path("routes");
    routes.forEach(route -> names.add(route.path("name").stringValue("")));
    for (JsonNode step : junction.json().path("steps")) {
      if (step.has("window")) {
        names.add("late");
      } else if (step.has("silence")) {
        names.addAll(List.of("silent", "restored"));
      }
    }
    return names;
  }

  private static @Nullable String checkEdge(
      GraphNode.Edge edge, NodeKind kind, List<String> routes) {
    String route = edge.route();
    if (kind == NodeKind.EMITTER) {
      return "Input '" + edge.nodeId() + "' is an emitter, which has no output";
    }
    if (route == null || (kind == NodeKind.JUNCTION && routes.contains(route))) {
      return null;
    }
    return "Unknown route '"
        + route
        + "' of '"
        + edge.nodeId()
        + "'"
        + (kind == NodeKind.JUNCTION
            ? Suggestions.formatChoices(route, routes)
            : "; only a junction has routes");
  }

  private String suggestNode(String nodeId) {
    if (++suggestionCount > MAX_SUGGESTION_COUNT) {
      return "";
    }
    List<String> candidates = new ArrayList<>(edits.puts.keySet());
    graph.entries.keySet().stream().filter(id -> !edits.isRemoved(id)).forEach(candidates::add);
    return Suggestions.formatSuggestion(nodeId, candidates);
  }
}
