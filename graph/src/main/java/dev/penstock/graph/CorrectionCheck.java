package dev.penstock.graph;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Refuses a node that would count a corrected record twice, or overwrite one part of a window with
 * another. Used for one change.
 */
final class CorrectionCheck {
  /** The output of a node. {@code windowIds} has the last window on each path to it. */
  private record Output(CorrectedFields fields, Set<String> windowIds) {}

  private final JunctionCompiler compiler;
  private final Graph graph;
  private final boolean checksReadFields;
  private final Map<String, Output> outputsByNodeId = new HashMap<>();
  private final Set<String> checkedIds = new TreeSet<>();
  private final List<NodeProblem> problems = new ArrayList<>();

  private CorrectionCheck(JunctionCompiler compiler, Graph graph, boolean checksReadFields) {
    this.compiler = compiler;
    this.graph = graph;
    this.checksReadFields = checksReadFields;
  }

  /**
   * Returns the problems of the edited nodes and of those in scope. A stored node keeps one that it
   * has already, until it is edited.
   *
   * @param restores whether the change restores definitions from the history
   * @param isSplit tests by its node key whether the change splits the windows of a junction
   */
  static List<NodeProblem> findProblems(
      JunctionCompiler compiler,
      Graph before,
      GraphDelta delta,
      Graph.Transition transition,
      boolean restores,
      LongPredicate isSplit,
      Predicate<GraphNode> allowsReset) {
    Set<String> nodeIds = new HashSet<>();
    delta.upserts().forEach(node -> nodeIds.add(node.nodeId()));
    transition.flowChanges().forEach(change -> nodeIds.add(change.nodeId()));
    Graph after = transition.graph();
    Set<String> successorIds = findSuccessorIds(compiler, before, after, nodeIds);
    Predicate<GraphNode> losesWindows =
        window ->
            !allowsReset.test(window)
                && (successorIds.contains(window.nodeId())
                    || (isSplit.test(window.nodeKey())
                        && before.getNodeByKey(window.nodeKey()).getLogic().correctsWindows()));
    List<NodeProblem> problems =
        new CorrectionCheck(compiler, after, !restores).checkNodes(nodeIds, losesWindows);
    Set<String> uneditedIds = new HashSet<>();
    for (NodeProblem problem : problems) {
      GraphNode old = before.findNode(problem.node());
      if (old != null && old.logicJson().equals(after.getNode(old.nodeId()).logicJson())) {
        uneditedIds.add(old.nodeId());
      }
    }
    for (NodeProblem stored :
        new CorrectionCheck(compiler, before, true).checkNodes(uneditedIds, _ -> false)) {
      // The message of a step names nodes and steps upstream, which an edit can rename or move.
      problems.removeIf(problem ->
          problem.equals(stored)
              || (stored.property().startsWith("steps[")
                  && problem.node().equals(stored.node())
                  && problem.property().equals(stored.property())));
    }
    return problems;
  }

  /** Returns the new windows before an upserted table that one of its former windows leaves. */
  private static Set<String> findSuccessorIds(
      JunctionCompiler compiler, Graph before, Graph after, Set<String> nodeIds) {
    Map<String, Map<Long, String>> formerWindows = listUpsertedWindows(compiler, before, nodeIds);
    Set<String> successorIds = new HashSet<>();
    listUpsertedWindows(compiler, after, nodeIds)
        .forEach((destination, idsByKey) -> {
          if (!idsByKey
              .keySet()
              .containsAll(formerWindows.getOrDefault(destination, Map.of()).keySet())) {
            idsByKey.keySet().removeIf(key -> before.findNodeByKey(key) != null);
            successorIds.addAll(idsByKey.values());
          }
        });
    return successorIds;
  }

  /** Returns, by destination, the ids by node key of the windows before the given emitters. */
  private static Map<String, Map<Long, String>> listUpsertedWindows(
      JunctionCompiler compiler, Graph graph, Set<String> nodeIds) {
    CorrectionCheck check = new CorrectionCheck(compiler, graph, false);
    Map<String, Map<Long, String>> windowsByDestination = new HashMap<>();
    for (String nodeId : nodeIds) {
      GraphNode emitter = graph.findNode(nodeId);
      if (emitter != null && emitter.sink() != null && hasUpsertKey(emitter.sink())) {
        for (String windowId : check.traceOutput(emitter).windowIds) {
          for (String systemKey : Destinations.listSystemKeys(emitter)) {
            windowsByDestination
                .computeIfAbsent(systemKey, _ -> new HashMap<>())
                .put(graph.getNode(windowId).nodeKey(), windowId);
          }
        }
      }
    }
    return windowsByDestination;
  }

