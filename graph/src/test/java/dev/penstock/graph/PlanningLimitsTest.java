package dev.penstock.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanningLimitsTest {
  private final TestGraph graph = new TestGraph();

  @Test
  void refusesDiamondsThatMultiplyEveryRecordBeyondTheLimit() {
    assertThat(graph.findProblems(createDiamonds(30, "{'set':{'kwh':'kwh + 1'}}")))
        .singleElement()
        .asString()
        .contains("p.a18", "262144 paths");
    graph.commit(createDiamonds(17, "{'set':{'kwh':'kwh + 1'}}"));
  }

  @Test
  void acceptsDiamondsWhoseBranchesCanRemoveRecords() {
    assertThat(graph.commit(createDiamonds(100, "{'filter':'kwh > 0'}")).flowChanges())
        .hasSize(201);
  }

  @Test
  void refusesRegularExpressionsThatExceedTheMemoryOfOneJunction() {
    String step = "{'filter':'meter.matches(\\'([a-z]{1,255},){1,255}\\')'}";
    assertThat(graph.findProblems(createDiamonds(1, (step + ",").repeat(9) + step)))
        .isNotEmpty()
        .allMatch(problem -> problem.contains("maxBytes"));
  }

  @Test
  void chargesStepsWithoutExpressionsByTheWidthOfTheirSchema() {
    String steps = "{'drop':[]},".repeat(99) + "{'drop':[]}";
    Operation junction = TestGraph.putJunction("p.wide", "'steps':[" + steps + "]", "in");
    String fields =
        IntStream.range(0, 1000)
            .mapToObj(i -> "'f" + i + "':'int'")
            .collect(Collectors.joining(","));
    Operation wide =
        TestGraph.put("p.in", "{'kind':'ingestor','key':'f0','schema':{" + fields + "}}");
    assertThat(graph.planWithin(200_000_000, TestGraph.put("p.in", TestGraph.METERS), junction))
        .isInstanceOf(PlanResult.Plan.class);
    assertThat(graph.planWithin(200_000_000, wide, junction)).isNull();
    graph.commit(wide, junction);
  }

  private static Operation[] createDiamonds(int levelCount, String steps) {
    List<Operation> operations = new ArrayList<>(List.of(TestGraph.put("p.in", TestGraph.METERS)));
    String[] inputs = {"in"};
    for (int level = 0; level < levelCount; level++) {
      for (String side : List.of("p.a", "p.b")) {
        operations.add(TestGraph.putJunction(side + level, "'steps':[" + steps + "]", inputs));
      }
      inputs = new String[] {"a" + level, "b" + level};
    }
    return operations.toArray(Operation[]::new);
  }
}
