package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window has a key from {@code p.b}, which lags behind {@code p.a}. */
final class LaggingIngestorTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emitsNoRecordThroughLogicFromBeforeItsRevision(boolean isOneChange) {
    startGraph("1h");
    cluster.appendTimes("p.b", 0, 60);
    assertThat(awaitWindows()).containsExactly("1 false 1");
    cluster.appendTimes("p.a", 61);
    cluster.setPaused("p.right", true);
    cluster.appendTimes("p.b", 62);

    Operation edit = createJunction("left", "'a'", "{'filter': true}");
    if (isOneChange) {
      cluster.applyChange(List.of(edit, createTariff(2)));
    } else {
      cluster.applyChange(List.of(edit));
      cluster.applyChange(List.of(createTariff(2)));
    }
    cluster.appendTimes("p.a", 63, 64, 65, 66, 120);
    cluster.setPaused("p.right", false);
    cluster.appendTimes("p.b", 120);

    // The split awaits 62 only if its change has p.b in scope.
    assertThat(awaitWindows())
        .containsExactly(
            "1 false 1",
            isOneChange ? "3 true 1" : "2 true 1",
            isOneChange ? "4 true 2" : "5 true 2");
  }

  @Test
  void completesNoWindowByAnEventTimeThatArrivedAfterTheLaggingRecords() {
    startGraph("3s");
    cluster.setPaused("p.right", true);
    cluster.appendTimes("p.b", 0);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.appendTimes("p.b", 1);
    cluster.appendTimes("p.a", 70);

    cluster.setPaused("p.right", false);

    assertThat(awaitWindows()).containsExactly("2 false 1", "1 true 1");
  }

  @Test
  void awaitsNoIngestorAtAForcedChangeDownstream() {
    startGraph("1h");
    cluster.appendTimes("p.a", 60, 120);
    assertThat(awaitWindows()).containsExactly("1 false 1");
    cluster.setPaused("p.right", true);

    // The change stays committed, because no partition can append its barrier.
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange) {
            cluster.simulation.schedule(
                Duration.ZERO,
                () ->
                    cluster.members.dataServers.forEach(
                        name -> cluster.simulation.getServer(name).cutPower()));
          }
        };
    ChangeRequest request =
        new ChangeRequest("forced", "operator", "", null, null, false, List.of(createTariff(2)));
    cluster.members.runOn(
        "control-1",
        member -> {
          var _ = member.control().submitChange(request);
        });
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.members.sliceListener = (_, _) -> {};
    cluster.members.runOn(
        "control-1",
        member -> {
          var _ = member.control().runCommand("operator", new AdminCommand.ForceActivation(2));
        });
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.appendTimes("p.a", 61);

    assertThat(awaitWindows()).containsExactly("1 false 1", "1 true 2");
  }

  private void startGraph(String idleTimeout) {
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", INGESTOR),
            createNode("p.b", "data-2", INGESTOR),
            createJunction("left", "'a'", ""),
            createJunction("right", "'b'", ""),
            createJunction(
                "window",
                "'left', 'right'",
                "{'window': {'time': 'time', 'size': '60s', 'idleTimeout': '%s'}}"
                    .formatted(idleTimeout)),
            createTariff(1),
            createEmitter("p.out", "data-2", "tariff", 1)));
  }

  private static Operation createTariff(int tariff) {
    return createJunction("tariff", "'window'", "{'set': {'tariff': " + tariff + "}}");
  }

  /** Returns {@code recordCount}, {@code partial} and {@code tariff} of each output. */
  private List<String> awaitWindows() {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return cluster.getOutputs().stream()
        .map(RunHistory.Output::fields)
        .map(fields ->
            fields.get("recordCount") + " " + fields.get("partial") + " " + fields.get("tariff"))
        .toList();
  }
}
