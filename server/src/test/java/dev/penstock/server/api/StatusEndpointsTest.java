package dev.penstock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.RetentionUsage;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.PlanSummary;
import dev.penstock.server.inspection.ClusterSample;
import dev.penstock.server.inspection.RetentionPlan;
import dev.penstock.server.inspection.RetentionReport;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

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
  void reportsTheReachOfTheShortestIncompletePartition() throws Exception {
    answerRetentions(
        new RetentionUsage(
            INGESTOR_KEY,
            "p.in",
            7200_000_000_000L,
            90_000_000_000L,
            false,
            500,
            600,
            0.5,
            true,
            false),
        new RetentionUsage(
            INGESTOR_KEY + 1, "p.in", 7200_000_000_000L, 1, true, 7, 600, 0, false, true));

    ApiFixture.Response response = api.get("/v1/nodes/p.in");

    assertThat(response.format("/retention"))
        .isEqualTo(
            "{'seconds':7200.0,'reachSeconds':90.0,'complete':false,'sizeBytes':507,'evictingServers':['s1'],'backfillingServers':['s1']}");
    assertThat(response.format("/warning")).contains("[s1]", "retention=2h");
  }

  @ParameterizedTest
  @CsvSource({"512, true", "256, false"})
  void reportsACompleteHistoryOnlyWithAllFormerPartitions(long sampledKey, boolean isComplete)
      throws Exception {
    answerCluster();
    api.answerWith(
        "getNode",
        _ ->
            new NodePlacement(
                "p.in",
                INGESTOR_KEY,
                NodeKind.INGESTOR,
                true,
                false,
                INSTANCES,
                List.of(),
                null,
                null,
                List.of(512 * INGESTOR_KEY)));
    answerRetentions(
        createCompleteUsage(INGESTOR_KEY), createCompleteUsage(sampledKey * INGESTOR_KEY));

    assertThat(api.get("/v1/nodes/p.in").format("/retention/complete")).isEqualTo("" + isComplete);
  }

  @ParameterizedTest
  @CsvSource({"REMOVE, 48h, 1, 1", "REMOVE, '', 1, 0", "REPLACE, 48h, 0, 0", "EDIT, 48h, 0, 0"})
  void reportsTheHistoryOfADeletedIngestor(
      PlanSummary.Action action, String retention, int warningCount, int historyCount) {
    answerCluster();
    answerRetentions(createCompleteUsage(INGESTOR_KEY));
    String beforeJson = "{\"kind\":\"ingestor\",\"retention\":\"" + retention + "\"}";
    ObjectNode document = JsonNodeFactory.instance.objectNode();

    RetentionPlan.putEffects(
        document,
        api.createProxy(ControlClient.class),
        api.createProxy(Inspector.class),
        List.of(),
        List.of(
            new PlanSummary.NodeDiff(
                "p.in",
                action,
                beforeJson,
                action == PlanSummary.Action.REMOVE ? null : beforeJson,
                false,
                0)),
        List.of());

    assertThat(document.path("warnings").size()).isEqualTo(warningCount);
    assertThat(document.path("deletedHistories").size()).isEqualTo(historyCount);
  }

  private static RetentionUsage createCompleteUsage(long logId) {
    return new RetentionUsage(logId, "p.in", -1, 1, true, 0, 1 << 20, 0, false, false);
  }

  private void answerCluster() {
    api.answerWith(
        "getCluster",
        _ -> new ClusterView("s1", 1, List.of(createServer("s1", ClusterView.State.UP)), 0));
  }

  @Test
  void warnsOfARetentionThatTheDiskCannotHold() {
    answerRetentions(
        new RetentionUsage(INGESTOR_KEY, "p.in", -1, 1, true, 0, 1 << 20, 0.25, false, false));
    ClusterSample sample = new ClusterSample(api.createProxy(Inspector.class), List.of(INGESTOR));

    assertThat(
            new RetentionReport(sample, Map.of("p.in", Duration.ofHours(1).toNanos()))
                .listPlanWarnings())
        .isEmpty();
    assertThat(
            new RetentionReport(sample, Map.of("p.in", Duration.ofHours(2).toNanos()))
                .listPlanWarnings())
        .singleElement()
        .asString()
        .contains("cannot hold retention=2h of p.in", "s1 need 1.7MiB", "it has 1.0MiB");
  }

  private void answerRetentions(RetentionUsage... usages) {
    Inspector.LogUsage log =
        new Inspector.LogUsage(INGESTOR_KEY, "p.in", 0, 0, 1, 1000, List.of(), List.of(), Map.of());
    api.answerWith(
        "getStatus",
        _ ->
            new Inspector.ServerStatus(
                List.of(), List.of(log), List.of(), null, List.of(), List.of(usages), List.of()));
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
                            createBacklog(EMITTER_KEY, 1, 0, 10),
                            createBacklog(EMITTER_KEY, 2, 10, 5),
                            createBacklog(SIBLING_KEY, 1, 0, 40)),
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
  void readsTheDeadLettersOfANodeThatHasLeftTheHistory() throws Exception {
    api.answerWith(
        "locateDeadLetters",
        _ -> {
          throw new ControlException(ControlException.Code.NOT_FOUND, "Unknown node");
        });
    api.answerWith("locateDeadLetterLog", _ -> new SliceItem.Location(1, 1, "s1"));
    api.answerWith(
        "readDeadLetters",
        arguments ->
            new Inspector.DeadLetterPage(
                arguments[1].equals("p.old")
                    ? List.of(new RecordFailure("r", 4, "e", "{}"))
                    : List.of(),
                1));

    assertThat(api.get("/v1/dead-letters?node=p.old").format("/records/0/id")).isEqualTo("'r'");
    assertThat(api.get("/v1/dead-letters?node=p.typo").status()).isEqualTo(404);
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
      long nodeKey, long openRevision, long firstNumber, long recordCount) {
    return new Inspector.Backlog(
        new CursorKey(nodeKey, INGESTOR_KEY, openRevision),
        recordCount,
        10 * recordCount,
        1,
        firstNumber,
        firstNumber + recordCount);
  }

  @Test
  void reportsTheReadersOfALogWithoutAMajorityAsStopped() throws Exception {
    answerCluster(ClusterView.State.DOWN, INGESTOR, EMITTER);
    api.answerWith("getStatus", _ -> new Inspector.ServerStatus(List.of(), List.of()));

    ApiFixture.Response status = api.get("/v1/status");

    assertThat(status.format("/nodes/0/problem")).contains("'error'", "'stopped'", "[s2] are down");
    assertThat(status.format("/nodes/1/problem")).contains("'error'", "it reads p.in");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void advisesDeclareLostOnlyForAServerThatIsDown(boolean isDown) throws Exception {
    NodePlacement.Instance instance =
        new NodePlacement.Instance(
            "s1", List.of("s1", "s2"), 3, List.of("s2"), isDown ? List.of("s2") : List.of());
    answerCluster(
        isDown ? ClusterView.State.DOWN : ClusterView.State.UP,
        new NodePlacement(
            "p.in",
            INGESTOR.nodeKey(),
            NodeKind.INGESTOR,
            true,
            false,
            List.of(instance),
            List.of(),
            null));
    api.answerWith("getStatus", _ -> new Inspector.ServerStatus(List.of(), List.of()));

    String error = api.get("/v1/status").getJson().at("/nodes/0/error").asString();

    assertThat(error).contains("waits for the servers [s2]");
    assertThat(error.contains("declare-lost")).isEqualTo(isDown);
  }

  @Test
  void namesASlowServerAndItsCause() throws Exception {
    ClusterView.Slowness slowness =
        new ClusterView.Slowness(ClusterView.Slowness.Cause.DISK, "A write takes 900 ms");
    ServerInfo info = new ServerInfo("s2", false, true, "", Map.of());
    List<ClusterView.Server> servers =
        List.of(new ClusterView.Server(info, ClusterView.State.UP, false, false, 0, 1, slowness));
    api.answerWith("getCluster", _ -> new ClusterView("s1", 1, servers, 0));

    api.answers.put("getLeader", _ -> "s1");
    api.answerWith("getStatus", _ -> new Inspector.ServerStatus(List.of(), List.of()));

    assertThat(api.get("/v1/cluster").format("/servers/0/slow")).contains("'disk'", "900 ms");
    assertThat(api.get("/metrics").text())
        .contains("penstock_server_slow{server=\"s2\",cause=\"disk\"} 1");
  }

  @Test
  void reportsNoOutageIfTheMissingReplicasAreDeclaredLost() throws Exception {
    ClusterView.Server lost =
        new ClusterView.Server(
            new ServerInfo("s2", false, true, "", Map.of()),
            ClusterView.State.DOWN,
            false,
            true,
            0,
            1,
            null);
    List<ClusterView.Server> servers = List.of(createServer("s1", ClusterView.State.UP), lost);
    api.answerWith("getCluster", _ -> new ClusterView("s1", 1, servers, 0));
    api.answerWith("listNodes", _ -> List.of(INGESTOR, EMITTER));
    api.answerWith("getStatus", _ -> new Inspector.ServerStatus(List.of(), List.of()));

    assertThat(api.get("/v1/status").text()).contains("p.in", "p.out").doesNotContain("stopped");
  }

  @ParameterizedTest
  @CsvSource({
    "1020, 1000, 20, error",
    "102000, 100, 2000, ''",
    "500, 0, 500, error",
    "20, 0, 20, warning"
  })
  void distinguishesASilentJunctionFromASelectiveOne(
      long inputCount, long outputCount, long silentCount, String severity) throws Exception {
    answerCluster(
        ClusterView.State.UP,
        new NodePlacement(
            "p.filter", EMITTER_KEY, NodeKind.JUNCTION, false, false, INSTANCES, List.of(), null));
    Inspector.TaskStatus task =
        new Inspector.TaskStatus(
            EMITTER_KEY, "p.filter", 3, inputCount, outputCount, 0, silentCount, List.of(), null);
    api.answerWith("getStatus", _ -> new Inspector.ServerStatus(List.of(task), List.of()));

    assertThat(api.get("/v1/status").getJson().at("/nodes/0/problem/severity").asString(""))
        .isEqualTo(severity);
  }

  @ParameterizedTest
  @CsvSource({
    "50, 50, false, ''",
    "50, 0, true, ''",
    "50, 0, false, error",
    "101, 50, false, error"
  })
  void raisesNoAlarmWhileAJunctionDropsRecordsInRuns(
      long silentCount, long longestGapCount, boolean hasRecentOutput, String severity)
      throws Exception {
    answerCluster(
        ClusterView.State.UP,
        new NodePlacement(
            "p.filter", EMITTER_KEY, NodeKind.JUNCTION, false, false, INSTANCES, List.of(), null));
    Inspector.Baseline baseline =
        new Inspector.Baseline(0, 0, 0, longestGapCount, hasRecentOutput, 0, 0);
    Inspector.TaskStatus task =
        createJunctionTask(0, 1000 + silentCount, 500, 0, silentCount, baseline);
    api.answerWith("getStatus", _ -> new Inspector.ServerStatus(List.of(task), List.of()));

    assertThat(api.get("/v1/status").getJson().at("/nodes/0/problem/severity").asString(""))
        .isEqualTo(severity);
  }

  @ParameterizedTest
  @CsvSource({"30, ''", "10, 'It fails on every record: no output for the last 500 records'"})
  void endsTheSilenceOfAPartitionAtALaterOutputOfAnother(long failureAgeSeconds, String detail)
      throws Exception {
    List<NodePlacement.Instance> instances = List.of(INSTANCES.getFirst(), INSTANCES.getFirst());
    answerCluster(
        ClusterView.State.UP,
        new NodePlacement(
            "p.filter", EMITTER_KEY, NodeKind.JUNCTION, false, false, instances, List.of(), null));
    long outputAgeNanos = TimeUnit.SECONDS.toNanos(20);
    List<Inspector.TaskStatus> tasks =
        List.of(
            createJunctionTask(
                0,
                500,
                0,
                500,
                500,
                new Inspector.Baseline(
                    0,
                    0,
                    0,
                    0,
                    false,
                    TimeUnit.SECONDS.toNanos(failureAgeSeconds),
                    Long.MAX_VALUE)),
            createJunctionTask(
                1,
                1,
                1,
                0,
                0,
                new Inspector.Baseline(0, 0, 0, 0, false, outputAgeNanos, outputAgeNanos)));
    api.answerWith("getStatus", _ -> new Inspector.ServerStatus(tasks, List.of()));

    assertThat(api.get("/v1/status").getJson().at("/nodes/0/problem/detail").asString(""))
        .isEqualTo(detail);
  }

  private static Inspector.TaskStatus createJunctionTask(
      int instanceIndex,
      long inputCount,
      long outputCount,
      long failureCount,
      long silentCount,
      Inspector.Baseline baseline) {
    return new Inspector.TaskStatus(
        EMITTER_KEY + instanceIndex,
        "p.filter",
        3,
        inputCount,
        outputCount,
        failureCount,
        silentCount,
        List.of(),
        null,
        Map.of(),
        0,
        0,
        null,
        List.of(),
        baseline,
        List.of(),
        0,
        0);
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "4711", "999999"})
  void findsTheLatestDeadLetterInASharedLog(long latestOffset) throws Exception {
    api.answerWith("locateDeadLetters", _ -> new SliceItem.Location(1, 1, "s1"));
    api.answerWith(
        "readDeadLetters",
        arguments -> {
          long offset = (long) arguments[2];
          return offset > latestOffset
              ? new Inspector.DeadLetterPage(List.of(), 1_000_000, 1_000_000L, 7)
              : new Inspector.DeadLetterPage(
                  List.of(new RecordFailure("id-" + offset, 1, "failed", "{}")),
                  offset + 1,
                  1_000_000L,
                  7);
        });

    assertThat(api.get("/v1/dead-letters?node=p.x&latest=true").format("/records/0/id"))
        .isEqualTo("'id-" + latestOffset + "'");
  }

  @Test
  void listsNoTokenCommandsOrRefusalsAsActions() throws Exception {
    api.answerWith(
        "getAuditRecords",
        _ ->
            List.of(
                new AuditRecord(3, "admin", "create token pause as VIEWER for []"),
                new AuditRecord(2, "admin", "replay needs a suffix", true),
                new AuditRecord(1, "ada", "pause p.out")));

    assertThat(api.send("viewer", "GET", "/v1/actions", "").getJson().findValuesAsString("action"))
        .containsExactly("pause p.out");
  }

  @Test
  void quotesARejectionOnlyWithinTheTokensScope() throws Exception {
    answerCluster(ClusterView.State.UP, INGESTOR);
    List<Inspector.Rejections> rejections =
        List.of(new Inspector.Rejections("p.in", 2, 2, "kwh=secret"));
    api.answerWith(
        "getStatus",
        _ ->
            new Inspector.ServerStatus(
                List.of(), List.of(), List.of(), null, rejections, List.of(), List.of()));

    assertThat(api.get("/v1/status").format("/nodes/0/problem"))
        .contains("'error'", "rejected 4", "kwh=secret");
    assertThat(api.send("operator", "GET", "/v1/status", "").text())
        .contains("rejected 4")
        .doesNotContain("secret");
  }

  private void answerCluster(ClusterView.State secondState, NodePlacement... nodes) {
    List<ClusterView.Server> servers =
        List.of(createServer("s1", ClusterView.State.UP), createServer("s2", secondState));
    api.answerWith("getCluster", _ -> new ClusterView("s1", 1, servers, 0));
    api.answerWith("listNodes", _ -> List.of(nodes));
  }

  private static ClusterView.Server createServer(String name, ClusterView.State state) {
    return new ClusterView.Server(
        new ServerInfo(name, false, true, "", Map.of()), state, false, false, 1, 1, null);
  }
}
