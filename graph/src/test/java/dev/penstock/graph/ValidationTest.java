package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static dev.penstock.graph.TestGraph.putJunction;
import static dev.penstock.graph.TestGraph.putRelay;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValidationTest {
  private final TestGraph graph = new TestGraph();

  @Test
  void listsEveryProblemOfAChange() {
    List<String> problems =
        graph.findProblems(
            put("p.in", METERS.replace("'key'", "'partitons':2,'key'")),
            putJunction(
                "p.bad",
                "'steps':[{'filter':'volts > 1.0'}],'routes':[{'name':'sag','when':'true'}]",
                "in"),
            putEmitter("p.out", "u", "bad:sga"),
            put("p.nourl", "{'kind':'emitter','inputs':['inn'],'sink':{}}"),
            putRelay("p.after", "out"),
            putRelay("p.x", "in", "y"),
            putRelay("p.y", "x"),
            putRelay("p.tail", "y"),
            putRelay("p.bad name", "in"),
            Operation.delete("p.absent"));

    assertThat(problems)
        .hasSize(9)
        .contains(
            "p.absent: Cannot delete the node, because it does not exist",
            "p.after: inputs[0]: Input 'p.out' is an emitter, which has no output",
            "p.in: partitons: Unknown property 'partitons' for kind ingestor; did you mean 'partitions'?",
            "p.nourl: inputs[0]: Input 'p.inn' does not exist; did you mean 'p.in'?",
            "p.nourl: sink.url: Missing",
            "p.out: inputs[0]: Unknown route 'sga' of 'p.bad'; expected one of: default, sag",
            "p.x: inputs: The inputs form a cycle: p.x -> p.y -> p.x");
    assertThat(problems)
        .anyMatch(line -> line.startsWith("p.bad: steps[0].filter: ") && line.contains("volts"));
    assertThat(problems).anyMatch(line -> line.startsWith("p.bad name: Invalid node id"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          []                                                                        | must be an object
          {'kind':'relay','kind':'relay'}                                           | Duplicate
          {}                                                                        | kind: Missing property
          {'kind':'relai'}                                                          | did you mean 'relay'
          {'kind':'relay'}                                                          | inputs: Expected a list
          {'kind':'relay','inputs':[7]}                                             | inputs[0]: Expected a string
          {'kind':'relay','inputs':['in','p.in']}                                   | listed twice
          {'kind':'relay','inputs':['in:sag']}                                      | only a junction has routes
          {'kind':'relay','inputs':['node']}                                        | cycle: p.node -> p.node
          {'kind':'relay','inputs':['in'],'durability':'high'}                      | derived, replicated
          {'kind':'relay','inputs':['in'],'server':''}                              | server: Expected the name
          {'kind':'relay','inputs':['in'],'description':3}                          | description: Expected a string
          {'kind':'ingestor','schema':{'a':'int'}}                                  | key: Missing property
          {'kind':'ingestor','key':'b','schema':{'a':'int'}}                        | not a field
          {'kind':'ingestor','key':'a','schema':{'a':'int?'}}                       | cannot be optional
          {'kind':'ingestor','key':'a','schema':{'a':'strng'}}                      | did you mean 'string'
          {'kind':'ingestor','key':'a','schema':{'a':'int','_id':'int'}}            | reserved
          {'kind':'ingestor','key':'a','schema':{'a':'int'},'partitions':1025}      | from 1 to 1024
          {'kind':'ingestor','key':'a','schema':{'a':'int'},'retention':'2 days'}   | such as 48h
          {'kind':'ingestor','key':'a','schema':{'a':'int'},'maxBacklog':'lots'}    | such as 512MiB
          {'kind':'ingestor','key':'a','schema':{'a':'int'},'maxBacklog':'99999999TB'} | such as 512MiB
          """)
  void refusesInvalidDefinition(String definition, String expected) {
    graph.commit(put("p.in", METERS));

    assertThat(graph.findProblems(put("p.node", definition)))
        .singleElement()
        .asString()
        .contains(expected);
  }

  @Test
  void checksUneditedConsumersAgain() {
    graph.commit(
        put("p.in", METERS),
        putJunction("p.route", "'routes':[{'name':'high','when':'kwh > 9.0'}]", "in"),
        putJunction("q.use", "'steps':[{'filter':'kwh > 1.0'}]", "p.route:high"));

    assertThat(graph.findProblems(Operation.delete("p.route")))
        .containsExactly("q.use: inputs[0]: Input 'p.route' is deleted by this change");
    assertThat(graph.findProblems(putJunction("p.route", "'steps':[{'drop':['kwh']}]", "in")))
        .satisfiesExactly(
            route -> assertThat(route).startsWith("q.use: inputs[0]: Unknown route 'high'"),
            type -> assertThat(type).startsWith("q.use: steps[0].filter"));
  }

  @Test
  void mergesInputSchemasAndRefusesConflictingTypes() {
    graph.commit(
        put("a.in", METERS),
        put("b.in", METERS.replace("kwh", "volts")),
        putRelay("c.all", "a.in", "b.in"));

    assertThat(graph.getNode("c.all").inputSchema().fields())
        .map(field -> field.name() + ":" + field.getTypeName())
        .containsExactly("meter:string", "kwh:double?", "volts:double?");
    assertThat(graph.findProblems(put("b.in", METERS.replace("double", "int"))))
        .containsExactly(
            "c.all: inputs[1]: Field 'kwh' has type int in 'b.in' but type double in 'a.in'");
  }

  @Test
  void refusesAnotherKeyUnlessTheIngestorIsReplaced() {
    String original = "{'kind':'ingestor','key':'a','schema':{'a':'int','b':'int'}}";
    Operation edit =
        put(
            "p.in",
            original.replace("'key':'a'", "'key':'b','partitions':2,'maxBacklog':'1.5MiB'"));
    graph.commit(put("p.in", original));
    GraphNode old = graph.getNode("p.in");

    assertThat(graph.findProblems(edit)).singleElement().asString().contains("Cannot change 'key'");
    graph.commit(Operation.delete("p.in"), edit);
    GraphNode replaced = graph.getNode("p.in");
    assertThat(replaced.nodeKey()).isNotEqualTo(old.nodeKey());
    assertThat(replaced.maxBacklogBytes()).isEqualTo(1536 * 1024);

    graph.commit(
        Operations.createRestoration(
                Map.of("p.in", replaced.definitionJson()),
                Map.of("p.in", old.definitionJson()),
                Map.of())
            .toArray(Operation[]::new));
    assertThat(graph.getNode("p.in").getKeyField()).isEqualTo("a");
  }

  @Test
  void refusesSizesAboveTheLimits() {
    List<Operation> chain = new ArrayList<>(List.of(put("p.n0", METERS)));
    for (int i = 1; i <= 20_000; i++) {
      chain.add(putRelay("p.n" + i, "n" + (i - 1)));
    }

    assertThat(graph.findProblems(chain.toArray(Operation[]::new)))
        .singleElement()
        .asString()
        .contains("more than 256 edges");
    assertThat(
            graph.findProblems(put("p.in", " ".repeat(GraphLimits.MAX_DEFINITION_LENGTH) + METERS)))
        .singleElement()
        .asString()
        .contains("the limit is 262144");
  }
}
