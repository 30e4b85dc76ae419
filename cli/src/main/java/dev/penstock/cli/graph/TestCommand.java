package dev.penstock.cli.graph;

import dev.penstock.cli.terminal.OutputOption;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphFile;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.LocatedDocument;
import dev.penstock.operator.Junction;
import dev.penstock.operator.step.JunctionCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code penstock test}. */
@Command(description = "Run test cases on graph files without a cluster.")
public final class TestCommand implements Callable<Integer> {
  @Mixin private GraphFiles files = new GraphFiles();
  @Mixin private OutputOption output;
  @Spec private CommandSpec spec;

  @Option(
      names = "--cases",
      paramLabel = "FILE",
      description = "A test file. Repeatable. Default: NAME.test.yaml beside each NAME.yaml.")
  private List<Path> casePaths = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Terminal terminal = new Terminal(spec.commandLine());
    Graph graph = files.buildGraph();
    if (graph == null) {
      files.printProblems(terminal, output.isJson());
      return 1;
    }
    Function<FlowNode, Junction> junctions =
        FlowEvaluator.createJunctionCache(new JunctionCompiler(files.getTables()));
    ObjectNode document = GraphJson.MAPPER.createObjectNode();
    ArrayNode results = document.putArray("tests");
    int failedCount = 0;
    for (Path path : findCaseFiles()) {
      for (JsonNode definition : readCases(path)) {
        String name = definition.path("name").asString("test " + (results.size() + 1));
        List<String> problems = new GraphTestCase(graph, definition).findProblems(junctions);
        failedCount += problems.isEmpty() ? 0 : 1;
        ObjectNode result = results.addObject().put("file", path.toString()).put("name", name);
        problems.forEach(result.putArray("problems")::add);
        if (!output.isJson()) {
          terminal.printLine((problems.isEmpty() ? "ok    " : "FAIL  ") + path + ": " + name);
          problems.forEach(problem -> terminal.printLine("      " + problem));
        }
      }
    }
    if (output.isJson()) {
      terminal.printJson(document.put("failedCount", failedCount));
    } else {
      terminal.printLine((results.size() - failedCount) + " passed, " + failedCount + " failed.");
    }
    return failedCount == 0 ? 0 : 1;
  }

  private List<Path> findCaseFiles() throws IOException {
    if (!casePaths.isEmpty()) {
      return casePaths;
    }
    List<Path> candidates =
        files.getPaths().stream()
            .map(path ->
                Path.of(path.toString().replaceFirst("\\.(ya?ml|json)$", "") + ".test.yaml"))
            .toList();
    List<Path> paths = candidates.stream().filter(Files::exists).toList();
    if (paths.isEmpty()) {
      throw new IOException(
          "Found none of the test files " + candidates + "; name one with --cases");
    }
    return paths;
  }

  private static JsonNode readCases(Path path) throws IOException {
    LocatedDocument document = LocatedDocument.parseTestFile(GraphFiles.readText(path));
    JsonNode root = document.getRoot();
    if (root == null || !document.getProblems().isEmpty()) {
      GraphFile.FileProblem first = document.getProblems().getFirst();
      throw new IOException("%s:%d: %s".formatted(path, first.line(), first.problem().message()));
    }
    JsonNode cases = root.path("tests");
    if (root.size() != 1 || !cases.isArray() || cases.isEmpty()) {
      throw new IOException(path + ": Expected one property, 'tests', with a list of test cases");
    }
    return cases;
  }
}
