package dev.penstock.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The leader dies in each phase of a change of 12 operations, alone and with a primary. */
final class ChangeFailoverTest extends ClusterFixture {
  private List<CheckedPipeline> pipelines = List.of();
  private Change change;
  private long expectedRevision;

  ChangeFailoverTest() {
    super(PhaseHolder.DATA_SERVER_COUNT, 3);
  }

  @Test
  void commitsOnceWhenTheLeaderDiesWithTheRequestUnread() throws IOException {
    createTwelveOperations();
    String leader = cluster.getLeader();
    cluster.pauseServer(leader);
    var outcome = CompletableFuture.supplyAsync(change::commit, Thread::startVirtualThread);
    cluster.killServer(leader);

    assertThat(outcome.join().path("revision").asLong()).isEqualTo(expectedRevision);
    verifyOutcome();
  }

  /** The records arrive after the kill, so only the next leader can revert the change. */
  @Test
  void revertsAGuardedChangeAfterTheLeaderDies() throws IOException {
    String name = allocatePipelineName();
    String junction = "kind: junction, inputs: [in], steps: [{filter: value >= %d}]";
    createChange()
        .putNode(name + ".in", "kind: ingestor, key: key, schema: {key: string, value: int}")
        .putNode(name + ".clean", junction.formatted(0))
        .putNode(name + ".out", formatEmitter("clean", name, "json"))
        .commit();
    String path =
        "/v1/changes/"
            + createChange()
                .putNode(name + ".clean", junction.formatted(95))
                .setGuard("10m")
                .commit()
                .path("id")
                .asString();
    String lines =
        IntStream.range(0, 100)
            .mapToObj(value -> "{\"key\":\"k\",\"value\":" + value + "}\n")
            .collect(Collectors.joining());

    cluster.killServer(cluster.getLeader());
    postRecords(name + ".in", 0, lines);

    Waits.waitUntil(
        "the guard has ended",
        () -> !cluster.getDocument(path).at("/guard/state").asString().equals("watching"));
    JsonNode guard = cluster.getDocument(path).path("guard");
    assertThat(guard.path("state").asString()).as(guard.toString()).isEqualTo("reverted");
    Waits.waitUntil(
        "the revert is active",
        () ->
            cluster
                .getDocument("/v1/changes?limit=1")
                .at("/changes/0/state")
                .asString()
                .matches("active|retired"));
    postRecords(name + ".in", 1, lines);
    Waits.waitUntil("all later records are delivered", () -> sink.countDistinctIds(name) == 105);
  }

  @ParameterizedTest
  @CsvSource({
    "PREPARING, false",
    "COMMITTED, false",
    "ACTIVE, false",
    "PREPARING, true",
    "COMMITTED, true",
    "ACTIVE, true"
  })
  void commitsOnceAndAtomically(PhaseHolder.Phase phase, boolean killsPrimary) throws IOException {
    createTwelveOperations();
    PhaseHolder holder = PhaseHolder.submitAndHold(cluster, change, phase);
    String leader = cluster.getLeader();
    String primary = cluster.getPrimary(pipelines.getFirst().getId("in"));

    cluster.killServer(leader);
    if (killsPrimary) {
      cluster.killServer(primary);
    }
    holder.assertHeld();

    assertThat(holder.releaseChange().path("revision").asLong()).isEqualTo(expectedRevision);
    verifyOutcome();
  }

  private void createTwelveOperations() throws IOException {
    pipelines =
        Stream.of(PhaseHolder.RUNNING, PhaseHolder.FIRST, PhaseHolder.SECOND)
            .map(server -> startPipeline(Map.of("in", server)))
            .toList();
    change = createChange();
    for (CheckedPipeline pipeline : pipelines) {
      pipeline.editTag(change);
      pipeline.putEmitter(change, "out", "csv");
      pipeline.putEmitter(change, "direct", "count", pipeline.getId("direct"), "json", "");
      pipeline.putEmitter(change, "second", "json");
    }
    assertThat(change.getOperationCount()).isEqualTo(12);
    expectedRevision = cluster.getDocument("/v1/cluster").path("revision").asLong() + 1;
    sink.setMode(pipelines.getFirst().getId("out"), RecordingSink.Mode.STALL);
    pipelines.getFirst().waitForReceipts();
  }

  private void verifyOutcome() throws IOException {
    assertThat(change.commit().path("revision").asLong()).isEqualTo(expectedRevision);
    assertThat(cluster.getDocument("/v1/cluster").path("revision").asLong())
        .isEqualTo(expectedRevision);
    sink.acceptAll();
    pipelines.forEach(CheckedPipeline::waitForDelivery);
    change.waitUntilRetired();
  }
}
