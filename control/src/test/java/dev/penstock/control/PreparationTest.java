package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createEmitter;
import static dev.penstock.control.ControlCluster.createFilter;
import static dev.penstock.control.ControlCluster.createIngestor;
import static dev.penstock.control.ControlCluster.createPipeline;
import static dev.penstock.control.ControlCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ChangeView.State;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What waits for the data servers' answers to a preparation. */
class PreparationTest {
  private static final Duration SETTLE = Duration.ofMillis(400);

  private final ControlCluster cluster = new ControlCluster(1, 5);

  @Test
  void commitsEarlyAndHoldsTheBarrierUntilTheServersHaveCompiled() {
    cluster.submitChange(createIngestor("p.in", ""), createFilter("p.filter", "in", 0));
    CompletableFuture<ChangeView> change = submitUnprepared(createFilter("p.filter", "in", 1));
    assertThat(cluster.getChangeState("edit")).isEqualTo(State.COMMITTED);
    assertThat(cluster.getItems(SliceItem.PendingChange.class)).isEmpty();
    cluster.shared.answersPreparations = true;
    cluster.simulation.runFor(SETTLE);
    assertThat(change.getNow(null).state()).isEqualTo(State.ACTIVE);
    assertThat(cluster.getItems(SliceItem.Preparation.class)).isEmpty();
  }

  @Test
  void activatesAnEarlyCommitWhosePreparationNeverEnds() {
    cluster.submitChange(createIngestor("p.in", ""), createFilter("p.filter", "in", 0));
    assertThat(cluster.awaitResult(submitUnprepared(createFilter("p.filter", "in", 1))).state())
        .isEqualTo(State.ACTIVE);
  }

  @Test
  void waitsForSeveralPartitions() {
    cluster.submitChange(
        createIngestor("p.in", ",'partitions':2"), createFilter("p.filter", "in", 0));
    var _ = submitUnprepared(createFilter("p.filter", "in", 1));
    assertThat(cluster.getChangeState("edit")).isEqualTo(State.PREPARING);
  }

  @Test
  void waitsForAPartitionWithAFailedReplica() {
    cluster.submitChange(createIngestor("p.in", ""), createFilter("p.filter", "in", 0));
    String primary = cluster.getPrimary("p.in");
    cluster.getInstance("p.in").replicas().stream()
        .filter(server -> !server.equals(primary))
        .limit(1)
        .forEach(server -> cluster.simulation.getServer(server).kill());
    cluster.simulation.runFor(SETTLE);
    var _ = submitUnprepared(createFilter("p.filter", "in", 1));
    assertThat(cluster.getChangeState("edit")).isEqualTo(State.PREPARING);
  }

  @Test
  void waitsForTheCheckOfASink() {
    cluster.submitChange(createPipeline("p"));
    var _ = submitUnprepared(createEmitter("p.out", "filter", "other", ""));
    assertThat(cluster.getChangeState("edit")).isEqualTo(State.PREPARING);
  }

  @Test
  void movesAnEmitterOnceBothServersHavePrepared() {
    String source = startUnpreparedMove();
    assertThat(cluster.getPrimary("p.out")).isEqualTo(source);
    String target =
        cluster.getItems(SliceItem.Preparation.class).getFirst().moves().getFirst().target();
    cluster.shared.answersPreparations = true;
    cluster.simulation.runFor(SETTLE);
    assertThat(cluster.getPrimary("p.out")).isNotEqualTo(source).isEqualTo(target);
  }

  @Test
  void movesAnEmitterWhosePreparationNeverEnds() {
    String source = startUnpreparedMove();
    cluster.pollUntil(() -> !cluster.getPrimary("p.out").equals(source), Duration.ofSeconds(3));
  }

  @Test
  void failsOverWithoutWaitingForAHeldMove() {
    String source = startUnpreparedMove();
    cluster.simulation.getServer(source).kill();
    cluster.simulation.runFor(SETTLE);
    assertThat(cluster.getPrimary("p.in")).isNotEqualTo(source);
  }

  private CompletableFuture<ChangeView> submitUnprepared(Operation operation) {
    cluster.shared.answersPreparations = false;
    CompletableFuture<ChangeView> change =
        cluster.getClient().submitChange(createRequest("edit", List.of(operation)));
    cluster.simulation.runFor(SETTLE);
    return change;
  }

  /** Drains the server of a pipeline, and returns its name. */
  private String startUnpreparedMove() {
    cluster.submitChange(createPipeline("p"));
    cluster.simulation.runFor(SETTLE);
    String source = cluster.getPrimary("p.out");
    cluster.shared.answersPreparations = false;
    cluster.runCommand(new AdminCommand.DrainServer(source, true));
    cluster.simulation.runFor(SETTLE);
    return source;
  }
}
