package dev.penstock.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import com.google.common.math.IntMath;
import dev.penstock.operator.state.KeyPartitioning;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Decides how many logs a stateful junction or a replicated relay can have. Log i takes the input
 * partitions whose index modulo that count is i, so it has all records of a key if the count
 * divides the partition count of every input stream.
 */
public final class LogCounts {
  static final int MAX_LOG_COUNT = 64;

  /** A number of logs, and why it is not higher if it is 1. */
  record Choice(int count, @Nullable String reason) {
    static Choice createSingle(String reason) {
      return new Choice(1, reason);
    }
  }

  private LogCounts() {}

  /** Returns whether the planner decides the number of the node's logs. */
  static boolean followsInputs(GraphNode node) {
    return node.state() != null
        || (node.kind() == NodeKind.RELAY && node.ownsLog() && !node.isKeyedRelay());
  }

  /** {@code partitionCounts} returns the partition count of a stream by its key. */
  static Choice selectCount(Graph graph, GraphNode node, LongToIntFunction partitionCounts) {

    Set<Integer> counts = new TreeSet<>();
    graph
        .getStreamFlows(node.nodeId())
        .keySet()
        .forEach(key -> counts.add(partitionCounts.applyAsInt(key)));
    int divisor = counts.stream().reduce(IntMath::gcd).orElse(1);
    int count = Math.min(MAX_LOG_COUNT, divisor);
    while (divisor % count != 0) {
      count--;
    }
    if (count == 1) {
      return Choice.createSingle(
          counts.contains(1)
              ? "an input has one partition"
              : "no number from 2 to %d divides the partition counts %s of its inputs"
                  .formatted(MAX_LOG_COUNT, counts));
    }
    String obstacle = node.state() == null ? null : findSharedState(graph, node);
    return obstacle == null ? new Choice(count, null) : Choice.createSingle(obstacle);
  }

  /**
   * Returns the key's field if every {@code deduplicate} of a flow's junction compares its value,
   * and otherwise null. What lies upstream of a log owner inside the stream is unknown.
   *
   * @param upstreamNodes the nodes as far as the nearest log owners
   */
  public static @Nullable String findDeduplicatedKey(
      FlowNode junction, Collection<FlowNode> upstreamNodes) {
    List<FlowNode> owners = upstreamNodes.stream().filter(FlowNode::ownsLog).toList();
    String key =
        owners.size() == 1
            ? GraphJson.MAPPER.readTree(owners.getFirst().logicJson()).path("key").asString("")
            : "";
    boolean comparesKey =
        Stream.concat(upstreamNodes.stream(), Stream.of(junction))
            .flatMap(node -> readSteps(node.logicJson()).valueStream())
            .allMatch(step ->
                step.has("deduplicate")
                    ? listFields(step.get("deduplicate")).contains(key)
                    : !listWrittenNames(step).contains(key));
    return comparesKey ? key : null;
  }

  /** Returns why records of different partitions may need the same state, or null. */
  private static @Nullable String findSharedState(Graph graph, GraphNode node) {
    if (node.keyFields().stream().map(key -> key.type().isVariableLength()).distinct().count()
        > 1) {
      return "the keys of its inputs have different types";
    }
    Set<String> writtenNames = new HashSet<>();
    for (JsonNode step : readSteps(node.logicJson())) {
      String obstacle =
          step.has("deduplicate")
              ? checkDeduplicate(graph, node, step.get("deduplicate"), writtenNames)
              : null;
      if (obstacle != null) {
        return obstacle;
      }
      writtenNames.addAll(listWrittenNames(step));
    }
    return null;
  }

  private static @Nullable String checkDeduplicate(
      Graph graph, GraphNode node, JsonNode step, Set<String> writtenNames) {
    List<String> names = listFields(step);
    String key = node.getKeyField();
    if (node.keyFields().size() > 1) {
      return "it has a deduplicate step, and its inputs have different keys";
    }
    if (!names.contains(key)) {
      return "the fields of a deduplicate step do not include the key '%s'".formatted(key);
    }
    if (isWrittenUpstream(graph, node, key)) {
      return "it has a deduplicate step, and a junction upstream sets or drops the key '%s'"
          .formatted(key);
    }
    if (names.stream().anyMatch(writtenNames::contains)) {
      return "an earlier step of the same junction sets a field of a deduplicate step";
    }
    return KeyPartitioning.isSupportedName(step.path("name").asString("") + names)
        ? null
        : "a name in a deduplicate step contains ':' or '/'";
  }

  /** Returns whether the field can differ from the key that its ingestor or relay has read. */
  private static boolean isWrittenUpstream(Graph graph, GraphNode node, String name) {
    SuccessorsFunction<String> inputs =
        nodeId -> {
          GraphNode consumer = graph.getNode(nodeId);
          return consumer.isKeyedRelay()
              ? List.of()
              : consumer.inputs().stream().map(GraphNode.Edge::nodeId).toList();
        };
    return Streams.stream(Traverser.forGraph(inputs).breadthFirst(node.nodeId()))
        .skip(1)
        .flatMap(nodeId -> readSteps(graph.getNode(nodeId).logicJson()).valueStream())
        .anyMatch(step -> listWrittenNames(step).contains(name));
  }

  /** Returns the fields that {@code step} sets or drops. */
  static Set<String> listWrittenNames(JsonNode step) {
    Set<String> names = new HashSet<>(step.path("set").propertyNames());
    names.addAll(step.at("/lookup/fields").propertyNames());
    step.path("drop").forEach(name -> names.add(name.asString()));
    names.addAll(
        List.of(step.at("/explode/as").asString(""), step.at("/explode/index").asString("")));
    if (step.has("window")) {
      names.addAll(step.at("/window/aggregates").propertyNames());
      names.addAll(List.of("windowStart", "windowEnd", "recordCount", "partial"));
    }
    if (step.path("window").has("correctFor")) {
      names.add("version");
    }
    if (step.has("silence")) {
      names.add("silent");
    }
    if (step.has("resample")) {
      names.add(step.at("/resample/as").asString(""));
      names.addAll(List.of("intervalStart", "intervalEnd", "estimated", "version", "change"));
    }
    return names;
  }

  private static List<String> listFields(JsonNode deduplicate) {
    return deduplicate.path("fields").valueStream().map(JsonNode::asString).toList();
  }

  private static JsonNode readSteps(String logicJson) {
    return GraphJson.MAPPER.readTree(logicJson).path("steps");
  }
}
