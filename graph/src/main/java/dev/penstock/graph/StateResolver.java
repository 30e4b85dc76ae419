package dev.penstock.graph;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.Junction;
import dev.penstock.operator.StateLineage;
import dev.penstock.operator.StateLineage.WindowEncoding;
import dev.penstock.operator.expression.ExpressionVersion;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Decides which state and which open windows each junction keeps in one change, and refuses a loss
 * that the change does not evidently intend. Used once.
 */
final class StateResolver {
  static final String RESET_ADVICE = "set resetState: true to discard it";

  private static final List<String> TIMING_PROPERTIES =
      List.of("correctFor", "lateness", "idleTimeout", "maxClockSkew", "expireAfter", "onChange");

  private final JunctionCompiler compiler;
  private final Edits edits;
  private final StateRemovals removals;
  private final long identitySeed;
  private final List<NodeProblem> problems;

  /** The edited junctions whose open windows cannot continue. */
  private final Set<String> splitNodeIds = new HashSet<>();

  StateResolver(
      JunctionCompiler compiler,
      Edits edits,
      StateRemovals removals,
      long identitySeed,
      List<NodeProblem> problems) {
    this.compiler = compiler;
    this.edits = edits;
    this.removals = removals;
    this.identitySeed = identitySeed;
    this.problems = problems;
  }

  /**
   * Returns the state of a junction that has the parts {@code layouts}.
   *
   * @param keyChange how records get other keys than in {@code old}, or null
   * @param old the version whose identity the junction keeps
   */
  GraphNode.State resolveState(
      NodeDefinition definition,
      Schema inputSchema,
      int expressionVersion,
      Map<String, String> layouts,
      List<Field> keyFields,
      @Nullable String keyChange,
      @Nullable GraphNode old) {
    String nodeId = definition.nodeId();
    checkWindowKeys(nodeId, layouts, keyFields);
    Map<String, Long> priorLogicHashes = removals.resolvePriorLogicHashes(nodeId, layouts.keySet());
    GraphNode.State oldState = old == null ? null : old.state();
    if (old != null && oldState != null && !edits.forcesStateReset(nodeId)) {
      List<NodeProblem> conflicts = findConflicts(nodeId, oldState.layouts(), layouts, keyChange);
      if (!allowsReset(definition)) {
        problems.addAll(conflicts);
        checkRenamedParts(nodeId, oldState.layouts(), layouts);
      }
      if (conflicts.isEmpty()) {
        WindowEncoding encoding =
            resolveWindowEncoding(
                definition, inputSchema, expressionVersion, layouts, old, oldState);
        StateLineage lineage =
            new StateLineage(
                resolveTableIds(nodeId, oldState, layouts),
                encoding,
                encoding != null && oldState.getLineage().inheritsWindowTable(),
                oldState.getLineage().followsFormerWindow());
        return new GraphNode.State(
            oldState.stateId(),
            layouts,
            lineage,
            priorLogicHashes,
            oldState.formerDestinationHashes(),
            oldState.splitCount(),
            oldState.outlivesWindow());
      }
    }
    splitNodeIds.add(nodeId);
    return new GraphNode.State(
        createId(nodeId, "state", oldState == null ? 0 : oldState.stateId()),
        layouts,
        null,
        priorLogicHashes,
        List.of(),
        0,
        oldState != null && oldState.outlivesWindow());
  }

  /** Returns whether the open windows of {@code node}, which is in the new graph, stay open. */
  boolean keepsWindows(GraphNode node) {
    return isKeepRequested(node.logicJson()) && !splitNodeIds.contains(node.nodeId());
  }

  private boolean isKeepRequested(String logicJson) {
    NodeLogic.HoldingStep step = NodeLogic.of(logicJson).holdingStep();
    return step != null && !step.isSort() && (edits.keepsWindows() || step.keepsOnChange());
  }

  /**
   * Refuses a change that deletes a junction with state and adds the same steps on the same
   * records, which is how a rename in a graph file looks.
   */
  void checkRenamedNodes(Graph oldGraph, GraphDelta delta, Graph newGraph) {
    if (edits.allowsStateReset()) {
      return;
    }
    Map<List<Object>, String> removedIds = new HashMap<>();
    for (String nodeId : delta.removedNodeIds()) {
      GraphNode old = Objects.requireNonNull(oldGraph.findNode(nodeId));
      if (old.state() != null
          && newGraph.findNodeByKey(old.nodeKey()) == null
          && !old.state().layouts().values().stream().allMatch(StateTable.WINDOW_LAYOUT::equals)) {
        for (long ingestorKey : oldGraph.getFlows(nodeId).keySet()) {
          removedIds.put(List.of(old.logicJson(), ingestorKey), nodeId);
        }
      }
    }
    for (GraphNode node : delta.upserts()) {
      if (!removedIds.isEmpty()
          && oldGraph.findNodeByKey(node.nodeKey()) == null
          && !removals.allowsReset(node)
          && !edits.allowsNodeReset(node.nodeId())) {
        newGraph.getFlows(node.nodeId()).keySet().stream()
            .map(ingestorKey -> removedIds.get(List.<Object>of(node.logicJson(), ingestorKey)))
            .filter(Objects::nonNull)
            .findFirst()
            .ifPresent(removedId ->
                addProblem(
                    node.nodeId(),
                    "",
                    "The junction has the steps of '%s', which the change deletes with its state; add 'renamedFrom: %s' to keep the state, or %s"
                        .formatted(removedId, removedId, RESET_ADVICE)));
      }
    }
  }

