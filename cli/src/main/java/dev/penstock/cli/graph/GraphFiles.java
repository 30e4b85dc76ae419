package dev.penstock.cli.graph;

import dev.penstock.cli.terminal.Terminal;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.graph.ByteSizes;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphFile;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphLimits;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.NodeProblem;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.Planner;
import dev.penstock.operator.step.JunctionCompiler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code -f} option, as a picocli mixin, and the problems of the files that it names. */
final class GraphFiles {
  @Option(
      names = {"-f", "--file"},
      required = true,
      paramLabel = "FILE",
      description =
          "A graph file (YAML or JSON), a directory of them, or - for standard input. Repeatable.")
  private List<Path> paths = new ArrayList<>();

  private final Map<Path, GraphFile> files = new LinkedHashMap<>();
  private final Map<String, Path> pathsByPipeline = new LinkedHashMap<>();
  private final List<LocatedProblem> problems = new ArrayList<>();
  private final LocalTables tables = new LocalTables();

  private record LocatedProblem(String file, int line, NodeProblem problem) {}

  void readFiles() throws IOException {
    for (Path path : listFiles()) {
      GraphFile file = GraphFile.parse(readText(path));
      files.put(path, file);
      file.getProblems()
          .forEach(found ->
              problems.add(new LocatedProblem(path.toString(), found.line(), found.problem())));
      for (String pipeline : file.getPipelineNames()) {
        Path other = pathsByPipeline.put(pipeline, path);
        if (other != null) {
          throw new IOException("Pipeline '" + pipeline + "' is in both " + other + " and " + path);
        }
      }
    }
  }

  /** Replaces each directory by the graph files below it, without hidden entries and test files. */
  private List<Path> listFiles() throws IOException {
    List<Path> listed = new ArrayList<>();
    for (Path path : paths) {
      if (!Files.isDirectory(path)) {
        listed.add(path);
        continue;
      }
      try (Stream<Path> entries = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
        List<Path> found =
            entries
                .filter(entry -> isGraphFile(path.relativize(entry)) && !Files.isDirectory(entry))
                .sorted()
                .toList();
        if (found.isEmpty()) {
          throw new IOException("The directory has no .yaml, .yml or .json file: " + path);
        }
        listed.addAll(found);
      } catch (UncheckedIOException e) {
        throw new IOException("Cannot list the directory " + path + ": " + e.getCause(), e);
      }
    }
    return listed;
  }

  private static boolean isGraphFile(Path relativePath) {
    String name = relativePath.toString();
    return name.matches(".*(?<!\\.test)\\.(ya?ml|json)") && !name.matches("(.*/)?\\..*");
  }

  /** Reads the files and returns their graph without a cluster, or null if there are problems. */
  @Nullable Graph buildGraph() throws IOException {
    readFiles();
    List<Operation> operations = createOperations(Map.of());
    try (ConnectorRegistry connectors =
        new ConnectorRegistry(new SecretResolver("PENSTOCK_SECRET_", null))) {
      return switch (new Planner(new JunctionCompiler(tables), connectors)
          .plan(Graph.EMPTY, operations, 0)) {
        case PlanResult.Plan plan -> hasProblems() ? null : plan.graph();
        case PlanResult.Invalid invalid -> {
          invalid.problems().forEach(this::addProblem);
          yield null;
        }
      };
    }
  }

  List<Path> getPaths() {
    return List.copyOf(files.keySet());
  }

  Set<String> getPipelineNames() {
    return pathsByPipeline.keySet();
  }

  /** Returns the operations that replace the files' pipelines in {@code current}. */
  List<Operation> createOperations(Map<String, JsonNode> current) throws IOException {
    List<Operation> operations = new ArrayList<>();
    for (Map.Entry<Path, GraphFile> file : files.entrySet()) {
      for (Operation operation : file.getValue().createOperations(current)) {
        if (operation instanceof Operation.Put put && put.definitionJson().contains("\"lookup\"")) {
          JsonNode definition = GraphJson.MAPPER.readTree(put.definitionJson());
          tables.replacePaths(definition, file.getKey());
          JsonNode old = current.get(put.nodeId());
          if (old == null || !GraphJson.isSameDefinition(old, definition)) {
            operations.add(Operation.put(put.nodeId(), definition.toString()));
          }
        } else {
          operations.add(operation);
        }
      }
    }
    return operations;
  }

  /** Returns the tables that {@link #createOperations} has read. */
  LocalTables getTables() {
    return tables;
  }

  /** Adds a problem of a node, with its file and line if a file defines the node. */
  void addProblem(NodeProblem problem) {
    Path path = pathsByPipeline.get(NodeIds.getPipeline(problem.node()));
    GraphFile file = path == null ? null : files.get(path);
    problems.add(
        file == null
            ? new LocatedProblem("", 0, problem)
            : new LocatedProblem(
                String.valueOf(path), file.locateProblem(problem).line(), problem));
  }

  boolean hasProblems() {
    return !problems.isEmpty();
  }

  /** Prints the problems in file order on standard error, and also as JSON if asked. */
  void printProblems(Terminal terminal, boolean isJson) {
    problems.sort(
        Comparator.comparing(LocatedProblem::file).thenComparingInt(LocatedProblem::line));
    ObjectNode document = GraphJson.MAPPER.createObjectNode().put("valid", false);
    ArrayNode entries = document.putArray("problems");
    for (LocatedProblem located : problems) {
      NodeProblem problem = located.problem();
      ObjectNode entry =
          entries
              .addObject()
              .put("node", problem.node())
              .put("property", problem.property())
              .put("message", problem.message());
      String position = "";
      if (located.line() > 0) {
        entry.put("file", located.file()).put("line", located.line());
        position = located.file() + ":" + located.line() + ": ";
      }
      terminal.printError(position + problem.formatLine());
    }
    terminal.printError("error: " + problems.size() + " problem(s); nothing was changed");
    if (isJson) {
      terminal.printJson(document);
    }
  }

  static String readText(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      throw new IOException("Expected a graph file, but found a directory: " + path);
    }
    byte[] bytes;
    try (InputStream input = path.toString().equals("-") ? System.in : Files.newInputStream(path)) {
      bytes = input.readNBytes(GraphLimits.MAX_FILE_BYTES + 1);
    }
    if (bytes.length > GraphLimits.MAX_FILE_BYTES) {
      throw new IOException(
          path + " exceeds the limit of " + ByteSizes.formatSize(GraphLimits.MAX_FILE_BYTES));
    }
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new IOException(path + " is not valid UTF-8", e);
    }
  }
}
