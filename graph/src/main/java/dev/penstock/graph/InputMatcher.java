package dev.penstock.graph;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored suffixes of current inputs in an earlier revision. An input continues the one
 * that had the same route of the same node. A new node stands for a former one with its name.
 */
public final class InputMatcher {
  /**
   * A node in the earlier revision.
   *
   * @param suffixesByInput see {@link FlowSuffixes}; null if the history lacks them
   */
  public record EarlierNode(
      long nodeKey, String nodeId, @Nullable Map<String, String> suffixesByInput) {}

  /**
   * An input, or one of its routes.
   *
   * @param earlierInput null if the earlier revision did not have it
   */
  record Match(FlowNode.Input input, @Nullable String route, @Nullable String earlierInput) {}

  private final Map<String, FlowNode> nodesBySignature = new HashMap<>();
  private final Map<Long, EarlierNode> earlierByKey = new HashMap<>();
  private final Map<Long, Long> earlierKeysByKey = new HashMap<>();

  /** {@code ingestorKey} is the stream of the earlier records, which may have been replaced. */
  public InputMatcher(
      Collection<FlowNode> nodes, Collection<EarlierNode> earlierNodes, long ingestorKey) {
    Set<Long> currentKeys = nodes.stream().map(FlowNode::nodeKey).collect(Collectors.toSet());
    Map<String, Long> formerKeysById = new HashMap<>();
    for (EarlierNode earlier : earlierNodes) {
      earlierByKey.put(earlier.nodeKey, earlier);
      if (!currentKeys.contains(earlier.nodeKey)) {
        formerKeysById.put(earlier.nodeId, earlier.nodeKey);
      }
    }
    for (FlowNode node : nodes) {
      nodesBySignature.put(node.signature(), node);
      if (node.kind() == NodeKind.INGESTOR) {
        earlierKeysByKey.put(node.nodeKey(), ingestorKey);
      } else if (!earlierByKey.containsKey(node.nodeKey())) {
        earlierKeysByKey.put(
            node.nodeKey(), formerKeysById.getOrDefault(node.nodeId(), node.nodeKey()));
      }
    }
  }

  FlowNode getNode(String signature) {
    return Objects.requireNonNull(nodesBySignature.get(signature));
  }

  boolean lacksSuffixes(FlowNode node) {
    EarlierNode earlier = earlierByKey.get(getEarlierKey(node));
    return earlier != null && earlier.suffixesByInput == null;
  }

  Map<String, String> getStoredSuffixes(FlowNode node) {
    return getStoredSuffixes(getEarlierKey(node));
  }

  private Map<String, String> getStoredSuffixes(long earlierKey) {
    EarlierNode earlier = earlierByKey.get(earlierKey);
    return earlier == null || earlier.suffixesByInput == null ? Map.of() : earlier.suffixesByInput;
  }

  /** Returns a match for each route that {@code input} of {@code node} reads. */
  List<Match> matchRoutes(FlowNode node, FlowNode.Input input) {
    FlowNode source = getNode(input.signature());
    if (input.route() != null || source.routeNames().size() < 2) {
      return List.of(matchRoute(node, input, input.route()));
    }
    return source.routeNames().stream().map(route -> matchRoute(node, input, route)).toList();
  }

  private Match matchRoute(FlowNode node, FlowNode.Input input, @Nullable String route) {
    Map<String, String> stored = getStoredSuffixes(node);
    String same = formatInput(input, input.route());
    if (stored.containsKey(same)) {
      return new Match(input, route, same);
    }
    String other = formatInput(input, input.route() == null ? route : null);
    boolean isContinued =
        stored.containsKey(other)
            && node.inputs().stream()
                .noneMatch(sibling -> formatInput(sibling, sibling.route()).equals(other));
    return new Match(input, route, isContinued ? other : null);
  }

  /**
   * Returns the suffixes, the empty one included, on the earlier paths into {@code node} that none
   * of {@code matches} continues.
   */
  Set<String> collectRemovedSuffixes(FlowNode node, List<Match> matches) {
    Map<String, String> removed = new HashMap<>(getStoredSuffixes(node));
    matches.forEach(match -> removed.remove(match.earlierInput));
    List<Map.Entry<String, String>> pending = new ArrayList<>(removed.entrySet());
    Set<Long> visitedKeys = new HashSet<>();
    Set<String> suffixes = new HashSet<>();
    while (!pending.isEmpty()) {
      Map.Entry<String, String> input = pending.removeLast();
      suffixes.add("");
      suffixes.add(input.getValue());
      long sourceKey = FlowSuffixes.parseSourceKey(input.getKey());
      if (visitedKeys.add(sourceKey)) {
        pending.addAll(getStoredSuffixes(sourceKey).entrySet());
      }
    }
    return suffixes;
  }

  private String formatInput(FlowNode.Input input, @Nullable String route) {
    return FlowSuffixes.formatInput(getEarlierKey(getNode(input.signature())), route);
  }

  private long getEarlierKey(FlowNode node) {
    return earlierKeysByKey.getOrDefault(node.nodeKey(), node.nodeKey());
  }
}
