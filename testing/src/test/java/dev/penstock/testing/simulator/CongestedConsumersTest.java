package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each entry costs a relay's consumers 20 ms of their server, and a request arrives every 5 ms. */
final class CongestedConsumersTest {
  private static final String CONSUMER_SERVER = "data-1";
  private static final int CONSUMER_COUNT = 100;
  private static final long COST_FACTOR = 4000;
  private static final int REQUEST_COUNT = 600;

  private final ScriptedCluster cluster =
      new ScriptedCluster(new SimulatedCluster(new Simulation(1), 3, EngineLimits.DEFAULT));
  private final Simulation simulation = cluster.simulation;

  @ParameterizedTest
  @CsvSource({"data-1, derived", "data-2, derived", "data-2, replicated"})
  void keepsUpWithSmallRequests(String ingestorServer, String durability) {
    createGraph(ingestorServer, durability);

    sendRequests(ingestorServer);

    assertThat(cluster.getOutputs())
        .extracting(output -> (Long) output.fields().get("time"))
        .hasSize(REQUEST_COUNT)
        .isSorted();
    List<Long> latenciesNanos =
        cluster.getOutputs().stream()
            .map(output -> output.timeNanos() - (Long) output.fields().get("time"))
            .toList();
    assertThat(Duration.ofNanos(Collections.max(latenciesNanos))).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void delaysNoReceiptAfterTheCongestion() {
    createGraph("data-2", "derived");
    sendRequests("data-2");
    simulation.getServer(CONSUMER_SERVER).getShard().setCostFactor(1);

    assertThat(sendRequests("data-2")).isLessThan(Duration.ofMillis(20));
  }

  private void createGraph(String ingestorServer, String durability) {
    List<Operation> operations = new ArrayList<>();
    operations.add(createNode("p.in", ingestorServer, ScriptedCluster.INGESTOR));
    operations.add(
        createNode(
            "p.hub",
            "data-3",
            "'kind': 'relay', 'inputs': ['in'], 'durability': '%s'".formatted(durability)));
    for (int i = 0; i < CONSUMER_COUNT; i++) {
      operations.add(createNode("p.n" + i, CONSUMER_SERVER, "'kind': 'relay', 'inputs': ['hub']"));
    }
    operations.add(createEmitter("p.out", CONSUMER_SERVER, "hub", 1));
    cluster.applyChange(operations);
    simulation.getServer(CONSUMER_SERVER).getShard().setCostFactor(COST_FACTOR);
  }

  /** Sends records with their send times, and returns the longest wait for a receipt. */
  private Duration sendRequests(String ingestorServer) {
    long partitionId = cluster.getNode("p.in").nodeKey();
    List<Long> waitsNanos = new ArrayList<>();
    cluster.getOutputs().clear();
    for (int i = 0; i < REQUEST_COUNT; i++) {
      long sendNanos = simulation.getNowNanos();
      Batch batch = Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.of("k", sendNanos)));
      AppendRequest request = new AppendRequest(partitionId, "source", sendNanos, -1, 0, batch);
      cluster.members.runOn(
          ingestorServer,
          member ->
              member
                  .dataPlane()
                  .getPartitions()
                  .append(request, _ -> waitsNanos.add(simulation.getNowNanos() - sendNanos)));
      simulation.runFor(Duration.ofMillis(5));
    }
    simulation.runUntil(() -> cluster.getOutputs().size() >= REQUEST_COUNT, Duration.ofMinutes(1));
    simulation.runFor(Duration.ofSeconds(1));
    return Duration.ofNanos(Collections.max(waitsNanos));
  }
}