  private boolean allowsReset(NodeDefinition definition) {
    return edits.allowsStateReset()
        || edits.allowsNodeReset(definition.nodeId())
        || definition.allowsStateReset();
  }

  /** One partition's batch can emit the windows of any ingestor, and has one column of keys. */
  private void checkWindowKeys(String nodeId, Map<String, String> layouts, List<Field> keys) {
    if (layouts.containsValue(StateTable.WINDOW_LAYOUT)
        && keys.stream().map(key -> key.type().isVariableLength()).distinct().count() > 1) {
      addProblem(
          nodeId,
          "inputs",
          "A window cannot mix the keys "
              + formatFields(keys)
              + "; use one junction for each type");
    }
  }

  private static List<NodeProblem> findConflicts(
      String nodeId,
      Map<String, String> oldLayouts,
      Map<String, String> layouts,
      @Nullable String keyChange) {
    String advice = ", so the state cannot be kept; " + RESET_ADVICE;
    List<NodeProblem> conflicts = new ArrayList<>();
    layouts.forEach((name, layout) -> {
      String oldLayout = oldLayouts.getOrDefault(name, layout);
      if (!oldLayout.equals(layout)) {
        conflicts.add(
            new NodeProblem(
                nodeId,
                "steps",
                "State '%s' changes from %s to %s%s".formatted(name, oldLayout, layout, advice)));
      }
    });
    if (keyChange != null) {
      conflicts.add(new NodeProblem(nodeId, "inputs", keyChange + advice));
    }
    return conflicts;
  }

  /** Removing a part shows the intent to lose it, unless another of its kind takes its place. */
  private void checkRenamedParts(
      String nodeId, Map<String, String> oldLayouts, Map<String, String> layouts) {
    Map<String, String> addedByKind = new HashMap<>();
    for (String name : layouts.keySet()) {
      if (!oldLayouts.containsKey(name)) {
        addedByKind.putIfAbsent(getStepKind(name), name);
      }
    }
    new TreeMap<>(oldLayouts)
        .forEach((name, layout) -> {
          String added = addedByKind.get(getStepKind(name));
          if (added != null
              && !layouts.containsKey(name)
              && !layout.equals(StateTable.WINDOW_LAYOUT)) {
            addProblem(
                nodeId,
                "steps",
                "State '%s' is removed and '%s' starts empty, because state follows its name; keep the name, or %s"
                    .formatted(name, added, RESET_ADVICE));
          }
        });
  }

  /**
   * A lagging input may still use the table of a removed part, so an added one gets a new table.
   */
  private Map<String, Long> resolveTableIds(
      String nodeId, GraphNode.State oldState, Map<String, String> layouts) {
    Map<String, Long> tableIds = new TreeMap<>(oldState.getLineage().tableIds());
    tableIds.keySet().retainAll(layouts.keySet());
    for (String name : layouts.keySet()) {
      if (!oldState.layouts().containsKey(name)) {
        tableIds.put(name, createId(nodeId, "table", oldState.stateId()));
      }
    }
    return tableIds;
  }

  private @Nullable WindowEncoding resolveWindowEncoding(
      NodeDefinition definition,
      Schema inputSchema,
      int expressionVersion,
      Map<String, String> layouts,
      GraphNode old,
      GraphNode.State oldState) {
    WindowEncoding oldEncoding = oldState.getLineage().windowEncoding();
    if (old.logicJson().equals(definition.logicJson()) && old.inputSchema().equals(inputSchema)) {
      return oldEncoding;
    }
    boolean hasWindow = layouts.containsValue(StateTable.WINDOW_LAYOUT);
    if (isKeepRequested(definition.logicJson())
        && hasSameWindows(old.getLogic(), NodeLogic.of(definition.logicJson()))) {
      WindowEncoding inherited =
          inheritWindows(
              definition,
              oldEncoding,
              compileWindow(old.logicJson(), old.expressionVersion(), old.inputSchema()),
              compileWindow(definition.logicJson(), expressionVersion, inputSchema));
      if (inherited != null) {
        return inherited;
      }
    }
    splitNodeIds.add(definition.nodeId());
    // The definition's own hash may belong to windows that a lagging input still extends.
    return !hasWindow || oldEncoding == null
        ? null
        : new WindowEncoding(
            createId(definition.nodeId(), "window", oldEncoding.logicHash()),
            compileWindow(definition.logicJson(), expressionVersion, inputSchema).recordFields());
  }

