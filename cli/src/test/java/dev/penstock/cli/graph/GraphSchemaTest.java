package dev.penstock.cli.graph;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphFile;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.NodeProblem;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.Planner;
import dev.penstock.operator.step.JunctionCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Keeps docs/graph.schema.json in step with the planner, whose errors list what it accepts. */
final class GraphSchemaTest {
  private static final Path SCHEMA_FILE = Path.of("../docs/graph.schema.json");
  private static final JsonNode SCHEMA_DOCUMENT = GraphJson.MAPPER.readTree(SCHEMA_FILE);
  private static final Schema SCHEMA =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
          .getSchema(SCHEMA_DOCUMENT);
  private static final Pattern CHOICES =
      Pattern.compile(
          "(?s)'zzzzzzzz'.*?(?:expected one of:?|expected|the \\w+ are) \\[?([\\w, -]+)");

  /** In each definition, {@code ?} is an unknown name where the pointer lists the known ones. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          node/properties/kind/enum    | {kind: ?}
          ingestor/properties          | {kind: ingestor, ?: 1}
          relay/properties             | {kind: relay, ?: 1}
          relay/properties/durability/enum | {kind: relay, inputs: [in], durability: ?}
          junction/properties          | {kind: junction, ?: 1}
          emitter/properties           | {kind: emitter, ?: 1}
          emitter/properties/onReject/enum | SINK {type: native, address: "h:1"}, onReject: ?
          format/enum                  | SOURCE {type: kafka}, format: ?
          emitterFormat/enum           | SINK {type: native, address: "h:1"}, format: ?
          route/properties             | {kind: junction, inputs: [in], routes: [{?: 1}]}
          step/properties              | STEP {?: 1}
          stateVariable/properties     | STEP {state: {x: {?: 1}}}
          deduplicate/properties       | STEP {deduplicate: {?: 1}}
          window/properties            | STEP {window: {?: 1}}
          explode/properties           | STEP {explode: {?: 1}}
          lookup/properties            | STEP {lookup: {?: 1}}
          sink/properties/type/enum    | SINK {type: ?}
          httpSink/properties          | SINK {type: http, ?: 1}
          nativeSink/properties        | SINK {type: native, ?: 1}
          kafkaSink/properties         | SINK {type: kafka, ?: 1}
          mqttSink/properties          | SINK {type: mqtt, ?: 1}
          postgresSink/properties      | SINK {type: postgres, ?: 1}
          s3Sink/properties            | SINK {type: s3, ?: 1}
          source/properties/type/enum  | SOURCE {type: ?}
          kafkaSource/properties       | SOURCE {type: kafka, ?: 1}
          mqttSource/properties        | SOURCE {type: mqtt, ?: 1}
          """)
  void listsTheNamesThatThePlannerAccepts(String pointer, String template) {
    String definition =
        template
            .replace("?", "zzzzzzzz")
            .replaceAll("STEP (.*)", "{kind: junction, inputs: [in], steps: [$1]}")
            .replaceAll("SINK (.*)", "{kind: emitter, inputs: [in], sink: $1}")
            .replaceAll("SOURCE (.*)", "{kind: ingestor, key: k, schema: {k: string}, source: $1}");
    String file =
        "pipelines: {p: {nodes: {in: {kind: ingestor, key: k, schema: {k: string}}, n: %s}}}"
            .formatted(definition);
    List<String> accepted =
        findProblems(file).stream()
            .flatMap(problem -> CHOICES.matcher(problem.message()).results())
            .flatMap(match -> Stream.of(match.group(1).split(", | and ")))
            .toList();
    JsonNode listed = SCHEMA_DOCUMENT.at("/$defs/" + pointer);

    assertThat(
            listed.isArray()
                ? listed.valueStream().map(JsonNode::asString).toList()
                : List.copyOf(listed.propertyNames()))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(accepted);
    assertThat(SCHEMA.validate(YAMLMapper.shared().readTree(file))).isNotEmpty();
  }

  @Test
  void acceptsTheExamplesAndTheGraphsStepsAndNodesOfTheDocumentation() throws IOException {
    List<String> texts = new ArrayList<>();
    try (Stream<Path> examples = Files.walk(Path.of("../examples"));
        Stream<Path> pages = Files.list(Path.of("../docs"))) {
      for (Path path : Stream.concat(examples, pages).toList()) {
        if (path.toString().endsWith(".md")) {
          Pattern.compile("(?s)(?<=```yaml\n).*?(?=```)")
              .matcher(Files.readString(path))
              .results()
              .map(MatchResult::group)
              .forEach(texts::add);
        } else if (path.startsWith("../examples") && path.toString().endsWith(".yaml")) {
          texts.add(Files.readString(path));
        }
      }
    }
    List<JsonNode> graphs =
        texts.stream().flatMap(text -> wrapFragment(YAMLMapper.shared().readTree(text))).toList();

    assertThat(graphs)
        .hasSizeGreaterThan(10)
        .allSatisfy(graph -> assertThat(SCHEMA.validate(graph)).isEmpty());
  }

  /** Returns a graph file for a graph file, a map of nodes or a list of steps. */
  private static Stream<JsonNode> wrapFragment(JsonNode fragment) {
    if (fragment.has("pipelines")) {
      return Stream.of(fragment);
    }
    String nodes =
        fragment.isArray()
            ? "{n: {kind: junction, inputs: [a], steps: " + fragment + "}}"
            : fragment.toString();
    return fragment.isArray() || fragment.valueStream().allMatch(node -> node.has("kind"))
        ? Stream.of(YAMLMapper.shared().readTree("pipelines: {p: {nodes: " + nodes + "}}"))
        : Stream.empty();
  }

  private static List<NodeProblem> findProblems(String file) {
    try (ConnectorRegistry connectors =
        new ConnectorRegistry(new SecretResolver("PENSTOCK_SECRET_", null))) {
      PlanResult result =
          new Planner(new JunctionCompiler(), connectors)
              .plan(Graph.EMPTY, GraphFile.parse(file).createOperations(Map.of()), 0);
      return ((PlanResult.Invalid) result).problems();
    }
  }
}
