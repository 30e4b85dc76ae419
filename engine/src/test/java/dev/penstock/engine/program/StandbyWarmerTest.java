package dev.penstock.engine.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.log.LogAssignment;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.simulation.SimulatedProcess;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StandbyWarmerTest {
  private static final Schema SCHEMA = Schema.of(new Field("value", FieldType.INT, false));
  private static final FlowNode JUNCTION =
      new FlowNode(
          "signature",
          1024,
          "p.filter",
          NodeKind.JUNCTION,
          "{\"steps\": [{\"filter\": \"value > 0\"}]}",
          SCHEMA,
          SCHEMA,
          List.of(),
          List.of(),
          false,
          0,
          null,
          null,
          1);

  @Test
  void sendsEachJunctionOnceToEachProcessOfAReplica() {
    Simulation simulation = new Simulation(1);
    List<FlowNode> received = new ArrayList<>();
    simulation.addServer("primary", StandbyWarmerTest::startPrimary);
    simulation.addServer(
        "replica",
        process ->
            process
                .getNetwork()
                .openEndpoint(
                    StandbyWarmer.StandbyJunctions.class,
                    (_, message) -> received.addAll(message.nodes())));
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(received).containsExactly(JUNCTION);
    simulation.getServer("replica").restart();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(received).containsExactly(JUNCTION, JUNCTION);
  }

  private static void startPrimary(SimulatedProcess process) {
    Programs programs = new Programs(process, new JunctionCompiler());
    programs.putNode(JUNCTION);
    var _ = programs.find(JUNCTION.signature(), () -> {});
    new StandbyWarmer(process, process.getNetwork(), programs)
        .putAssignment(
            new LogAssignment(
                2048,
                1,
                "primary",
                List.of("primary", "replica"),
                List.of(),
                List.of(),
                Map.of(),
                List.of()));
  }
}
