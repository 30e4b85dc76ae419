package dev.penstock.graph;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLFactory;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;
import tools.jackson.dataformat.yaml.util.StringQuotingChecker;

/** A parsed graph file: the definitions of the pipelines that it names, and their lines. */
public final class GraphFile {
  private final Set<String> pipelineNames = new LinkedHashSet<>();

  /** The definitions in their {@linkplain DefinitionCompactor compact} form. */
  private final Map<String, JsonNode> definitions = new LinkedHashMap<>();

  private final List<FileProblem> problems = new ArrayList<>();
  private final Map<String, Integer> lines;

  /** A problem and its line, which is 0 if the file does not define the node. */
  public record FileProblem(int line, NodeProblem problem) {}

  /** A terminal replaces some characters by escapes, which YAML reads only in double quotes. */
  private static final class NameQuotingChecker extends StringQuotingChecker.Default {
    private static final long serialVersionUID = 1;
    private static final Pattern INVISIBLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

    @Override
    public boolean needToQuoteName(String name) {
      return super.needToQuoteName(name) || INVISIBLE.matcher(name).find();
    }
  }

  private GraphFile(String text) {
    LocatedDocument document = LocatedDocument.parseGraphFile(text);
    lines = document.getLines();
    problems.addAll(document.getProblems());
    if (document.getRoot() != null) {
      readPipelines(document.getRoot());
    }
    if (definitions.size() > GraphLimits.MAX_NODE_COUNT) {
      addProblem(
          "pipelines", "The file exceeds the limit of " + GraphLimits.MAX_NODE_COUNT + " nodes");
    }
  }

  /** Parses YAML or JSON. Defects of the file's structure are in {@link #getProblems}. */
  public static GraphFile parse(String text) {
    return new GraphFile(text);
  }

  /** Returns the {@code pipelines} property of a file that has these definitions by node id. */
  public static ObjectNode createPipelines(Map<String, String> definitionJsonByNodeId) {
    ObjectNode pipelines = GraphJson.MAPPER.createObjectNode();
    definitionJsonByNodeId.forEach((nodeId, json) ->
        pipelines
            .withObjectProperty(NodeIds.getPipeline(nodeId))
            .withObjectProperty("nodes")
            .set(NodeIds.getName(nodeId), GraphJson.MAPPER.readTree(json)));
    return pipelines;
  }

