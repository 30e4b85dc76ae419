package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeyMovesTest {
  private static final String STATE =
      "'steps':[{'state':{'n':{'initial':0,'update':'state.n + 1'}}}]";

  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void createPipeline() {
    graph.commit(
        put("p.in", TestGraph.METERS),
        putClassifier(0, 100),
        putRouter(0),
        putJunction("p.stable", STATE, "split"));
  }

  @Test
  void reportsTheAdditionTheGrowthAndTheRemovalOfACanary() {
    assertThat(commitCanary()).containsExactly("p.stable>p.trial");
    assertThat(commit(putRouter(1))).containsExactly("p.stable>p.trial", "p.trial>p.stable");
    assertThat(commit(Operation.delete("p.trial"), putJunction("p.stable", STATE, "split")))
        .containsExactly("p.trial>p.stable");
  }

  @Test
  void reportsAnEditOfTheFieldThatARouteReads() {
    commitCanary();

    assertThat(commit(putClassifier(0, 10))).hasSize(2);
  }

  @Test
  void reportsAJunctionThatIsDividedByItsOwnFilter() {
    String half = STATE.replace("[", "[{'filter':'hash(meter) %% 2 == %d'},");

    assertThat(
            commit(
                putJunction("p.stable", half.formatted(0), "split"),
                putJunction("p.odd", half.formatted(1), "split")))
        .containsExactly("p.stable>p.odd");
  }

  @Test
  void reportsAJunctionThatTakesOverAnotherRoute() {
    commitCanary();

    assertThat(
            commit(
                Operation.delete("p.stable"),
                putJunction("p.trial", STATE, "split:trial", "split:default")))
        .containsExactly("p.stable>p.trial");
  }

  @Test
  void ignoresASharedFilterAndACopyOfTheRecords() {
    assertThat(commit(putClassifier(1, 100), putJunction("p.trial", STATE, "split:trial")))
        .isEmpty();
    assertThat(commit(putRouter(5))).isEmpty();
    commitCanary();
    assertThat(commit(putClassifier(2, 100))).isEmpty();
  }

  private List<String> commitCanary() {
    return commit(
        putJunction("p.stable", STATE, "split:default"),
        putJunction("p.trial", STATE, "split:trial"));
  }

  private static Operation putClassifier(int minKwh, int bucketCount) {
    return putJunction(
        "p.clean",
        "'steps':[{'filter':'kwh >= %d'},{'set':{'bucket':'hash(meter) %% %d'}}]"
            .formatted(minKwh, bucketCount),
        "in");
  }

  private static Operation putRouter(int bucketCount) {
    return putJunction(
        "p.split", "'routes':[{'name':'trial','when':'bucket < " + bucketCount + "'}]", "clean");
  }

  private List<String> commit(Operation... operations) {
    return graph.commit(operations).summary().keyMoves().stream()
        .map(move -> move.fromNode() + ">" + move.toNode())
        .toList();
  }
}