  private static boolean hasUpsertKey(GraphNode.Sink sink) {
    return GraphJson.MAPPER.readTree(sink.sinkJson()).has("upsertKey");
  }

  private List<NodeProblem> checkNodes(Set<String> nodeIds, Predicate<GraphNode> losesWindows) {
    checkedIds.addAll(nodeIds);
    for (String nodeId : checkedIds) {
      GraphNode node = graph.findNode(nodeId);
      if (node != null && node.state() != null) {
        traceOutput(node);
      } else if (node != null && node.sink() != null) {
        checkEmitter(node, node.sink(), losesWindows);
      }
    }
    return problems;
  }

  private void checkEmitter(
      GraphNode emitter, GraphNode.Sink sink, Predicate<GraphNode> losesWindows) {
    if (emitter.getLogic().format().equals("influx")
        && traceOutput(emitter).fields.sourceId != null) {
      addProblem(
          emitter,
          "format",
          "InfluxDB would store a correction from '%s' as a second point; use a PostgreSQL sink with upsertKey, or pass only 'version == 1'"
              .formatted(traceOutput(emitter).fields.sourceId));
    }
    if (!hasUpsertKey(sink)) {
      return;
    }
    for (String windowId : traceOutput(emitter).windowIds) {
      GraphNode window = graph.getNode(windowId);
      if (!window.getLogic().correctsWindows()) {
        addProblem(
            emitter,
            "sink.upsertKey",
            "'%s' emits a window in parts after a change, an idleTimeout or a late record, and one part would overwrite another; give that window correctFor"
                .formatted(windowId));
      } else if (losesWindows.test(window)) {
        addProblem(
            window,
            "steps",
            "The change splits or replaces the windows, and their second parts would overwrite the first in the table of '%s'; add a junction and a table for the new windows, give a renamed junction renamedFrom, or set resetState: true to accept that"
                .formatted(emitter.nodeId()));
      }
    }
  }

  private Output traceOutput(GraphNode node) {
    Output output = outputsByNodeId.get(node.nodeId());
    if (output != null) {
      return output;
    }
    output = new Output(new CorrectedFields(), new TreeSet<>());
    for (GraphNode.Edge edge : node.inputs()) {
      GraphNode source = graph.getNode(edge.nodeId());
      Output input = traceOutput(source);
      output.windowIds.addAll(input.windowIds);
      if (input.fields.sourceId != null) {
        output.fields.addInput(selectRoute(input.fields, source, edge.route()));
      }
    }
    NodeLogic logic = node.getLogic();
    if (output.fields.sourceId != null
        || logic.correctsWindows()
        || logic.stepTypes().contains("resample")) {
      JsonNode steps = GraphJson.MAPPER.readTree(node.logicJson()).path("steps");
      Set<String> readNames = new HashSet<>();
      node.inputSchema().fields().forEach(field -> readNames.add(field.name()));
      node.keyFields().forEach(field -> readNames.remove(field.name()));
      // A resample itself keeps the change of a version that fails before the next holding step.
      boolean keepsFailedChanges = false;
      Supplier<Map<String, Set<String>>> failureCauses =
          Suppliers.memoize(() ->
              compiler.mapFailureCauses(
                  GraphJson.MAPPER.readTree(node.logicJson()), node.inputSchema()));
      for (int i = 0; i < steps.size(); i++) {
        if (checksReadFields && !keepsFailedChanges && output.fields.hasChanges()) {
          applyFailures(node, "steps[" + i + "]", steps.get(i), failureCauses.get(), output.fields);
        }
        keepsFailedChanges =
            steps.get(i).has("resample") || (keepsFailedChanges && !steps.get(i).has("sort"));
        if (output.fields.sourceId != null && checkedIds.contains(node.nodeId())) {
          checkStep(node, "steps[" + i + "]", steps.get(i), output.fields);
        }
        output.fields.applyStep(
            steps.get(i), node.nodeId(), checksReadFields ? readNames : Set.of());
        addReadNames(steps.get(i), readNames);
      }
    }
    if (logic.hasWindow() || logic.stepTypes().contains("resample")) {
      output.windowIds.clear();
    }
    if (logic.stepTypes().indexOf("window") > logic.stepTypes().indexOf("resample")) {
      output.windowIds.add(node.nodeId());
    }
    outputsByNodeId.put(node.nodeId(), output);
    return output;
  }

