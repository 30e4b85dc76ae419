package dev.penstock.graph;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Describes which records of some ingestors pass the nodes of one revision. A node's selection has
 * one element for each path from those ingestors: the ingestor's id, and the filters and routes on
 * it. Conditions are compared by their text and that of the steps which they may depend on.
 */
public final class RecordSelections {
  /** An element of each path through the node {@code markedId}. */
  static final String MARKER = "*";

  /** Further paths are merged into one with a single condition, or two if some are marked. */
  private static final int MAX_PATH_COUNT = 16;

  /** Matches JSON's escapes of white space, and any character that no identifier has. */
  private static final Pattern SEPARATOR = Pattern.compile("\\\\[nrt]|\\W");

  /** {@code field} is what a {@code set} assigns, or null for a step that may assign any field. */
  private record FieldWrite(@Nullable String field, String json) {}

  private record Output(
      Set<Set<String>> paths, Map<String, List<FieldWrite>> writesByNodeId, JsonNode routes) {}

  private final Function<String, @Nullable String> definitionLookup;
  private final Set<String> ingestorIds;
  private final @Nullable String markedId;
  private final Map<String, Output> outputsByNodeId = new HashMap<>();

  public RecordSelections(
      Function<String, @Nullable String> definitionLookup, Set<String> ingestorIds) {
    this(definitionLookup, ingestorIds, null);
  }

  RecordSelections(
      Function<String, @Nullable String> definitionLookup,
      Set<String> ingestorIds,
      @Nullable String markedId) {
    this.markedId = markedId;
    this.definitionLookup = definitionLookup;
    this.ingestorIds = ingestorIds;
  }

  /** Returns no path if the revision lacks the node. */
  public Set<Set<String>> getPaths(String nodeId) {
    return getOutput(nodeId).paths();
  }

  private Output getOutput(String nodeId) {
    Output output = outputsByNodeId.get(nodeId);
    if (output == null) {
      output = computeOutput(nodeId);
      outputsByNodeId.put(nodeId, output);
    }
    return output;
  }

  private Output computeOutput(String nodeId) {
    JsonNode definition =
        GraphJson.MAPPER.readTree(Objects.requireNonNullElse(definitionLookup.apply(nodeId), "{}"));
    Set<Set<String>> paths = new HashSet<>();
    if (ingestorIds.contains(nodeId)) {
      paths.add(Set.of(nodeId));
    }
    Map<String, List<FieldWrite>> writes = new LinkedHashMap<>();
    for (JsonNode input : definition.path("inputs")) {
      GraphNode.Edge edge = GraphNode.Edge.parseReference(input.asString(), nodeId);
      Output source = getOutput(edge.nodeId());
      writes.putAll(source.writesByNodeId());
      paths.addAll(edge.route() == null ? source.paths() : selectRoute(source, edge.route()));
    }
    if (paths.size() > MAX_PATH_COUNT) {
      paths = mergePaths(paths);
    }
    if (nodeId.equals(markedId)) {
      paths = extendPaths(paths, MARKER);
    }
    for (JsonNode step : definition.path("steps")) {
      List<FieldWrite> ownWrites = writes.computeIfAbsent(nodeId, _ -> new ArrayList<>());
      step.path("set")
          .forEachEntry(
              (field, value) -> ownWrites.add(new FieldWrite(field, field + "=" + value)));
      if (selectsRecords(step)) {
        paths = addCondition(paths, step.toString(), writes);
      }
      if (!step.has("filter") && !step.has("set") && !step.has("drop")) {
        ownWrites.add(new FieldWrite(null, step.toString()));
      }
    }
    return new Output(paths, writes, definition.path("routes"));
  }

  private static Set<Set<String>> mergePaths(Set<Set<String>> paths) {
    Set<Set<String>> mergedPaths = new HashSet<>();
    paths.stream()
        .collect(Collectors.groupingBy(path -> path.contains(MARKER)))
        .forEach((isMarked, group) -> {
          String text = group.stream().map(Set::toString).sorted().toList().toString();
          String condition = new Hasher().add(text).finishText();
          mergedPaths.add(isMarked ? new TreeSet<>(List.of(condition, MARKER)) : Set.of(condition));
        });
    return mergedPaths;
  }

  /** An {@code explode} drops a record whose list is empty. */
  private static boolean selectsRecords(JsonNode step) {
    return step.has("filter")
        || step.has("explode")
        || step.at("/lookup/onMissing").asString("").equals("drop");
  }

  /** A record takes the first route that matches, so the later ones do not matter. */
  private static Set<Set<String>> selectRoute(Output junction, String routeName) {
    StringBuilder condition = new StringBuilder(routeName);
    for (JsonNode route : junction.routes()) {
      condition.append(route);
      if (route.path("name").asString("").equals(routeName)) {
        break;
      }
    }
    return addCondition(junction.paths(), condition.toString(), junction.writesByNodeId());
  }

  private static Set<Set<String>> addCondition(
      Set<Set<String>> paths, String json, Map<String, List<FieldWrite>> writes) {
    List<String> logic = new ArrayList<>(List.of(json));
    Set<String> words = new HashSet<>(findWords(json));
    for (FieldWrite write : writes.values().stream().flatMap(List::stream).toList().reversed()) {
      if (write.field() == null || words.containsAll(findWords(write.field()))) {
        logic.add(write.json());
        words.addAll(findWords(write.json()));
      }
    }
    return extendPaths(paths, new Hasher().add(logic.toString()).finishText());
  }

  private static Set<Set<String>> extendPaths(Set<Set<String>> paths, String condition) {
    Set<Set<String>> extendedPaths = new HashSet<>();
    for (Set<String> path : paths) {
      Set<String> extended = new TreeSet<>(path);
      extended.add(condition);
      extendedPaths.add(extended);
    }
    return extendedPaths;
  }

  private static List<String> findWords(String json) {
    return SEPARATOR.splitAsStream(json).filter(word -> !word.isEmpty()).toList();
  }
}
