package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RenameTest {
  private static final String INGESTOR =
      "{'kind':'ingestor','key':'meter','schema':{'meter':'string','time':'timestamp'}}";
  private static final String STEPS =
      "'steps':[{'deduplicate':{'fields':['time'],'within':'1h'}},{'window':{'time':'time','size':'15m'}}]";
  private static final String RENAMED = STEPS + ",'renamedFrom':'old'";

  private final TestGraph graph = new TestGraph();
  private GraphNode original;

  @BeforeEach
  void createPipeline() {
    graph.commit(
        put("p.in", INGESTOR), putJunction("p.old", STEPS, "in"), putEmitter("p.out", "u", "old"));
    original = graph.getNode("p.old");
  }

  @Test
  void keepsIdentityStateAndWindowsThroughARenameAndItsRevert() {
    PlanResult.Plan plan = rename();

    assertThat(plan.summary().renames()).isEqualTo(Map.of("p.new", "p.old"));
    assertThat(plan.summary().discards()).isEmpty();
    assertThat(plan.summary().windows())
        .extracting(PlanSummary.Windows::effect)
        .containsExactly(PlanSummary.WindowEffect.KEEP);
    assertThat(TestGraph.formatGates(plan)).containsExactly("p.new<-p.in", "p.out<-p.in");
    assertThat(graph.getNode("p.new").nodeKey()).isEqualTo(original.nodeKey());
    assertThat(graph.getNode("p.new").state()).isEqualTo(original.state());

    graph.commit(
        Operation.delete("p.new"),
        putJunction("p.old", STEPS, "in"),
        putEmitter("p.out", "u", "old"));
    assertThat(graph.getNode("p.old")).isEqualTo(original);
  }

  @Test
  void ignoresThePropertyOnceTheNodeExistsOrIfTheOldOneDoesNot() {
    rename();
    graph.commit(putJunction("p.old", "'steps':[]", "in"));

    PlanSummary again =
        graph.commit(Operation.delete("p.old"), putJunction("p.new", RENAMED, "in")).summary();
    PlanSummary fresh = graph.commit(putJunction("q.new", RENAMED, "p.in")).summary();

    assertThat(again.diff()).extracting(PlanSummary.NodeDiff::node).containsExactly("p.old");
    assertThat(again.renames()).isEmpty();
    assertThat(fresh.renames()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1h, other", "2h, in"})
  void givesNoStateToAnotherNodeWithTheFormerName(String within, String input) {
    rename();

    PlanSummary plan =
        graph
            .commit(
                Operation.delete("p.new"),
                put("p.other", INGESTOR),
                putJunction("p.old", STEPS.replace("1h", within), input),
                putEmitter("p.out", "u", "old"))
            .summary();

    assertThat(plan.renames()).isEmpty();
    assertThat(plan.discards()).extracting(PlanSummary.Discard::node).containsExactly("p.new");
  }

  @Test
  void keepsTheStateBehindARenamedIngestor() {
    PlanSummary plan =
        graph
            .commit(
                Operation.delete("p.in"),
                put("p.meters", INGESTOR.replace("'key'", "'renamedFrom':'in','key'")),
                putJunction("p.old", STEPS, "meters"))
            .summary();

    assertThat(plan.renames()).isEqualTo(Map.of("p.meters", "p.in"));
    assertThat(plan.discards()).isEmpty();
  }

  @Test
  void refusesARenameThatCannotContinueTheNode() {
    assertThat(graph.findProblems(putJunction("p.new", RENAMED, "in")))
        .singleElement()
        .asString()
        .contains("p.new: renamedFrom", "stays in the graph");
    assertThat(
            graph.findProblems(
                Operation.delete("p.old"),
                putJunction("p.a", RENAMED, "in"),
                putJunction("p.b", RENAMED, "in"),
                put("p.c", "{'kind':'relay','inputs':['in'],'renamedFrom':'old'}")))
        .satisfiesExactly(
            problem -> assertThat(problem).contains("p.b", "'p.a' is renamed from it too"),
            problem -> assertThat(problem).contains("p.c", "its kind is junction"),
            problem -> assertThat(problem).contains("p.out", "renamed to 'p.a'"));
  }

  private PlanResult.Plan rename() {
    return graph.commit(
        Operation.delete("p.old"),
        putJunction("p.new", RENAMED, "in"),
        putEmitter("p.out", "u", "new"));
  }
}