  private static void applyFailures(
      GraphNode node,
      String stepPath,
      JsonNode step,
      Map<String, Set<String>> failureCauses,
      CorrectedFields fields) {
    String prefix = "in '" + node.nodeId() + "', ";
    failureCauses.forEach((path, fieldNames) -> {
      if (path.startsWith(stepPath + ".")) {
        // A version is never null or 0.
        fields.applyFailure(prefix + path, Sets.difference(fieldNames, Set.of("version")));
      }
    });
    if (step.at("/lookup/onMissing").asString("").equals("fail")) {
      for (String name : List.of("key", "asOf")) {
        fields.applyFailure(
            prefix + stepPath + ".lookup",
            Set.copyOf(RecordSelections.findInputWords(step.path("lookup").path(name))));
      }
    }
  }

  /** Adds the fields that {@code step} writes, unless it computes them from the key alone. */
  private static void addReadNames(JsonNode step, Set<String> readNames) {
    boolean isByKey =
        (step.has("set") || step.has("lookup"))
            && !RecordSelections.findInputWords(step).contains("state")
            && !CorrectedFields.readsAny(step, readNames);
    if (!isByKey) {
      readNames.addAll(LogCounts.listWrittenNames(step));
      readNames.remove("");
    }
  }

  /** A record takes the first route that matches, so the later ones do not matter. */
  private static CorrectedFields selectRoute(
      CorrectedFields fields, GraphNode junction, @Nullable String routeName) {
    if (routeName == null) {
      return fields;
    }
    CorrectedFields selected = new CorrectedFields();
    if (routeName.equals("late") && junction.getLogic().hasWindow()) {
      return selected;
    }
    selected.addInput(fields);
    for (JsonNode route : GraphJson.MAPPER.readTree(junction.logicJson()).path("routes")) {
      selected.applyCondition(route.path("when"));
      if (route.path("name").asString("").equals(routeName)) {
        break;
      }
    }
    return selected;
  }

  private void checkStep(GraphNode node, String path, JsonNode step, CorrectedFields fields) {
    Consumer<String> report =
        property ->
            addProblem(
                node,
                path + property,
                "'%s' emits a record again when it corrects it, and every version would count here; %s"
                    .formatted(fields.sourceId, fields.formatAdvice()));
    step.at("/window/aggregates")
        .forEachEntry((name, aggregate) ->
            aggregate.forEachEntry((function, argument) -> {
              boolean isSafe =
                  switch (function) {
                    case "sum" -> fields.isDifference(argument);
                    case "last" -> true;
                    case "count", "mean" -> false;
                    default -> !fields.isCorrected(argument);
                  };
              if (!isSafe && !readsVersion(argument)) {
                report.accept(".window.aggregates." + name);
              }
            }));
    step.path("state")
        .forEachEntry((name, variable) -> {
          String update = ExpressionText.maskStrings(variable.path("update").asString(""));
          Matcher ownValue = Pattern.compile("\\bstate\\s*\\.\\s*" + name + "\\b").matcher(update);
          if (ownValue.find()) {
            JsonNode addend = GraphJson.MAPPER.stringNode(ownValue.replaceAll("0"));
            if (!fields.isDifference(addend) && !readsVersion(addend)) {
              report.accept(".state." + name);
            }
          }
        });
  }

  /** An expression that tests the version handles corrections itself. */
  private static boolean readsVersion(JsonNode expression) {
    return RecordSelections.findInputWords(expression).contains("version");
  }

  private void addProblem(GraphNode node, String property, String message) {
    problems.add(new NodeProblem(node.nodeId(), property, message));
  }
}
