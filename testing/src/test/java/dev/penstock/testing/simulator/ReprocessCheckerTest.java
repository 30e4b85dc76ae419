package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.testing.simulator.ExpectedResults.Arrival;
import dev.penstock.testing.simulator.NodeSpec.Input;
import dev.penstock.testing.simulator.NodeSpec.Template;
import dev.penstock.testing.simulator.RunHistory.Output;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReprocessCheckerTest {
  private final SimulatedCluster cluster = new ScriptedCluster(1).members;

  /** The second revision moves odd values from emitter 3 to emitter 2, which is reprocessed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsOneIdAtTwoEmittersOnlyAfterAnAcceptedMix(boolean mixesRevisions) {
    commitChange(
        cluster,
        new NodeSpec(0, Template.INGESTOR, List.of(), 0, 0, ""),
        createJunction(0),
        createEmitter(2, NodeSpec.SELECTED_ROUTE),
        createEmitter(3, NodeSpec.DEFAULT_ROUTE));
    commitChange(cluster, createJunction(1));
    RunHistory.Reading reading = new RunHistory.Reading(0, "k", 0, 1, 0);
    reading.revision = 1;
    Revisions revisions = new Revisions(cluster.history);
    ExpectedResults expected = new ExpectedResults(revisions);
    expected.addReading(reading);
    Arrival original = expected.outputs.getFirst();
    Arrival reprocessed = expected.reprocessEntry(original.entry(), 2, 2).outputs.getFirst();

    ReprocessChecker checker =
        new ReprocessChecker(
            List.of(new RunHistory.Reprocess(2, 1, 2, 1, mixesRevisions)), revisions, expected);

    assertThat(checker.isCorrection(createOutput(original), createOutput(reprocessed)))
        .isEqualTo(mixesRevisions);
  }

  static void commitChange(SimulatedCluster cluster, NodeSpec... nodes) {
    Map<Integer, NodeSpec> edits = new TreeMap<>();
    List.of(nodes).forEach(node -> edits.put(node.index(), node));
    ChangeSpec spec =
        new ChangeSpec(
            cluster.history.getGraphs().getLast(), edits, Set.of(), Set.of(), false, false, false);
    ChangeRequest request =
        new ChangeRequest(
            "change-" + edits.size(), "operator", "", null, null, false, spec.toOperations(false));
    ChangeView view = cluster.await(member -> member.control().submitChange(request));
    assertThat(view.refusal()).isNull();
    cluster.history.changes.put(view.revision(), new RunHistory.Change(spec, view, 0, 0));
  }

  private static NodeSpec createJunction(int variant) {
    return new NodeSpec(1, Template.JUNCTION, List.of(new Input(0, "")), variant, 0, "");
  }

  private static NodeSpec createEmitter(int index, String route) {
    return new NodeSpec(index, Template.EMITTER, List.of(new Input(1, route)), 0, 1, "");
  }

  private static Output createOutput(Arrival arrival) {
    Map<String, Object> fields = Map.of("key", "k", "seq", 0L, "value", 1L, "path", arrival.path());
    return new Output(arrival.node().getNodeId(), 1, "1-0", 1, "json", fields, 2, false);
  }
}
