package dev.penstock.graph;

import dev.penstock.core.data.UnrelatedHolders;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Follows the {@code time} of a {@code window} or {@code sort} back to those upstream. It caches
 * the results for one graph. Not thread-safe.
 */
public final class EventTimeTracer {
  private static final Pattern FIELD_WITH_OFFSET =
      Pattern.compile("\\s*(\\w+)\\s*([+-]\\s*duration\\(\\s*['\"][^'\"]*['\"]\\s*\\)\\s*)?");

  /** The functions whose result is one of their arguments. */
  private static final List<String> SELECTING_FUNCTIONS = List.of("first", "last", "min", "max");

  /**
   * How the event time follows from the records at one point of a path.
   *
   * @param field null if it does not follow from one field
   * @param hasOffset whether a constant duration is added to that field
   */
  private record TimeSource(@Nullable String field, boolean hasOffset) {
    static final TimeSource UNKNOWN = new TimeSource(null, false);
  }

  private record Visit(String nodeId, TimeSource source) {}

  private final Map<Visit, UnrelatedHolders> results = new HashMap<>();
  private Graph graph = Graph.EMPTY;

  /** Returns {@link UnrelatedHolders#NONE} unless the node has a window or a sort. */
  @SuppressWarnings("ReferenceEquality") // A graph is immutable.
  public UnrelatedHolders findUnrelatedHolders(Graph current, String nodeId) {
    if (current != graph) {
      graph = current;
      results.clear();
    }
    GraphNode node = graph.findNode(nodeId);
    NodeLogic.HoldingStep step = node == null ? null : findHoldingStep(node);
    return node == null || step == null
        ? UnrelatedHolders.NONE
        : traceInputs(node, traceEarlierSteps(node, step));
  }

  private static NodeLogic.@Nullable HoldingStep findHoldingStep(GraphNode node) {
    return node.getLogic().hasSilence() ? null : node.getLogic().holdingStep();
  }

  private UnrelatedHolders traceInputs(GraphNode node, TimeSource source) {
    UnrelatedHolders holders = UnrelatedHolders.NONE;
    for (GraphNode.Edge edge : node.inputs()) {
      Visit visit = new Visit(edge.nodeId(), source);
      UnrelatedHolders inputHolders = results.get(visit);
      if (inputHolders == null) {
        inputHolders = traceOutput(graph.getNode(edge.nodeId()), source);
        results.put(visit, inputHolders);
      }
      holders = holders.merge(inputHolders);
    }
    return holders;
  }

  private UnrelatedHolders traceOutput(GraphNode node, TimeSource source) {
    NodeLogic logic = node.getLogic();
    NodeLogic.HoldingStep step = findHoldingStep(node);
    int firstIndex = step == null ? 0 : logic.findHoldingIndex() + 1;
    TimeSource traced = traceSteps(node, firstIndex, logic.stepTypes().size(), source);
    if (step == null) {
      return traceInputs(node, traced);
    }
    if (isRelated(step, traced)) {
      return traceInputs(node, traceEarlierSteps(node, step));
    }
    UnrelatedHolders earlier = traceInputs(node, TimeSource.UNKNOWN);
    return new UnrelatedHolders(earlier.depth() + 1, earlier.hasWindow() || !step.isSort());
  }

  private static TimeSource traceEarlierSteps(GraphNode node, NodeLogic.HoldingStep step) {
    return traceSteps(
        node, 0, node.getLogic().findHoldingIndex(), new TimeSource(step.timeField(), false));
  }

  /** Returns the source before the step {@code fromIndex}, given that before {@code toIndex}. */
  private static TimeSource traceSteps(
      GraphNode node, int fromIndex, int toIndex, TimeSource source) {
    if (fromIndex == toIndex || source.field == null) {
      return source;
    }
    JsonNode steps = GraphJson.MAPPER.readTree(node.logicJson()).path("steps");
    TimeSource traced = source;
    for (int index = toIndex - 1; index >= fromIndex && traced.field != null; index--) {
      if (LogCounts.listWrittenNames(steps.get(index)).contains(traced.field)) {
        Matcher expression =
            FIELD_WITH_OFFSET.matcher(steps.get(index).path("set").path(traced.field).asString(""));
        traced =
            expression.matches()
                ? new TimeSource(
                    expression.group(1), traced.hasOffset || expression.group(2) != null)
                : TimeSource.UNKNOWN;
      }
    }
    return traced;
  }

  /**
   * Returns whether {@code source} is the time of a sorted record, lies in a window, or is at a
   * fixed distance from its end.
   */
  private static boolean isRelated(NodeLogic.HoldingStep step, TimeSource source) {
    if (source.field == null) {
      return false;
    }
    JsonNode properties = step.properties();
    if (!step.isSort() && source.field.equals("windowEnd")) {
      return true;
    }
    if (!step.isSort() && source.field.equals("windowStart")) {
      return !source.hasOffset || !(properties.has("gap") || properties.has("timeZone"));
    }
    JsonNode aggregate = properties.path("aggregates").path(source.field);
    boolean isEventTime =
        aggregate.isMissingNode()
            ? source.field.equals(step.timeField())
            : SELECTING_FUNCTIONS.stream()
                .anyMatch(
                    name -> aggregate.path(name).asString("").strip().equals(step.timeField()));
    return isEventTime && !source.hasOffset;
  }
}
