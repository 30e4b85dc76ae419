package dev.penstock.server.replay;

import com.google.common.hash.Hashing;
import dev.penstock.graph.GraphNode;
import dev.penstock.operator.expression.ExpressionVersion;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The definitions of some nodes and everything upstream at one revision. All ids, also those in
 * {@code inputs}, are full and current ones.
 */
record PathDefinitions(Map<String, JsonNode> nodes) {
  /** The property of a junction whose {@link ExpressionVersion} is not the current one. */
  static final String EXPRESSION_VERSION = "expressionVersion";

  private static final Set<String> STATEFUL_TYPES =
      Set.of("state", "deduplicate", "resample", "window", "sort", "silence");
  private static final Set<String> HOLDING_TYPES = Set.of("window", "sort", "silence");

  /** Returns the definitions of those of {@code nodeIds} that exist, and of all nodes upstream. */
  PathDefinitions selectUpstream(Collection<String> nodeIds) {
    Map<String, JsonNode> upstream = new TreeMap<>();
    for (ArrayDeque<String> pendingIds = new ArrayDeque<>(nodeIds); !pendingIds.isEmpty(); ) {
      String nodeId = pendingIds.remove();
      JsonNode definition = nodes.get(nodeId);
      if (definition != null && upstream.put(nodeId, definition) == null) {
        listInputs(nodeId, definition).forEach(input -> pendingIds.add(input.nodeId()));
      }
    }
    return new PathDefinitions(upstream);
  }

  static List<GraphNode.Edge> listInputs(String nodeId, JsonNode definition) {
    return definition
        .path("inputs")
        .valueStream()
        .map(input -> GraphNode.Edge.parseReference(input.asString(), nodeId))
        .toList();
  }

  Set<String> listIngestorIds() {
    Set<String> ingestorIds = new TreeSet<>(nodes.keySet());
    ingestorIds.removeIf(nodeId -> !isIngestor(Objects.requireNonNull(nodes.get(nodeId))));
    return ingestorIds;
  }

  static boolean isIngestor(JsonNode definition) {
    return definition.path("kind").asString("").equals("ingestor");
  }

  static boolean isJunction(JsonNode definition) {
    return definition.path("kind").asString("").equals("junction");
  }

  /** Returns false for a node that does not exist. */
  boolean hasStep(String nodeId, String type) {
    return listSteps(nodeId).stream().anyMatch(step -> step.has(type));
  }

  boolean isStateful(String nodeId) {
    return countStepsToState(nodeId) > 0;
  }

  /**
   * Returns a hash of everything that decides what the records of {@code ingestorId} do to the
   * state of {@code nodeId}, or null if they do not reach it. Names and unkeyed relays do not alter
   * it.
   */
  @Nullable String hashStateLogic(String nodeId, String ingestorId) {
    List<JsonNode> steps = listSteps(nodeId);
    if (!isStateful(nodeId)
        || HOLDING_TYPES.stream().anyMatch(steps.get(countStepsToState(nodeId) - 1)::has)) {
      return hashStepsToState(nodeId, ingestorId);
    }
    // A record on which a later step or a route fails changes no state.
    JsonNode routes = Objects.requireNonNull(nodes.get(nodeId)).path("routes");
    return hashSteps(nodeId, steps.size(), ingestorId, new HashMap<>())
        .map(hash -> extendHash(hash, routes))
        .orElse(null);
  }

  /** As {@link #hashStateLogic}, up to the last stateful step. */
  @Nullable String hashStepsToState(String nodeId, String ingestorId) {
    return isStateful(nodeId)
        ? hashSteps(nodeId, countStepsToState(nodeId), ingestorId, new HashMap<>()).orElse(null)
        : null;
  }

  /** As {@link #hashStateLogic}, for what arrives at {@code nodeId}. */
  @Nullable String hashInputLogic(String nodeId, String ingestorId) {
    return nodes.containsKey(nodeId)
        ? hashSteps(nodeId, 0, ingestorId, new HashMap<>()).orElse(null)
        : null;
  }

  /** As {@link #hashStateLogic}, for what the emitter {@code nodeId} delivers. */
  @Nullable String hashOutputLogic(String nodeId, String ingestorId) {
    String hash = hashInputLogic(nodeId, ingestorId);
    return hash == null
        ? null
        : extendHash(
            hash,
            Objects.requireNonNull(nodes.get(nodeId)).asObject().deepCopy().without("inputs"));
  }

  private Optional<String> hashSteps(
      String nodeId, int stepCount, String ingestorId, Map<String, Optional<String>> outputHashes) {
    JsonNode definition = Objects.requireNonNull(nodes.get(nodeId));
    List<String> inputHashes =
        listInputs(nodeId, definition).stream()
            .flatMap(input -> hashInput(input, ingestorId, outputHashes).stream())
            .toList();
    if (inputHashes.isEmpty() && !nodeId.equals(ingestorId)) {
      return Optional.empty();
    }
    String hash = inputHashes.size() == 1 ? inputHashes.getFirst() : extendHash("", inputHashes);
    if (definition.has("key")) {
      hash = extendHash(hash, definition.get("key"));
    }
    if (definition.has(EXPRESSION_VERSION) && (stepCount > 0 || listSteps(nodeId).isEmpty())) {
      hash = extendHash(hash, definition.get(EXPRESSION_VERSION));
    }
    for (JsonNode step : listSteps(nodeId).subList(0, stepCount)) {
      hash = extendHash(hash, step);
    }
    return Optional.of(hash);
  }

  private Optional<String> hashInput(
      GraphNode.Edge input, String ingestorId, Map<String, Optional<String>> outputHashes) {
    String nodeId = input.nodeId();
    if (!outputHashes.containsKey(nodeId)) {
      outputHashes.put(
          nodeId, hashSteps(nodeId, listSteps(nodeId).size(), ingestorId, outputHashes));
    }
    JsonNode routes = Objects.requireNonNull(nodes.get(nodeId)).path("routes");
    return Objects.requireNonNull(outputHashes.get(nodeId))
        .map(
            hash -> routes.isMissingNode() ? hash : extendHash(hash, routes + ":" + input.route()));
  }

  private static String extendHash(String hash, Object part) {
    return Hashing.sha256().hashString(hash + part, StandardCharsets.UTF_8).toString();
  }

  private int countStepsToState(String nodeId) {
    List<JsonNode> steps = listSteps(nodeId);
    int count = steps.size();
    while (count > 0 && STATEFUL_TYPES.stream().noneMatch(steps.get(count - 1)::has)) {
      count--;
    }
    return count;
  }

  private List<JsonNode> listSteps(String nodeId) {
    JsonNode definition = nodes.get(nodeId);
    return definition == null ? List.of() : definition.path("steps").valueStream().toList();
  }
}
