package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.ExecutionLimits;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Three servers with 256 KiB for state each, which holds about 3,000 keys. */
final class StateSpillTest {
  private final SimulatedCluster members =
      new SimulatedCluster(
          new Simulation(1),
          3,
          new EngineLimits(
              1 << 20,
              1 << 20,
              1 << 20,
              160 << 10,
              256 << 10,
              8 << 10,
              ExecutionLimits.DEFAULT,
              1 << 20));
  private final ScriptedCluster cluster = new ScriptedCluster(members);

  @Test
  void tenTimesTheMemoryFailsOverWithinASecondAndNeverReadsOnTheShard() {
    members.stateDisks.onRead = () -> assertThat(isOnWorker()).as("read on a worker").isTrue();
    startPipeline("p0");
    appendKeys("p0", 0, 30_000);
    long writeCount = members.stateDisks.writeCount;

    cluster.simulation.getServer("data-1").kill();
    long killNanos = cluster.simulation.getNowNanos();
    cluster.appendRecords("p0.in", List.of("key0"));
    cluster.simulation.runFor(
        Duration.ofSeconds(1).minusNanos(cluster.simulation.getNowNanos() - killNanos));

    assertThat(countOutputsByValue("p0")).isEqualTo(Map.of(1L, 30_000L, 2L, 1L));
    assertThat(writeCount).isGreaterThan(30);
    assertThat(members.stateDisks.writeCount).isLessThanOrEqualTo(writeCount + 2);
    appendKeys("p0", 1, 30_000);
    assertThat(countOutputsByValue("p0")).isEqualTo(Map.of(1L, 30_000L, 2L, 30_000L));
    assertThat(members.stateDisks.readCount).isPositive();
    assertThat(findError("p0")).isNull();
  }

  @Test
  void restartedServersRebuildTheirSpilledStateFromTheLog() {
    startPipeline("p0");
    for (int round = 0; round < 5; round++) {
      appendKeys("p0", 0, 10_000);
    }
    restartServers();
    appendKeys("p0", 0, 10_000);

    assertThat(countOutputsByValue("p0").values()).hasSize(6).containsOnly(10_000L);
  }

  @Test
  void aJunctionWaitsWhileWritesFailAndThenContinues() {
    startPipeline("p0");
    appendKeys("p0", 0, 8000);
    members.stateDisks.failsWrites = true;
    appendKeys("p0", 0, 12_000);
    assertThat(findError("p0")).contains("the disk cannot take it");

    members.stateDisks.failsWrites = false;
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(countOutputsByValue("p0")).isEqualTo(Map.of(1L, 12_000L, 2L, 8000L));
    assertThat(findError("p0")).isNull();
  }

  @Test
  void aJunctionThatFillsItsDiskShareStopsNoOtherAndContinuesWithMoreSpace() {
    setDiskCapacity(4 << 20);
    startPipeline("p0");
    startPipeline("p1");
    appendKeys("p0", 0, 50_000);
    appendKeys("p1", 0, 500);
    assertThat(findError("p0")).contains("the disk cannot take it");
    assertThat(countOutputsByValue("p0").get(1L)).isBetween(10_000L, 49_999L);
    assertThat(countOutputsByValue("p1")).isEqualTo(Map.of(1L, 500L));

    setDiskCapacity(1 << 30);
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(countOutputsByValue("p0")).isEqualTo(Map.of(1L, 50_000L));
    assertThat(findError("p0")).isNull();
  }

  private static boolean isOnWorker() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("runHead")));
  }

  private void setDiskCapacity(long capacityBytes) {
    members.dataServers.forEach(
        server -> cluster.simulation.getServer(server).getDisk().setCapacityBytes(capacityBytes));
  }

  private void restartServers() {
    members.dataServers.forEach(server -> cluster.simulation.getServer(server).kill());
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));
  }

  private void startPipeline(String name) {
    cluster.applyChange(
        List.of(
            createNode(name + ".in", "data-2", ScriptedCluster.INGESTOR),
            createNode(
                name + ".count",
                "data-1",
                "'kind': 'junction', 'inputs': ['in'], 'steps': [{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}]"),
            SequencedCluster.createEmitter(
                name + ".out", "data-2", "count", name.charAt(1) - '0')));
  }

  private void appendKeys(String pipeline, int from, int to) {
    for (int first = from; first < to; first += 500) {
      cluster.appendRecords(
          pipeline + ".in",
          IntStream.range(first, Math.min(first + 500, to)).mapToObj(i -> "key" + i).toList());
      cluster.simulation.runFor(Duration.ofMillis(100));
    }
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }

  private @Nullable String findError(String pipeline) {
    String nodeId = pipeline + ".count";
    String primary = cluster.getNode(nodeId).instances().getFirst().primary();
    return members
        .await(member -> member.inspector().getStatus(primary, nodeId))
        .tasks()
        .getFirst()
        .error();
  }

  /** Counts the distinct outputs for each value of the counter. */
  private Map<Object, Long> countOutputsByValue(String pipeline) {
    return cluster.getOutputs().stream()
        .filter(output -> output.nodeId().equals(pipeline + ".out"))
        .map(output -> Map.entry(output.id(), output.fields().get("n")))
        .distinct()
        .collect(Collectors.groupingBy(Map.Entry::getValue, Collectors.counting()));
  }
}