  /**
   * With {@code correctFor}, the properties that only decide when a window is emitted may differ.
   */
  private static boolean hasSameWindows(NodeLogic old, NodeLogic logic) {
    if (!old.hasWindow()) {
      return false;
    }
    if (old.hasSilence() || logic.hasSilence()) {
      return old.hasSilence() && logic.hasSilence();
    }
    List<String> ignoredNames = logic.correctsWindows() ? TIMING_PROPERTIES : List.of();
    return Stream.of(old, logic)
            .map(version ->
                Objects.requireNonNull(version.holdingStep())
                    .properties()
                    .asObject()
                    .deepCopy()
                    .remove(ignoredNames))
            .distinct()
            .count()
        == 1;
  }

  /**
   * Open windows and both versions of the junction must all be able to supply a required field.
   * Returns null if they cannot, and {@code resetState} permits a split despite {@code correctFor}.
   */
  private @Nullable WindowEncoding inheritWindows(
      NodeDefinition definition,
      @Nullable WindowEncoding oldEncoding,
      Junction.WindowFormat oldFormat,
      Junction.WindowFormat format) {
    Set<Field> storedFields =
        new LinkedHashSet<>(
            oldEncoding == null ? oldFormat.recordFields() : oldEncoding.storedFields());
    storedFields.addAll(format.recordFields());
    Set<Field> commonFields = new HashSet<>(oldFormat.recordFields());
    commonFields.retainAll(new HashSet<>(format.recordFields()));
    List<Field> obstacles =
        storedFields.stream()
            .filter(field -> !field.optional() && !commonFields.contains(field))
            .toList();
    List<Field> retypedFields =
        format.recordFields().stream()
            .filter(field ->
                storedFields.stream()
                    .anyMatch(stored ->
                        stored.name().equals(field.name()) && stored.type() != field.type()))
            .toList();
    String reason = null;
    if (!obstacles.isEmpty()) {
      reason =
          "only one version of their records has the required field " + formatFields(obstacles);
    } else if (!retypedFields.isEmpty()) {
      reason = "their records have another type for the field " + formatFields(retypedFields);
    } else if (!oldFormat.aggregateFields().equals(format.aggregateFields())) {
      reason = "the types or the order of their aggregates change";
    } else if (storedFields.size() > 2 * GraphLimits.MAX_FIELD_COUNT) {
      reason = "they would have more than " + 2 * GraphLimits.MAX_FIELD_COUNT + " fields";
    }
    boolean correctsWindows = NodeLogic.of(definition.logicJson()).correctsWindows();
    boolean hasSilence = NodeLogic.of(definition.logicJson()).hasSilence();
    if (reason != null && (correctsWindows || hasSilence) && allowsReset(definition)) {
      return null;
    }
    if (reason != null && hasSilence) {
      addProblem(
          definition.nodeId(),
          "steps",
          "The last records of the silence cannot be kept, because "
              + reason
              + "; drop the field before the step, or set resetState: true to forget each key until its next record");
    } else if (reason != null) {
      addProblem(
          definition.nodeId(),
          "steps",
          "The open windows cannot be kept, because "
              + reason
              + (correctsWindows
                  ? "; drop the field before the window, or set resetState: true to split them and to end their corrections"
                  : "; omit keepWindows and onChange: keep to split them, and give a window with gap onChange: split"));
    }
    return new WindowEncoding(
        oldEncoding == null ? oldFormat.logicHash() : oldEncoding.logicHash(),
        List.copyOf(storedFields));
  }

  private Junction.WindowFormat compileWindow(
      String logicJson, int expressionVersion, Schema inputSchema) {
    JsonNode logic =
        GraphJson.MAPPER.readTree(ExpressionVersion.addToLogic(logicJson, expressionVersion));
    return Objects.requireNonNull(compiler.compile(logic, inputSchema).getWindowFormat());
  }

  private static String getStepKind(String stateName) {
    return stateName.split("\\.", 2)[0];
  }

  private long createId(String nodeId, String purpose, long previousId) {
    return (new Hasher().add(identitySeed).add(nodeId).add(purpose).add(previousId).finishLong()
            >>> 1)
        | 1;
  }

  static String formatFields(List<Field> fields) {
    return fields.stream()
        .map(field -> field.name() + " (" + field.getTypeName() + ")")
        .collect(Collectors.joining(", "));
  }

  private void addProblem(String nodeId, String property, String message) {
    problems.add(new NodeProblem(nodeId, property, message));
  }
}
