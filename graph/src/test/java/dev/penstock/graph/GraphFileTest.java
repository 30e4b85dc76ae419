package dev.penstock.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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

  @Test
  void refusesDeepNesting() {
    assertThat(GraphFile.parse("pipelines: " + "[".repeat(100_000)).getProblems())
        .singleElement()
        .asString()
        .contains("Nesting exceeds");
  }
}
