package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pipelines that share a dead-letter log. */
final class DeadLetterTest {
  private static final String FLOOD = "flood";
  private static final String OTHER =
      IntStream.range(0, 100)
          .mapToObj(index -> "other" + index)
          .filter(name ->
              SliceItem.getDeadLetterLogId(name + ".j")
                  == SliceItem.getDeadLetterLogId(FLOOD + ".j"))
          .findFirst()
          .orElseThrow();

  private final ScriptedCluster cluster = createCluster();

  private static ScriptedCluster createCluster() {
    SimulatedCluster members = new SimulatedCluster(new Simulation(1), 3);
    members.logConfig = members.logConfig.withoutCompression();
    return new ScriptedCluster(members);
  }

  @Test
  void stopsOnlyThePipelineThatFloodsAndFreesItsSpaceBehindAnOlderLetter() {
    cluster.simulation.getServers().forEach(server -> server.getDisk().setCapacityBytes(64 << 20));
    createPipeline(FLOOD);
    createPipeline(OTHER);
    cluster.appendRecords(OTHER + ".in", List.of("first"));
    for (int index = 0; index < 400 && findError(FLOOD) == null; index++) {
      cluster.appendRecords(FLOOD + ".in", List.of("x".repeat(20_000) + index));
      cluster.simulation.runFor(Duration.ofMillis(20));
    }
    assertThat(findError(FLOOD)).contains("full for pipeline flood");

    cluster.appendRecords(OTHER + ".in", List.of("second"));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(findError(OTHER)).isNull();
    long floodedBytes = cluster.simulation.getServer("data-2").getDisk().getUsedBytes();

    purgeLetters(FLOOD, Long.MAX_VALUE);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(findError(FLOOD)).isNull();
    assertThat(cluster.simulation.getServer("data-2").getDisk().getUsedBytes())
        .isLessThan(floodedBytes - (2 << 20));
    restartServers();
    assertThat(listKeys(OTHER)).containsExactly("first", "second");
    assertThat(countLetters(OTHER)).isEqualTo(2);
  }

  @Test
  void keepsTheOrderTheCountAndThePageTokensWhileLettersAreCopied() {
    createPipeline(FLOOD);
    createPipeline(OTHER);
    List<String> keys = IntStream.range(0, 3000).mapToObj(index -> "k" + index).toList();
    for (int index = 0; index < keys.size(); index += 30) {
      cluster.appendRecords(OTHER + ".in", keys.subList(index, index + 30));
      cluster.appendRecords(FLOOD + ".in", List.of("x".repeat(20_000)));
      cluster.simulation.runFor(Duration.ofMillis(20));
    }
    cluster.simulation.runFor(Duration.ofSeconds(1));
    Inspector.DeadLetterPage page = readPage(OTHER, 0);
    assertThat(countLetters(OTHER)).isEqualTo(keys.size());

    purgeLetters(FLOOD, Long.MAX_VALUE);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(readPage(OTHER, 0)).isEqualTo(page);
    purgeLetters(OTHER, page.nextOffset());
    restartServers();

    assertThat(listKeys(OTHER)).isEqualTo(keys.subList(page.records().size(), keys.size()));
    assertThat(countLetters(OTHER)).isEqualTo(keys.size() - page.records().size());
    assertThat(countLetters(FLOOD)).isZero();
  }

  private void createPipeline(String name) {
    cluster.applyChange(
        List.of(
            createNode(name + ".in", "data-1", ScriptedCluster.INGESTOR),
            createNode(
                name + ".j",
                "data-1",
                "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': 'int(key) > 0'}]")));
  }

  private void restartServers() {
    cluster.members.dataServers.forEach(name -> cluster.simulation.getServer(name).restart());
    cluster.simulation.runFor(Duration.ofSeconds(20));
  }

  private String findError(String pipeline) {
    return cluster
        .members
        .await(member -> member.inspector().getStatus("data-1", pipeline + ".j"))
        .tasks()
        .stream()
        .map(Inspector.TaskStatus::error)
        .filter(Objects::nonNull)
        .findAny()
        .orElse(null);
  }

  private String locateLog() {
    return cluster
        .members
        .await(member -> member.control().locateDeadLetters(FLOOD + ".j"))
        .primary();
  }

  private long countLetters(String pipeline) {
    String server = locateLog();
    return cluster
        .members
        .await(member -> member.inspector().getStatus(server, null))
        .logs()
        .stream()
        .mapToLong(log -> log.letterCountsByNode().getOrDefault(pipeline + ".j", 0L))
        .sum();
  }

  private void purgeLetters(String pipeline, long endPosition) {
    String server = locateLog();
    cluster.members.await(member ->
        member
            .inspector()
            .purgeDeadLetters(server, pipeline + ".j", endPosition)
            .thenApply(_ -> true));
  }

  private Inspector.DeadLetterPage readPage(String pipeline, long position) {
    String server = locateLog();
    return cluster.members.await(
        member -> member.inspector().readDeadLetters(server, pipeline + ".j", position));
  }

  private List<String> listKeys(String pipeline) {
    List<RecordFailure> letters = new ArrayList<>();
    for (Inspector.DeadLetterPage page = readPage(pipeline, 0);
        !page.records().isEmpty();
        page = readPage(pipeline, page.nextOffset())) {
      letters.addAll(page.records());
    }
    return letters.stream().map(letter -> letter.dataJson().split("\"", -1)[3]).toList();
  }
}
