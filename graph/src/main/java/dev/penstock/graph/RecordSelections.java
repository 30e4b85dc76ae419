package dev.penstock.graph;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;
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

  private static final Pattern SEPARATOR = Pattern.compile("\\W");

  /** {@code field} is what a step assigns, or null if it may assign any field. */
  private record FieldWrite(@Nullable String field, String json, List<String> inputWords) {
    FieldWrite(@Nullable String field, JsonNode step) {
      this(field, step.toString(), findInputWords(step));
    }

    /** If {@code words} can name {@code field}, adds {@code inputWords} and returns true. */
    boolean addDependencies(Set<String> words) {
      boolean isRead = field == null || words.containsAll(findWords(field));
      if (isRead) {
        words.addAll(inputWords);
      }
      return isRead;
    }
  }

  /** {@code dominatorIds} are the nodes that all {@code paths} pass. */
  private record Output(
      Set<Set<String>> paths,
      Map<String, List<FieldWrite>> writesByNodeId,
      PSet<String> dominatorIds,
      JsonNode definition) {}

  private static final Output NO_OUTPUT =
      new Output(Set.of(), Map.of(), HashTreePSet.empty(), GraphJson.MAPPER.missingNode());

  private final Function<String, @Nullable String> definitionLookup;
  private final Set<String> ingestorIds;
  private final @Nullable String markedId;
  private final boolean startsAtRelease;

  /** Tests whether a node ends the marked paths. */
  private final Predicate<String> startsStream;

  private final boolean comparesStreams;

  private final Map<String, Output> outputsByNodeId = new HashMap<>();

  /** Unlike {@link Output#writesByNodeId}, it names the fields of all steps except a window. */
  private final Map<String, List<FieldWrite>> assignmentsByNodeId = new HashMap<>();

  public RecordSelections(
      Function<String, @Nullable String> definitionLookup, Set<String> ingestorIds) {
    this(definitionLookup, ingestorIds, null);
  }

  RecordSelections(
      Function<String, @Nullable String> definitionLookup,
      Set<String> ingestorIds,
      @Nullable String markedId) {
    this(definitionLookup, ingestorIds, markedId, false, null);
  }

  private RecordSelections(
      Function<String, @Nullable String> definitionLookup,
      Set<String> ingestorIds,
      @Nullable String markedId,
      boolean startsAtRelease,
      @Nullable Predicate<String> startsStream) {
    comparesStreams = startsStream != null;
    this.startsStream = startsStream == null ? _ -> false : startsStream;
    this.startsAtRelease = startsAtRelease;
    this.markedId = markedId;
    this.definitionLookup = definitionLookup;
    this.ingestorIds = ingestorIds;
  }

  /**
   * Returns selections that depend only on the steps that follow the sort in {@code junctionId}.
   */
  static RecordSelections createAfterRelease(
      Function<String, @Nullable String> definitionLookup, String junctionId) {
    return new RecordSelections(definitionLookup, Set.of(junctionId), null, true, null);
  }

  /**
   * Returns selections for {@link #getStreamPaths}, of the stream that starts at {@code streamId}.
   */
  public static RecordSelections createForStream(
      Function<String, @Nullable String> definitionLookup,
      Set<String> ingestorIds,
      String streamId,
      Predicate<String> startsStream) {
    return new RecordSelections(definitionLookup, ingestorIds, streamId, false, startsStream);
  }

  /**
   * Returns the paths that reach the input of {@code nodeId} in the stream, with the node's own
   * filters.
   */
  public List<Set<String>> getStreamPaths(String nodeId) {
    return getPaths(nodeId).stream().filter(path -> path.contains(MARKER)).toList();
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
    String definitionJson = definitionLookup.apply(nodeId);
    if (definitionJson == null && !ingestorIds.contains(nodeId)) {
      return NO_OUTPUT;
    }
    JsonNode definition =
        GraphJson.MAPPER.readTree(Objects.requireNonNullElse(definitionJson, "{}"));
    Set<Set<String>> paths = new HashSet<>();
    if (ingestorIds.contains(nodeId)) {
      paths.add(Set.of(nodeId));
    }
    Map<String, List<FieldWrite>> writes = new LinkedHashMap<>();
    PSet<String> dominatorIds = HashTreePSet.empty();
    List<Output> sources = new ArrayList<>();
    for (JsonNode input : definition.path("inputs")) {
      GraphNode.Edge edge = GraphNode.Edge.parseReference(input.asString(), nodeId);
      Output source = getOutput(edge.nodeId());
      sources.add(source);
      if (!source.paths().isEmpty()) {
        dominatorIds =
            paths.isEmpty() ? source.dominatorIds() : dominatorIds.intersect(source.dominatorIds());
      }
      boolean endsMarkedPaths = !edge.nodeId().equals(markedId) && startsStream.test(edge.nodeId());
      for (Set<String> path :
          edge.route() == null ? source.paths() : selectRoute(source, edge.route())) {
        if (!endsMarkedPaths || !path.contains(MARKER)) {
          paths.add(path);
        }
      }
    }
    if (startsAtRelease) {
      sources.removeIf(source -> source.paths().isEmpty());
      sources.sort(Comparator.comparing(source -> source.writesByNodeId().values().toString()));
    }
    sources.forEach(source -> writes.putAll(source.writesByNodeId()));
    dominatorIds = dominatorIds.plus(nodeId);
    if (paths.size() > MAX_PATH_COUNT) {
      paths = mergePaths(paths);
    }
    if (nodeId.equals(markedId)) {
      paths = extendPaths(paths, _ -> MARKER);
    }
    for (JsonNode step : definition.path("steps")) {
      List<FieldWrite> ownWrites = writes.computeIfAbsent(nodeId, _ -> new ArrayList<>());
      List<FieldWrite> assignments =
          assignmentsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
      step.path("set")
          .forEachEntry((field, value) -> {
            ownWrites.add(new FieldWrite(field, field + "=" + value, findInputWords(value)));
            assignments.add(ownWrites.getLast());
          });
      if (markedId != null) {
        assignments.addAll(listAssignments(step));
      }
      if (step.has("sort") && ingestorIds.contains(nodeId)) {
        paths = Set.of(Set.of(nodeId));
        ownWrites.clear();
      }
      if (startsAtRelease && step.has("drop")) {
        ownWrites.addAll(listAssignments(step));
      }
      if (selectsRecords(step)) {
        paths = addCondition(paths, step.toString(), findInputWords(step), writes, dominatorIds);
      }
      if (comparesStreams && (step.has("sort") || step.has("state") || step.has("deduplicate"))) {
        // A needless wait between two sorts would interrupt their order.
        ownWrites.addAll(listAssignments(step));
      } else if (!step.has("filter") && !step.has("set") && !step.has("drop")) {
        ownWrites.add(new FieldWrite(null, step));
      }
    }
    return new Output(paths, writes, dominatorIds, definition);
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

  /**
   * An {@code explode} drops a record whose list is empty, and a {@code resample} one that
   * completes no interval.
   */
  private static boolean selectsRecords(JsonNode step) {
    return step.has("filter")
        || step.has("explode")
        || step.has("resample")
        || step.at("/lookup/onMissing").asString("").equals("drop");
  }

  /** A record takes the first route that matches, so the later ones do not matter. */
  private Set<Set<String>> selectRoute(Output junction, String routeName) {
    StringBuilder condition = new StringBuilder(routeName);
    List<String> inputWords = new ArrayList<>();
    for (JsonNode route : junction.definition().path("routes")) {
      condition.append(route);
      route.forEachEntry((property, value) -> {
        if (!property.equals("name")) {
          inputWords.addAll(findInputWords(value));
        }
      });
      if (route.path("name").asString("").equals(routeName)) {
        break;
      }
    }
    return addCondition(
        junction.paths(),
        condition.toString(),
        inputWords,
        junction.writesByNodeId(),
        junction.dominatorIds());
  }

  private Set<Set<String>> addCondition(
      Set<Set<String>> paths,
      String json,
      List<String> inputWords,
      Map<String, List<FieldWrite>> writes,
      Set<String> dominatorIds) {
    List<String> logic = new ArrayList<>(List.of(json));
    Set<String> words = new HashSet<>(inputWords);
    for (FieldWrite write : writes.values().stream().flatMap(List::stream).toList().reversed()) {
      if (write.addDependencies(words)) {
        logic.add(write.json());
      }
    }
    List<Boolean> branchMarkers =
        markedId == null
            ? List.of()
            : findBranchMarkers(inputWords, List.copyOf(writes.keySet()), dominatorIds);
    String condition = new Hasher().add(logic.toString()).finishText();
    return extendPaths(
        paths,
        path ->
            branchMarkers.isEmpty()
                ? condition
                : condition + branchMarkers + path.contains(MARKER));
  }

  /**
   * Finds the nodes that are on only some paths and write a field on which a condition with {@code
   * inputWords} depends, so that its result can differ between paths. Returns whether each has a
   * marked path.
   *
   * @param nodeIds upstream before downstream
   */
  private List<Boolean> findBranchMarkers(
      List<String> inputWords, List<String> nodeIds, Set<String> dominatorIds) {
    Set<String> words = new HashSet<>(inputWords);
    List<Boolean> markers = new ArrayList<>();
    for (String nodeId : nodeIds.reversed()) {
      boolean isDependency = false;
      for (FieldWrite write : Objects.requireNonNull(assignmentsByNodeId.get(nodeId)).reversed()) {
        isDependency |= write.addDependencies(words);
      }
      if (isDependency && !dominatorIds.contains(nodeId) && !getPaths(nodeId).isEmpty()) {
        markers.add(getPaths(nodeId).stream().anyMatch(path -> path.contains(MARKER)));
      }
    }
    return markers;
  }

  /** Returns a write for each field that a step other than {@code set} assigns or drops. */
  private static List<FieldWrite> listAssignments(JsonNode step) {
    FieldWrite write = new FieldWrite(null, step);
    if (step.has("window") || step.has("resample") || step.has("silence")) {
      return List.of(write);
    }
    List<String> fields = new ArrayList<>(step.at("/lookup/fields").propertyNames());
    step.path("drop").forEach(field -> fields.add(field.asString()));
    step.at("/explode/as").stringValueOpt().ifPresent(fields::add);
    step.at("/explode/index").stringValueOpt().ifPresent(fields::add);
    if (step.has("state")) {
      fields.add("state");
    }
    return fields.stream()
        .map(field -> new FieldWrite(field, write.json(), write.inputWords()))
        .toList();
  }

  private static Set<Set<String>> extendPaths(
      Set<Set<String>> paths, Function<Set<String>, String> condition) {
    Set<Set<String>> extendedPaths = new HashSet<>();
    for (Set<String> path : paths) {
      Set<String> extended = new TreeSet<>(path);
      extended.add(condition.apply(path));
      extendedPaths.add(extended);
    }
    return extendedPaths;
  }

  /** Returns the words that can name a field in the expressions within {@code logic}. */
  static List<String> findInputWords(JsonNode logic) {
    if (!logic.isString()) {
      return logic.valueStream().flatMap(value -> findInputWords(value).stream()).toList();
    }
    List<String> words = findWords(ExpressionText.maskStrings(logic.asString()));
    return words.contains("fields") ? findWords(logic.asString()) : words;
  }

  static List<String> findWords(String text) {
    return SEPARATOR.splitAsStream(text).filter(word -> !word.isEmpty()).toList();
  }
}
