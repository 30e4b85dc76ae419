package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.HistoryFilter;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.PlanSummary;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The renames and rewirings of some nodes after a revision. Immutable once read. */
final class RenameHistory {
  private static final int PAGE_SIZE = 100;
  private static final Pattern SUFFIX_NODE_ID = Pattern.compile("(?<=/)[^/:]+");

  /** For each revision, the old ids by the new ones. */
  private final TreeMap<Long, Map<String, String>> renamesByRevision = new TreeMap<>();

  private final NavigableSet<Long> rewiringRevisions = new TreeSet<>();
  private final Map<Long, Set<String>> replacedIdsByRevision = new TreeMap<>();

  /**
   * Reads the changes after {@code revision} that edited {@code nodeIds} or their former ids.
   * Blocks.
   */
  RenameHistory(ControlClient control, List<String> nodeIds, long revision) {
    this(control, nodeIds, revision, Long.MAX_VALUE);
  }

  /** Ignores the changes from {@code beforeRevision} on. */
  RenameHistory(ControlClient control, List<String> nodeIds, long revision, long beforeRevision) {
    Set<String> knownIds = new TreeSet<>(nodeIds);
    long before = beforeRevision;
    while (!knownIds.isEmpty() && before > revision) {
      List<ChangeView> page =
          awaitResult(
              control.searchHistory(
                  before, PAGE_SIZE, new HistoryFilter(List.of(), List.copyOf(knownIds), "")));
      before = page.isEmpty() ? 0 : page.getLast().revision();
      for (ChangeView change : page) {
        PlanSummary plan = Objects.requireNonNull(change.plan());
        if (plan.diff().stream()
            .anyMatch(diff ->
                knownIds.contains(diff.node())
                    && !parseWiring(diff.beforeJson()).equals(parseWiring(diff.afterJson())))) {
          rewiringRevisions.add(change.revision());
        }
        for (PlanSummary.NodeDiff diff : plan.diff()) {
          if (diff.action() == PlanSummary.Action.REPLACE && knownIds.contains(diff.node())) {
            rewiringRevisions.add(change.revision());
            replacedIdsByRevision
                .computeIfAbsent(change.revision(), _ -> new TreeSet<>())
                .add(diff.node());
          }
        }
        Map<String, String> renames = plan.renames();
        if (change.revision() > revision && !renames.isEmpty()) {
          renamesByRevision.put(change.revision(), renames);
          if (knownIds.addAll(renames.values())) {
            before = change.revision();
            break;
          }
        }
      }
    }
  }

  /** Returns the properties of a definition on which id suffixes depend. */
  private static List<JsonNode> getWiring(JsonNode definition) {
    return List.of(definition.path("inputs"), definition.path("sink"));
  }

  /**
   * Returns the revisions that have changed the {@linkplain #getWiring wiring} of one of the nodes,
   * or replaced it.
   */
  NavigableSet<Long> getRewiringRevisions() {
    return rewiringRevisions;
  }

  /** Returns the id that a current node had at {@code revision}. */
  String restoreId(String nodeId, long revision) {
    return restoreSuffix("/" + nodeId, revision).substring(1);
  }

  /** Returns whether {@code revision} gave {@code nodeId} to a node with another key. */
  boolean isReplaced(String nodeId, long revision) {
    return replacedIdsByRevision.getOrDefault(revision, Set.of()).contains(nodeId);
  }

  boolean isFormerId(String nodeId) {
    return renamesByRevision.values().stream().anyMatch(renames -> renames.containsValue(nodeId));
  }

  /**
   * Returns {@code node} with the names in its id suffixes that the nodes had at {@code revision}.
   */
  FlowNode restoreSuffixes(FlowNode node, long revision) {
    List<FlowNode.Input> inputs =
        node.inputs().stream()
            .map(input ->
                new FlowNode.Input(
                    input.signature(), input.route(), restoreSuffix(input.idSuffix(), revision)))
            .toList();
    return new FlowNode(
        node.signature(),
        node.nodeKey(),
        node.nodeId(),
        node.kind(),
        node.logicJson(),
        node.inputSchema(),
        node.outputSchema(),
        node.routeNames(),
        inputs,
        node.ownsLog(),
        node.stateId(),
        node.destination(),
        node.keyFields());
  }

  private static List<JsonNode> parseWiring(@Nullable String definitionJson) {
    return getWiring(
        JsonMapper.shared().readTree(Objects.requireNonNullElse(definitionJson, "{}")));
  }

  private String restoreSuffix(String currentSuffix, long revision) {
    String suffix = currentSuffix;
    for (Map<String, String> oldIds :
        renamesByRevision.tailMap(revision, false).reversed().values()) {
      suffix =
          SUFFIX_NODE_ID
              .matcher(suffix)
              .replaceAll(match -> oldIds.getOrDefault(match.group(), match.group()));
    }
    return suffix;
  }
}
