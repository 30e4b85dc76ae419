package dev.penstock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Claim;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.PlanSummary;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases that a small real cluster does not reach: a truncated log and a missing preview. */
class RepairEndpointsTest {
  private static final long INGESTOR_KEY = FlowNode.MAX_PARTITION_COUNT;
  private static final Schema SCHEMA = Schema.of(new Field("key", FieldType.INT, false));
  private static final String CHANGE = "{'operations':[{'op':'delete','node':'north.x'}]}";
  private static final String REPLAY_PATH = "/v1/nodes/north.out/replay?dryRun=true";
  private static final int START_OFFSET = 40;
  private static final int END_OFFSET = 100;

  @AutoClose private final ApiFixture api = new ApiFixture();

  @BeforeEach
  void placeIngestor() {
    NodePlacement.Instance instance =
        new NodePlacement.Instance("s1", List.of("s1", "s2"), 1, List.of());
    api.answerWith(
        "getNode",
        _ ->
            new NodePlacement(
                "north.in",
                INGESTOR_KEY,
                NodeKind.INGESTOR,
                true,
                false,
                List.of(instance),
                List.of(),
                null));
  }

  @Test
  void replaysFromAFollowerWhatANewPrimaryLacks() throws Exception {
    api.answerWith("getNodeFlows", _ -> createFlows());
    api.answerWith(
        "readEntries",
        _ ->
            new Inspector.EntryPage(
                END_OFFSET - 1,
                createMark(END_OFFSET - 2),
                END_OFFSET - 1,
                END_OFFSET - 1,
                List.of(),
                null));
    api.answerWith("readReplica", arguments -> readEntry((long) arguments[2]));
    answerHistory(Map.of());

    assertThat(countRecords("{'fromRevision':5}")).isEqualTo(25);
  }

  private void answerFromAllReplicas(Function<Object[], Inspector.EntryPage> pages) {
    api.answerWith("readEntries", pages::apply);
    api.answerWith("readReplica", pages::apply);
  }

  @Test
  void refusesAReplayAcrossADeletedRange() throws Exception {
    OffsetRanges deleted = OffsetRanges.of(64, 74);
    api.answerWith("getNodeFlows", _ -> createFlows());
    answerFromAllReplicas(arguments -> {
      Inspector.EntryPage page = readEntry(deleted.findNextAbsent((long) arguments[2]));
      return new Inspector.EntryPage(
          page.startOffset(),
          page.head(),
          page.endOffset(),
          page.nextOffset(),
          page.payloads(),
          deleted);
    });
    answerHistory(Map.of());

    for (String body :
        List.of(
            "{'fromRevision':5}", "{'fromRevision':7}", "{'fromRevision':6,'beforeRevision':7}")) {
      assertThat(api.send("operator", "POST", REPLAY_PATH, body).status()).isEqualTo(409);
    }
    assertThat(countRecords("{'fromRevision':5,'beforeRevision':6}")).isEqualTo(5);
    assertThat(countRecords("{'fromRevision':8}")).isEqualTo(10);
  }

