package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static dev.penstock.testing.simulator.SimulatedCluster.CONTROL_SERVERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The backlog of {@code p.out} spans more changes than its slice has segments, because the flows of
 * another stalled emitter take their share.
 */
final class BacklogWithoutMajorityTest {
  private static final int CHANGE_COUNT = 24;
  private static final int IDLE_INGESTOR_COUNT = 64;

  private final SequencedCluster cluster =
      new SequencedCluster(
          new ScriptedCluster(SimulatedCluster.createWithDefaultExecution(new Simulation(1), 3)));

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void deliversTheWholeBacklogAndContinuesWithTheNextLeader(int partitionCount) {
    createBacklog(partitionCount);

    deliverWithoutMajority();
    cluster.assertField(1, "version", LongStream.range(0, CHANGE_COUNT));

    CONTROL_SERVERS.forEach(name -> cluster.simulation.getServer(name).start());
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.applyChange(createJunction("p.set", "in", CHANGE_COUNT));
    cluster.appendRecords("p.in", 1);
    cluster.assertField(1, "version", LongStream.rangeClosed(0, CHANGE_COUNT));
    assertThat(
            cluster
                .scripted
                .members
                .await(member -> member.control().getNodeFlows("p.out"))
                .segments())
        .extracting(NodeFlows.Segment::closeRevision)
        .containsExactly(0L);
  }

  /** 300 changes need several batches of prefetched segments. */
  @ParameterizedTest
  @CsvSource({"1, 24", "3, 24", "1, 300"})
  void deliversTheWholeBacklogAfterAFailover(int partitionCount, int changeCount) {
    createBacklog(partitionCount, changeCount);
    failOverEmitter();

    deliverWithoutMajority();

    cluster.assertField(1, "version", LongStream.range(0, changeCount));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsTheBacklogOfAPausedJunction(boolean failsOver) {
    createBacklog(1);
    if (failsOver) {
      failOverEmitter();
    }
    cluster.scripted.setPaused("p.set", true);

    deliverWithoutMajority();

    assertThat(cluster.scripted.getOutputs().stream().map(output -> output.fields().get("version")))
        .allMatch(Long.valueOf(0)::equals);
  }

  @Test
  void usesNoVersionThatAReprocessHasReplaced() {
    createBacklog(1);
    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.out", Long.MAX_VALUE));

    deliverWithoutMajority();

    assertThat(cluster.scripted.getOutputs())
        .extracting(output -> output.fields().get("version"))
        .containsOnly((long) CHANGE_COUNT - 1);
  }

  @Test
  void deliversTheWholeBacklogToTheSinkOfARedirect() {
    createBacklog(1);
    cluster.stalledDestinations.add(3);
    cluster.runCommand(
        new AdminCommand.RedirectBacklog("p.out", Long.MAX_VALUE, "3", "{\"destination\":3}"));
    cluster.simulation.runFor(Duration.ofSeconds(5));

    deliverWithoutMajority();

    cluster.assertField(3, "version", LongStream.range(0, CHANGE_COUNT - 1));
    cluster.assertField(1, "version", LongStream.of(CHANGE_COUNT - 1));
  }

  private void failOverEmitter() {
    cluster.simulation.getServer("data-2").kill();
    cluster.simulation.runFor(Duration.ofSeconds(5));
  }

  private void createBacklog(int partitionCount) {
    createBacklog(partitionCount, CHANGE_COUNT);
  }

  private void createBacklog(int partitionCount, int changeCount) {
    List<String> idleIds =
        IntStream.range(0, IDLE_INGESTOR_COUNT).mapToObj(index -> "idle" + index).toList();
    String idleInputs = String.join("', '", idleIds);
    List<Operation> operations = new ArrayList<>();
    idleIds.forEach(id -> operations.add(createIngestor("p." + id, 1)));
    operations.add(createIngestor("p.in", partitionCount));
    operations.add(createJunction("p.set", "in", -1));
    operations.add(createEmitter("p.out", "data-2", "set", 1));
    operations.add(createJunction("p.other", idleInputs, -1));
    operations.add(createEmitter("p.otherOut", "data-3", "other", 2));
    cluster.scripted.applyChange(operations);
    cluster.scripted.setPaused("p.otherOut", true);
    cluster.applyChange(createJunction("p.other", idleInputs, 0));
    cluster.applyChange(createJunction("p.other", idleInputs, 1));
    cluster.stalledDestinations.add(1);
    for (int version = 0; version < changeCount; version++) {
      cluster.applyChange(createJunction("p.set", "in", version));
      cluster.appendRecords("p.in", 1);
    }
  }

  private void deliverWithoutMajority() {
    CONTROL_SERVERS.forEach(name -> cluster.simulation.getServer(name).kill());
    cluster.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(40));
  }

  private static Operation createJunction(String nodeId, String inputs, int version) {
    return createNode(
        nodeId,
        "data-1",
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [{'set': {'version': '%d'}}]"
            .formatted(inputs, version));
  }
}
