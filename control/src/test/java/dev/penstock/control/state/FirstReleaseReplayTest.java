package dev.penstock.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.leader.Controller;
import dev.penstock.control.leader.Environment;
import dev.penstock.control.upgrade.LogEntry;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.protocol.Release;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.EmitterRepair;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstReleaseReplayTest {
  private static final long EMITTER_KEY = 1 << 20;

  @ParameterizedTest
  @CsvSource({"true, d2", "false, d1"})
  void replaysARepeatedResumeAsTheReleaseThatWroteTheLaterCommands(
      boolean isDirectUpgrade, String expectedPrimary) {
    ControlState initial = createState();
    Controller controller = createFollower();
    controller.restoreSnapshot(0, StoredSnapshot.captureState(initial).get());
    Release next = isDirectUpgrade ? new Release("0.3.0", 1, 2) : new Release("0.2.0", 0, 1);

    for (Command command :
        List.of(
            new Command.Administer(1, "", 0, new AdminCommand.PauseEmitter("p.out", false), false),
            new Command.Reassign(
                Map.of(), List.of(initial.assignments.get(EMITTER_KEY).withPrimary("d2"))),
            new Command.RegisterServer(describeServer("d2", next), 2, 0, isDirectUpgrade))) {
      controller.apply(0, StorageFormat.encode(LogEntry.class, new LogEntry(1, 0, command)));
    }

    ControlState replayed = StoredSnapshot.restoreState(controller.captureSnapshot().get());
    assertThat(replayed.assignments.get(EMITTER_KEY).primary()).isEqualTo(expectedPrimary);
  }

  private static Controller createFollower() {
    Simulation simulation = new Simulation(1);
    simulation.addServer("c1", _ -> {});
    simulation.startAll();
    return new Controller(
        new Environment(
            simulation.getServer("c1").getProcess(),
            "c1",
            null,
            null,
            null,
            null,
            null,
            null,
            0,
            null,
            null));
  }

  private static ControlState createState() {
    ControlState state = new ControlState();
    for (String name : List.of("d1", "d2")) {
      state.putServer(
          new ServerRecord(describeServer(name, Release.UNRECORDED), 1, true, false, false));
    }
    Schema schema = Schema.of(new Field("key", FieldType.STRING, false));
    GraphNode emitter =
        new GraphNode(
            "p.out",
            EMITTER_KEY,
            NodeKind.EMITTER,
            "{}",
            "{}",
            List.of(),
            null,
            1,
            0,
            false,
            schema,
            schema,
            List.of(),
            List.of(),
            0,
            null,
            new GraphNode.Sink("{}", "url", List.of()),
            0,
            null,
            List.of());
    state.putNode(
        new NodeRecord(
            emitter, 1, Map.of("url", "{}"), false, 0, List.of(), EmitterRepair.NONE, 0, 0, null));
    state.assignments.put(EMITTER_KEY, Assignment.create(EMITTER_KEY, "d1", List.of(), null, 0));
    return state;
  }

  private static ServerInfo describeServer(String name, Release release) {
    return new ServerInfo(name, false, true, "", Map.of(), release, 0);
  }
}
