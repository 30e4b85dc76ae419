package dev.penstock.graph;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one node appends to the ids of one ingestor's records.
 *
 * @param suffixesByInput by {@link #formatInput}
 * @param emitterSuffix follows the suffix of the input; empty unless the node is an emitter
 */
public record FlowSuffixes(Map<String, String> suffixesByInput, String emitterSuffix) {
  public static final FlowSuffixes NONE = new FlowSuffixes(Map.of(), "");

  /** Returns the suffixes of all inputs of {@code flow}, the empty ones included. */
  public static FlowSuffixes of(Flow flow) {
    return of(flow.getNode(), flow.getInputs().stream().map(Flow::getNode).toList());
  }

  /** {@code sources} has an element for each input of {@code node}. */
  public static FlowSuffixes of(FlowNode node, List<FlowNode> sources) {
    String emitterSuffix = node.getEmitterSuffix();
    Map<String, String> suffixes = new TreeMap<>();
    for (int index = 0; index < sources.size(); index++) {
      FlowNode.Input input = node.inputs().get(index);
      suffixes.put(
          formatInput(sources.get(index), input.route()), input.removeSuffix(emitterSuffix));
    }
    return new FlowSuffixes(suffixes, emitterSuffix);
  }

  /** Identifies an input across renames. */
  static String formatInput(FlowNode source, @Nullable String route) {
    return formatInput(source.nodeKey(), route);
  }

  static String formatInput(long sourceKey, @Nullable String route) {
    return sourceKey + ":" + Objects.requireNonNullElse(route, "");
  }

  static String formatInput(Flow.Link link) {
    return formatInput(link.source().getNode(), link.route());
  }

  public static long parseSourceKey(String input) {
    return Long.parseLong(input, 0, input.indexOf(':'), 10);
  }

  String getInputSuffix(Flow.Link link) {
    return suffixesByInput.isEmpty() ? "" : suffixesByInput.getOrDefault(formatInput(link), "");
  }

  public FlowSuffixes withEmitterSuffix(String suffix) {
    return new FlowSuffixes(suffixesByInput, suffix);
  }

  /** Returns these suffixes for inputs whose nodes get the keys {@code newKeys}. */
  public FlowSuffixes replaceNodeKeys(Map<Long, Long> newKeys) {
    Map<String, String> suffixes = new TreeMap<>();
    suffixesByInput.forEach((input, suffix) -> {
      int routeIndex = input.indexOf(':');
      long nodeKey = Long.parseLong(input.substring(0, routeIndex));
      suffixes.put(newKeys.getOrDefault(nodeKey, nodeKey) + input.substring(routeIndex), suffix);
    });
    return new FlowSuffixes(suffixes, emitterSuffix);
  }

  FlowSuffixes removeEmptySuffixes() {
    Map<String, String> suffixes = new TreeMap<>(suffixesByInput);
    suffixes.values().removeIf(String::isEmpty);
    return new FlowSuffixes(suffixes, emitterSuffix);
  }
}
