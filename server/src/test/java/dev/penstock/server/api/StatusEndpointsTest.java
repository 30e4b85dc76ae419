package dev.penstock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StatusEndpointsTest {
  private static final long INGESTOR_KEY = 1024;
  private static final long EMITTER_KEY = 2048;
  private static final long SIBLING_KEY = 3072;
  private static final List<NodePlacement.Instance> INSTANCES =
      List.of(new NodePlacement.Instance("s1", List.of("s1", "s2"), 3, List.of()));
  private static final NodePlacement INGESTOR =
      new NodePlacement(
          "p.in", INGESTOR_KEY, NodeKind.INGESTOR, true, false, INSTANCES, List.of(), null);
  private static final NodePlacement EMITTER =
      new NodePlacement(
          "p.out",
          EMITTER_KEY,
          NodeKind.EMITTER,
          false,
          false,
          INSTANCES,
          List.of(new SliceItem.Location(INGESTOR_KEY, 3, "s1")),
          null);

  @AutoClose private final ApiFixture api = new ApiFixture();

  @BeforeEach
  void placeNodes() {
    api.answerWith("getNode", arguments -> arguments[0].equals("p.in") ? INGESTOR : EMITTER);
  }

  @Test
  void countsEachBackloggedRecordOnce() throws Exception {
    api.answerWith(
        "getStatus",
        _ ->
            new Inspector.ServerStatus(
                List.of(
                    new Inspector.TaskStatus(
                        EMITTER_KEY, "p.out", 3, 0, 0, 0, 0, List.of(), "HTTP 403")),
                List.of(
                    new Inspector.LogUsage(
                        INGESTOR_KEY,
                        "p.in",
                        100,
                        400,
                        1000,
                        20,
                        List.of(
                            createBacklog(EMITTER_KEY, 1, 10),
                            createBacklog(EMITTER_KEY, 2, 5),
                            createBacklog(SIBLING_KEY, 1, 40)),
                        List.of(),
                        Map.of()))));

    ApiFixture.Response emitter = api.get("/v1/nodes/p.out");
    assertThat(
            List.of(
                "/kind",
                "/backlogRecords",
                "/backlogComplete",
                "/secondsUntilFull",
                "/error",
                "/instances/0/generation"))
        .map(emitter::format)
        .containsExactly("'emitter'", "15", "true", "30", "'HTTP 403'", "3");
    assertThat(api.get("/v1/nodes/p.in").format("/backlogRecords")).isEqualTo("40");
  }

  @Test
  void marksTheBacklogIncompleteWhileAPrimaryDoesNotAnswer() throws Exception {
    api.answers.put("getStatus", _ -> new CompletableFuture<>());

    ApiFixture.Response response = api.get("/v1/nodes/p.out");

    assertThat(response.format("/instances/0/primary")).isEqualTo("'s1'");
    assertThat(response.format("/backlogComplete")).isEqualTo("false");
  }

  @Test
  void skipsPagesOfOtherNodesDeadLetters() throws Exception {
    api.answerWith("locateDeadLetters", _ -> new SliceItem.Location(1, 1, "s1"));
    api.answerWith(
        "readDeadLetters",
        arguments ->
            new Inspector.DeadLetterPage(
                arguments[2].equals(2L)
                    ? List.of(new RecordFailure("r", 4, "e", "{\"n\":9007199254740993}"))
                    : List.of(),
                Math.min(5, (long) arguments[2] + 1)));

    assertThat(api.get("/v1/dead-letters?node=p.x").format(""))
        .isEqualTo(
            "{'records':[{'id':'r','revision':4,'node':'p.x','error':'e','data':{'n':9007199254740993}}],'next':'3'}");
    assertThat(api.get("/v1/dead-letters?node=p.x&after=3").format(""))
        .isEqualTo("{'records':[],'next':'5'}");
  }

  @Test
  void boundsTheCardinalityOfMetrics() throws Exception {
    api.answerWith(
        "getStatus",
        _ ->
            new Inspector.ServerStatus(
                IntStream.range(0, 1500)
                    .mapToObj(
                        i -> new Inspector.TaskStatus(i, "p.n" + i, 1, 2, 0, 0, 0, List.of(), null))
                    .toList(),
                List.of()));

    assertThat(
            api.get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith("penstock_node_input_records_total")))
        .hasSize(MetricsEndpoint.MAX_NODE_LABEL_COUNT + 1)
        .contains("penstock_node_input_records_total{node=\"other\"} 1000.0");
  }

  private static Inspector.Backlog createBacklog(
      long nodeKey, long openRevision, long recordCount) {
    return new Inspector.Backlog(
        new CursorKey(nodeKey, INGESTOR_KEY, openRevision),
        recordCount,
        10 * recordCount,
        1,
        0,
        recordCount);
  }
}
