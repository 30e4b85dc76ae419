package dev.penstock.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class GraphFileTest {
  private static final String FILE =
      """
      pipelines:
        north:
          nodes:
            meters:
              kind: ingestor   # a comment
              key: meter
              schema: {meter: string, status: "string?"}
            clean:
              kind: junction
              inputs: [meters]
              steps:
                - filter: "true"
                - set: {a: 0.0, b: 7, c: no}
        south:
          nodes: {}
      """;

  @Test
  void keepsTypesAndOrder() {
    GraphFile file = GraphFile.parse("\uFEFF" + FILE.replace("\n", "\r\n"));

    assertThat(file.getProblems()).isEmpty();
    assertThat(String.valueOf(file.getDefinitions().get("north.clean")).replace('"', '\''))
        .isEqualTo(
            "{'kind':'junction','inputs':['meters'],'steps':[{'filter':'true'},{'set':{'a':0.0,'b':7,'c':'no'}}]}");
  }

  @ParameterizedTest
  @CsvSource({
    "north.meters,key,6",
    "north.clean,steps[1].set.a,13",
    "north.clean,steps[0].filter.x,12",
    "north.clean,routes,8",
    "north.clean,'',8",
    "east.out,inputs[0],0"
  })
  void locatesProblems(String nodeId, String property, int expectedLine) {
    assertThat(GraphFile.parse(FILE).locateProblem(new NodeProblem(nodeId, property, "")).line())
        .isEqualTo(expectedLine);
  }

  @Test
  void replacesOnlyTheNamedPipelines() {
    GraphFile file = GraphFile.parse(FILE);
    JsonNode meters = Objects.requireNonNull(file.getDefinitions().get("north.meters"));
    Map<String, JsonNode> current =
        new TreeMap<>(
            Map.of(
                "north.meters",
                GraphJson.sortProperties(meters),
                "north.old",
                meters,
                "south.in",
                meters,
                "east.in",
                meters));

    assertThat(file.createOperations(current))
        .containsExactly(
            Operation.delete("north.old"),
            Operation.delete("south.in"),
            Operation.put("north.clean", String.valueOf(file.getDefinitions().get("north.clean"))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                                                        | 1 | empty
          '- a'                                                     | 1 | Expected a map
          'pipelines: {}~pipeline: {}'                              | 2 | did you mean 'pipelines'
          'pipelines:~  a: {nodes: {}}~  a: {nodes: {}}'            | 3 | Duplicate key 'a', also on line 2
          '{"pipelines": {},~\t"pipelines": {}}'                    | 2 | Duplicate key
          'pipelines:~  a.b: {nodes: {}}'                           | 2 | Invalid pipeline name
          'pipelines:~  a: {}'                                      | 2 | removes the pipeline
          'pipelines:~  a: b: c'                                    | 2 | Syntax error
          '{"pipelines":~{'                                         | 2 | Syntax error
          'pipelines:~  a: &x {nodes: {}}~  b: *x'                  | 3 | aliases are not supported
          'pipelines:~  a: ! (v < 0)'                               | 2 | in quotes
          'pipelines:~  a: !fault~  b: {}'                          | 2 | in quotes
          'pipelines:~  a: !!fault x'                               | 2 | in quotes
          'pipelines:~  a: ! [1, 2]'                                | 2 | in quotes
          'pipelines:~  a: ! "x"'                                   | 2 | in quotes
          'pipelines: {}~---~pipelines: {}'                         | 3 | second document
          """)
  void refusesMalformedFile(String text, int expectedLine, String expectedMessage) {
    assertThat(GraphFile.parse(text.replace('~', '\n')).getProblems())
        .singleElement()
        .satisfies(found -> {
          assertThat(found.line()).isEqualTo(expectedLine);
          assertThat(found.problem().message()).contains(expectedMessage);
        });
  }

  private static GraphFile parseNode(String definition) {
    return GraphFile.parse(
        "# \uD83D\uDE00\npipelines:\n p:\n  nodes:\n   n:\n"
            + definition.replace('`', '\n').indent(4));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '^',
      textBlock =
          """
          source: {options: {constant.a: 1.10, constant.b: 1e3, headerLine: 2}} @ {"constant.a":"1.10","constant.b":"1e3","headerLine":2}
          source: {options: {nullValues: [-9999.00, null, ~]}} @ ["-9999.00","null","~"]
          options: {constant.a: 1.10, nullValues: [-999.00], ignoreElements: [a]} @ {"constant.a":"1.10","nullValues":["-999.00"],"ignoreElements":["a"]}
          steps: [{lookup: {options: {constant.a: 1.10}}}] @ "1.10"
          steps: [{set: {a: ~, b: "~", options: 1.10}}] @ {"a":null,"b":"~","options":1.1}
          steps:`- filter: |`    a // first`    && b @ first\\n&& b
          steps:`- filter: > # see // below`    a &&`    b // it's`    // last @ a && b // it's // last
          steps:`- filter: a == "http://x"`    && b @ && b
          """)
  void keepsValuesAsWritten(String definition, String expectedJson) {
    GraphFile file = parseNode(definition);
    assertThat(file.getProblems()).isEmpty();
    assertThat(file.getDefinitions().get("p.n")).asString().contains(expectedJson);
  }

  @Test
  void keepsTheDigitsOfAnOptionInARequest() {
    String options = "{\"constant.a\":%s,\"nullValues\":[%s],\"headerLine\":2}";
    String request =
        "{\"operations\":[{\"definition\":{\"options\":%1$s,\"source\":{\"options\":%1$s}}}]}";
    byte[] body =
        request.formatted(options.formatted("1.10", "99999999.9")).getBytes(StandardCharsets.UTF_8);
    assertThat(GraphJson.readRequest(body))
        .hasToString(request.formatted(options.formatted("\"1.10\"", "\"99999999.9\"")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '^',
      textBlock =
          """
          steps:`- filter: >`    a // first`    && b @ comment
          routes:`- when: a // first`    && b @ comment
          steps:`- filter: 'a == "x" // first`    && b' @ comment
          source: {options: {constant: {a: 1}}} @ Expected a string
          source: {options: {constant.a: null}} @ Expected a string
          options: {nullValues: ["1,5"]} @ comma
          source: {options: {nullValues: ["1,5"]}} @ comma
          """)
  void refusesValuesThatYamlChanges(String definition, String expectedMessage) {
    assertThat(parseNode(definition).getProblems())
        .singleElement()
        .asString()
        .contains(expectedMessage);
  }

  @Test
  void exportsNamesThatATerminalEscapesInDoubleQuotes() {
    for (String name :
        List.of("\u202aEnergy\u202c", "a\u2028b", "a: \u2069", "x".repeat(200) + "\u2029")) {
      String yaml = GraphFile.formatYaml(GraphJson.MAPPER.createObjectNode().put(name, 1));
      String escaped =
          yaml.chars()
              .mapToObj(next -> next < 128 ? Character.toString(next) : "\\u%04x".formatted(next))
              .collect(Collectors.joining());
      assertThat(
              Objects.requireNonNull(parseNode(escaped).getDefinitions().get("p.n"))
                  .propertyNames())
          .containsExactly(name);
    }
  }

  @Test
  void boundsTheLinesAndValuesThatItKeeps() {
    String definition = "{inputs: [" + "a, ".repeat(999) + "a]}";
    GraphFile file =
        GraphFile.parse(
            IntStream.range(0, 300)
                .mapToObj(index -> " p" + index + ": {nodes: {n: " + definition + "}}\n")
                .collect(Collectors.joining("", "pipelines:\n", "")));
    assertThat(file.createOperations(Map.of())).hasSize(300);
    assertThat(file.getPropertyLines().size()).isLessThan(110_000);
    assertThat(file.locateProblem(new NodeProblem("p299.n", "inputs[5]", "")).line())
        .isEqualTo(301);
    String list = "[" + "{},".repeat(900_000) + "{}]";
    assertThat(parseNode(list).getProblems()).singleElement().asString().contains("exceeds");
    assertThat(GraphFile.parse(list).getProblems()).singleElement().asString().contains("exceeds");
  }

  @Test
  void refusesDeepNesting() {
    assertThat(GraphFile.parse("pipelines: " + "[".repeat(100_000)).getProblems())
        .singleElement()
        .asString()
        .contains("Nesting exceeds");
  }
}