  /** Returns a graph document as the text of a graph file. */
  public static String formatYaml(JsonNode document) {
    return YAMLMapper.builder(
            YAMLFactory.builder().stringQuotingChecker(new NameQuotingChecker()).build())
        .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER, YAMLWriteFeature.SPLIT_LINES)
        .enable(YAMLWriteFeature.INDENT_ARRAYS_WITH_INDICATOR)
        .build()
        .writeValueAsString(document);
  }

  /** Returns the definitions in a well-formed {@code pipelines} property by node id. */
  public static Map<String, JsonNode> flattenPipelines(JsonNode pipelines) {
    Map<String, JsonNode> definitions = new LinkedHashMap<>();
    pipelines.forEachEntry((pipeline, body) ->
        body.path("nodes")
            .forEachEntry(
                (name, definition) -> definitions.put(pipeline + "." + name, definition)));
    return definitions;
  }

  /** Returns the syntax errors, duplicate keys and defects outside the node definitions. */
  public List<FileProblem> getProblems() {
    return List.copyOf(problems);
  }

  public Set<String> getPipelineNames() {
    return Collections.unmodifiableSet(pipelineNames);
  }

  /** Returns the definitions by node id, in file order. */
  public Map<String, JsonNode> getDefinitions() {
    Map<String, JsonNode> trees = new LinkedHashMap<>();
    definitions.forEach((nodeId, definition) ->
        trees.put(nodeId, GraphJson.MAPPER.readTree(definition.toString())));
    return trees;
  }

  /**
   * Returns the operations that make the pipelines of this file replace those in {@code current}.
   */
  public List<Operation> createOperations(Map<String, JsonNode> current) {
    List<Operation> operations = new ArrayList<>();
    for (String nodeId : current.keySet()) {
      if (pipelineNames.contains(NodeIds.getPipeline(nodeId)) && !definitions.containsKey(nodeId)) {
        operations.add(Operation.delete(nodeId));
      }
    }
    definitions.forEach((nodeId, definition) -> {
      JsonNode old = current.get(nodeId);
      if (old == null
          || !GraphJson.isSameDefinition(old, GraphJson.MAPPER.readTree(definition.toString()))) {
        operations.add(Operation.put(nodeId, definition.toString()));
      }
    });
    return operations;
  }

  /** Returns the line of each node by its id, and of each property by {@code ID.PROPERTY}. */
  public Map<String, Integer> getPropertyLines() {
    Map<String, Integer> propertyLines = new LinkedHashMap<>();
    lines.forEach((path, line) -> {
      String[] parts = path.split("\\.", 4);
      if (parts.length == 4) {
        propertyLines.put(parts[1] + "." + parts[3], line);
      }
    });
    return propertyLines;
  }

  /** Returns the line of a pipeline's name, or 0. */
  public int getPipelineLine(String name) {
    return lines.getOrDefault("pipelines." + name, 0);
  }

  /** Adds the line of the problem's property, or else of the closest enclosing one. */
  public FileProblem locateProblem(NodeProblem problem) {
    String nodePath =
        "pipelines."
            + NodeIds.getPipeline(problem.node())
            + ".nodes."
            + NodeIds.getName(problem.node());
    String path = nodePath + "." + problem.property();
    while (!lines.containsKey(path) && path.length() > nodePath.length()) {
      path = path.substring(0, Math.max(path.lastIndexOf('.'), path.lastIndexOf('[')));
    }
    return new FileProblem(lines.getOrDefault(path, 0), problem);
  }

  private void readPipelines(JsonNode root) {
    // An exported file has the revision that it was read at.
    if (!checkObject(root, "", List.of("pipelines", "revision"))) {
      return;
    }
    if (!root.path("pipelines").isObject()) {
      addProblem("pipelines", "Expected a map of pipeline names to pipelines");
      return;
    }
    root.path("pipelines")
        .forEachEntry((name, pipeline) -> {
          String path = "pipelines." + name;
          if (!NodeIds.isValidName(name)) {
            addProblem(path, "Invalid pipeline name '" + name + "'; expected " + NodeIds.NAME_RULE);
          } else if (checkObject(pipeline, path, List.of("nodes"))) {
            readNodes(name, pipeline.path("nodes"));
          }
        });
  }

  private void readNodes(String pipeline, JsonNode nodes) {
    if (nodes.isObject()) {
      pipelineNames.add(pipeline);
      nodes.forEachEntry((name, definition) -> definitions.put(pipeline + "." + name, definition));
    } else {
      addProblem(
          "pipelines." + pipeline,
          "Expected 'nodes', a map of names to definitions; 'nodes: {}' removes the pipeline");
    }
  }

  private boolean checkObject(JsonNode value, String path, List<String> allowed) {
    if (!value.isObject()) {
      addProblem(path, "Expected a map with the property '" + allowed.getFirst() + "'");
      return false;
    }
    for (String name : value.propertyNames()) {
      if (!allowed.contains(name)) {
        addProblem(
            path.isEmpty() ? name : path + "." + name,
            "Unknown property '" + name + "'" + Suggestions.formatChoices(name, allowed));
      }
    }
    return true;
  }

  private void addProblem(String path, String message) {
    if (problems.size() < LocatedDocument.MAX_PROBLEM_COUNT) {
      problems.add(
          new FileProblem(lines.getOrDefault(path, 1), new NodeProblem("", path, message)));
    }
  }
}