  @Test
  void refusesAReplayWhoseStartTheLogHasDropped() throws Exception {
    api.answerWith("getNodeFlows", _ -> createFlows());
    answerFromAllReplicas(arguments -> readEntry((long) arguments[2]));
    answerHistory(Map.of());

    ApiFixture.Response refusal = api.send("operator", "POST", REPLAY_PATH, "{'fromRevision':2}");
    assertThat(refusal.status()).isEqualTo(409);
    assertThat(refusal.format("/detail"))
        .contains("north.in no longer holds the start", "revision 4");
    assertThat(countRecords("{'fromRevision':2,'allowPartial':true}")).isEqualTo(30);
    assertThat(countRecords("{'fromRevision':5}")).isEqualTo(25);
    assertThat(countRecords("{'fromRevision':6,'beforeRevision':8}")).isEqualTo(10);
    assertThat(
            api.send("operator", "POST", REPLAY_PATH, "{'fromRevision':5,'next':'v1_x'}").status())
        .isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource({
    "north.old, REMOVE, removed",
    "north.old, EDIT, disconnected",
    "north.in, REPLACE, replaced"
  })
  void refusesAReplayThatWouldOmitAFormerIngestor(
      String ingestorId, PlanSummary.Action action, String cause) throws Exception {
    api.answerWith("getNodeFlows", _ -> createFlows());
    api.answerWith("readEntries", arguments -> readEntry((long) arguments[2]));
    answerHistory(
        Map.of(
            6L, createPlan(ingestorId, PlanSummary.Action.ADD),
            8L, createPlan(ingestorId, action)));

    for (String body : List.of("{'fromRevision':5}", "{'fromTime':'1970-01-01T00:00:01Z'}")) {
      ApiFixture.Response refusal = api.send("operator", "POST", REPLAY_PATH, body);
      assertThat(refusal.status()).isEqualTo(409);
      assertThat(refusal.format("/detail"))
          .contains("Revision 8 " + cause + " the ingestor " + ingestorId, "--allow-partial");
    }
    assertThat(countRecords("{'fromRevision':5,'allowPartial':true}")).isEqualTo(25);
    assertThat(countRecords("{'fromRevision':5,'beforeRevision':6}")).isEqualTo(5);
    assertThat(countRecords("{'fromRevision':7}")).isEqualTo(15);
  }

  @Test
  void answersAnUnavailableOrSlowPreviewWithoutARefusal() throws Exception {
    ApiFixture.Response unavailable = api.send("operator", "POST", "/v1/previews", CHANGE);
    CompletableFuture<CandidateFlows> pending = new CompletableFuture<>();
    api.answers.put("planFlows", _ -> pending);
    ApiFixture.Response slow = api.send("operator", "POST", "/v1/previews?timeoutMillis=1", CHANGE);
    pending.cancel(false);

    assertThat(unavailable.format("/notes/0")).contains("No leader");
    assertThat(slow.format("/notes/0")).contains("no result within 1 ms");
    assertThat(List.of(unavailable, slow))
        .allSatisfy(response -> {
          assertThat(response.format("/complete")).isEqualTo("false");
          assertThat(response.format("/refusals")).isEqualTo("[]");
        });
  }

  @Test
  void answersARepairOnceTheLogRefusesTheFormerTask() throws Exception {
    List<Object> claims = new CopyOnWriteArrayList<>();
    api.answerWith(
        "fenceCursors",
        arguments -> {
          claims.addAll((List<?>) arguments[2]);
          return null;
        });

    assertThat(discardBacklog().status()).isEqualTo(200);
    assertThat(claims)
        .containsExactly(
            new Claim(new CursorKey(createFlows().node().nodeKey(), INGESTOR_KEY, 0), 3));
  }

  @Test
  void confirmsNoRepairWhileTheLogAcceptsTheFormerTask() throws Exception {
    ApiFixture.Response response = discardBacklog();

    assertThat(response.status()).isEqualTo(503);
    assertThat(response.format("/detail")).contains("The repair is committed");
  }

  /** Discards the backlog of an emitter whose new task has generation 3, and has not started. */
  private ApiFixture.Response discardBacklog() throws Exception {
    NodeFlows flows = createFlows();
    long nodeKey = flows.node().nodeKey();
    NodePlacement.Instance instance = new NodePlacement.Instance("s1", List.of(), 3, List.of());
    api.answerWith("getNodeFlows", _ -> flows);
    api.answerWith("runCommandOnce", _ -> true);
    api.answerWith(
        "listNodes",
        _ ->
            List.of(
                new NodePlacement(
                    "north.out",
                    nodeKey,
                    NodeKind.EMITTER,
                    false,
                    false,
                    List.of(instance),
                    flows.inputLogs(),
                    null)));
    api.answerWith(
        "getStatus",
        _ -> {
          Inspector.Backlog cursor =
              new Inspector.Backlog(
                  new CursorKey(nodeKey, INGESTOR_KEY, 1),
                  1,
                  1,
                  0,
                  0,
                  1,
                  new Inspector.CursorRange(0, 1, 2, 0));
          return new Inspector.ServerStatus(
              List.of(),
              List.of(
                  new Inspector.LogUsage(
                      INGESTOR_KEY, "north.in", 1, 1, 1, 0, List.of(cursor), List.of(), Map.of())));
        });

    return api.send(
        "operator",
        "POST",
        "/v1/nodes/north.out/backlog/discard",
        "{'all':true,'end':'" + Integer.MAX_VALUE + "r'}");
  }

  /** Revisions 1 to 10 were active after as many seconds, and have {@code plans} or do nothing. */
  private void answerHistory(Map<Long, PlanSummary> plans) {
    PlanSummary empty = new PlanSummary("", List.of(), List.of(), List.of());
    api.answerWith("searchHistory", _ -> List.of());
    api.answerWith("getIdPeriods", _ -> List.of());
    api.answerWith(
        "getHistory",
        arguments ->
            LongStream.iterate(
                    (long) arguments[0] - 1, revision -> revision > 0, revision -> revision - 1)
                .limit(3)
                .mapToObj(revision ->
                    new ChangeView(
                        "c" + revision,
                        ChangeView.State.RETIRED,
                        revision,
                        "",
                        "",
                        plans.getOrDefault(revision, empty),
                        null,
                        0,
                        0,
                        revision * 1_000_000_000,
                        List.of(),
                        0,
                        false,
                        null))
                .toList());
  }

  private static PlanSummary createPlan(String ingestorId, PlanSummary.Action action) {
    return new PlanSummary(
        "",
        List.of(new PlanSummary.NodeDiff(ingestorId, action, null, null, false)),
        List.of(new PlanSummary.Gate("north.out", List.of(ingestorId))),
        List.of());
  }

  private int countRecords(String body) throws Exception {
    return api.send("operator", "POST", REPLAY_PATH, body)
        .getJson()
        .path("remainingRecords")
        .asInt();
  }

  /** Every even offset holds one record, whose revision is a tenth of the offset. */
  private static Inspector.EntryPage readEntry(long requestedOffset) {
    long offset = Math.max(requestedOffset, START_OFFSET);
    StreamHeader header =
        new StreamHeader(
            new Origin(INGESTOR_KEY, offset / 2, offset / 10, 1), 0, createMark(offset));
    List<byte[]> payloads =
        offset % 2 == 0
            ? List.of(EntryFormat.encode(1, header, null, EntryBody.EMPTY, List.of()))
            : List.of();
    return new Inspector.EntryPage(
        START_OFFSET, createMark(END_OFFSET - 2), END_OFFSET - 1, offset + 1, payloads, null);
  }

  private static Mark createMark(long offset) {
    return new Mark(Mark.getPosition(offset), offset + 1, offset / 2 + 1, 0, 1, 0);
  }

  private static NodeFlows createFlows() {
    FlowNode ingestor =
        new FlowNode(
            "s",
            INGESTOR_KEY,
            "north.in",
            NodeKind.INGESTOR,
            "{}",
            SCHEMA,
            SCHEMA,
            List.of(),
            List.of(),
            true,
            0,
            null,
            null,
            1);
    GraphNode emitter =
        new GraphNode(
            "north.out",
            2 * INGESTOR_KEY,
            NodeKind.EMITTER,
            "{}",
            "{}",
            List.of(),
            null,
            1,
            0,
            false,
            SCHEMA,
            SCHEMA,
            List.of(),
            List.of(),
            1,
            null,
            null,
            0,
            null,
            List.of());
    SliceItem.Location log = new SliceItem.Location(INGESTOR_KEY, 1, "s1");
    FlowGraph.Partition partition = new FlowGraph.Partition(log, List.of("s1", "s2"));
    FlowGraph flow =
        new FlowGraph(
            List.of(ingestor),
            List.of(log),
            List.of(new FlowGraph.Layout(List.of(partition), false, null, 0)));
    return new NodeFlows(
        10,
        emitter,
        false,
        false,
        List.of(),
        flow.getLogs(INGESTOR_KEY),
        List.of(flow),
        List.of(),
        List.of(emitter.nodeKey()));
  }
}
