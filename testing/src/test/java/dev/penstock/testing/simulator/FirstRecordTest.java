package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first record behind a barrier waits for no round trip after its own commit. */
final class FirstRecordTest {
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(1);
  private static final String SERVER = "data-1";

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final List<Long> receiptNanos = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "format, p.out, clean, 1, csv",
    "reroute, p.out, in, 1, json",
    "moveSink, p.out, clean, 2, json",
    "addConsumer, p.extra, clean, 2, json"
  })
  void sendsTheFirstRecordAtItsCommit(
      String kind, String nodeId, String input, int destination, String format) {
    cluster.applyChange(
        List.of(
            ScriptedCluster.createNode("p.in", SERVER, ScriptedCluster.INGESTOR),
            ScriptedCluster.createNode(
                "p.clean",
                SERVER,
                "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': 'size(key) > 0'}]"),
            createEmitter("p.out", "clean", 1, "json")));
    cluster.simulation.getTopology().setDelay(ONE_WAY_DELAY, ONE_WAY_DELAY);
    NodePlacement ingestor = cluster.getNode("p.in");
    cluster.appendRecords(ingestor, List.of("before"));
    cluster.simulation.runFor(Duration.ofMillis(100));
    List<RunHistory.Submission> submissions = new ArrayList<>();
    cluster.members.history.submissionListener = submissions::add;
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange) {
            appendRecord(ingestor);
          }
        };

    cluster.applyChange(List.of(createEmitter(nodeId, input, destination, format)));

    RunHistory.Submission first =
        submissions.stream().filter(next -> next.nodeId().equals(nodeId)).findFirst().orElseThrow();
    assertThat(first.timeNanos() - receiptNanos.getFirst())
        .as("%s: nanoseconds after the receipt", kind)
        .isLessThan(ONE_WAY_DELAY.toNanos());
    assertThat(first.isPermitted()).as("%s: has the send lease", kind).isTrue();
    assertThat(first.connectionAgeNanos())
        .as("%s: nanoseconds for two round trips of handshakes", kind)
        .isGreaterThan(4 * ONE_WAY_DELAY.toNanos());
  }

  @Test
  void closesThePreparedConnectionOfARefusedChange() {
    cluster.applyChange(
        List.of(ScriptedCluster.createNode("p.in", SERVER, ScriptedCluster.INGESTOR)));
    Operation emitter =
        ScriptedCluster.createNode(
            "p.out",
            SERVER,
            "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1, 'failsCheck': true}");

    assertThatThrownBy(() -> cluster.applyChange(List.of(emitter)))
        .hasMessageContaining("failsCheck is set");
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(cluster.members.history.openedSinkCount).isOne();
    assertThat(cluster.members.history.closedSinkCount).isOne();
  }

  private void appendRecord(NodePlacement ingestor) {
    Batch batch = Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.<Object>of("after", 0L)));
    AppendRequest request = new AppendRequest(ingestor.nodeKey(), "meter", 0, -1, 0, batch);
    cluster.members.runOn(
        SERVER,
        member ->
            member
                .dataPlane()
                .getPartitions()
                .append(request, _ -> receiptNanos.add(cluster.simulation.getNowNanos())));
  }

  private static Operation createEmitter(
      String nodeId, String input, int destination, String format) {
    return ScriptedCluster.createNode(
        nodeId,
        SERVER,
        "'kind': 'emitter', 'inputs': ['%s'], 'format': '%s', 'sink': {'destination': %d}"
            .formatted(input, format, destination));
  }
}
