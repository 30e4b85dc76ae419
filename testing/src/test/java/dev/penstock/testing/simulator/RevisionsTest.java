package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ReprocessCheckerTest.commitChange;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.testing.simulator.NodeSpec.Input;
import dev.penstock.testing.simulator.NodeSpec.Template;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which outputs make a change visible for P6. */
final class RevisionsTest {
  private final SimulatedCluster cluster = new ScriptedCluster(1).members;

  /** Emitter 4 reads ingestor 0 through junction 1, and through window 2 and junction 3. */
  @ParameterizedTest
  @CsvSource({"1, true, false", "2, false, true", "3, false, true", "4, true, true"})
  void findsNewLogicOnEachEditedPath(int editedIndex, boolean isNewReading, boolean isNewWindow) {
    commitChange(cluster, createNodes(0));
    commitChange(cluster, createNodes(1)[editedIndex]);
    Revisions revisions = new Revisions(cluster.history);
    ExpectedResults expected = new ExpectedResults(revisions);
    RunHistory.Reading reading = new RunHistory.Reading(0, "k", 0, 2, 0);
    reading.revision = 2;

    expected.addReading(reading);
    expected.addWindowOutput(expected.windowInputs.getFirst(), 2, List.of());

    assertThat(expected.outputs)
        .map(revisions::hasNewLogic)
        .containsExactly(isNewReading, isNewWindow);
  }

  private static NodeSpec[] createNodes(int variant) {
    List<StepSpec> filter = List.of(new StepSpec(StepSpec.StepType.FILTER, variant));
    return new NodeSpec[] {
      createNode(0, Template.INGESTOR),
      createNode(1, Template.JUNCTION, 0).withSteps(filter),
      createNode(2, Template.WINDOW, 0)
          .withSteps(List.of(new StepSpec(StepSpec.StepType.WINDOW, variant))),
      createNode(3, Template.JUNCTION, 2).withSteps(filter),
      createNode(4, Template.EMITTER, 1, 3).withDestination(1).withVariant(variant)
    };
  }

  private static NodeSpec createNode(int index, Template template, int... inputIndexes) {
    List<Input> inputs =
        Arrays.stream(inputIndexes).mapToObj(input -> new Input(input, "")).toList();
    return new NodeSpec(index, template, inputs, 0, 0, "");
  }
}
