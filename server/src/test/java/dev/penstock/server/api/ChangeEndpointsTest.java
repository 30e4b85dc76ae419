package dev.penstock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.GraphView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.NodeProblem;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanSummary;
import dev.penstock.operator.state.StateStore.TableUsage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

final class ChangeEndpointsTest {
  private static final String CHANGE = "{'id':'c','operations':[{'op':'delete','node':'p.x'}]}";
  private static final PlanSummary PLAN =
      new PlanSummary(
          "h",
          List.of(
              new PlanSummary.NodeDiff(
                  "p.x", PlanSummary.Action.EDIT, "{\"v\":1}", "{\"v\":2}", false)),
          List.of(new PlanSummary.Gate("p.x", List.of("p.in"))),
          List.of("p"));

  @AutoClose private final ApiFixture api = new ApiFixture();

  static ChangeView createChange(
      ChangeView.State state, @Nullable PlanSummary plan, ChangeView.@Nullable Refusal refusal) {
    return new ChangeView(
        "c", state, 7, "admin", "", plan, refusal, 1, 0, 0, List.of(), 0, false, null);
  }

  @Test
  void passesTheRequestOnAndReturnsTheScope() throws Exception {
    CompletableFuture<Object> request = new CompletableFuture<>();
    api.answerWith(
        "submitChange",
        arguments -> {
          request.complete(arguments[0]);
          return createChange(ChangeView.State.PLANNED, PLAN, null);
        });

    ApiFixture.Response response =
        api.send(
            "admin",
            "POST",
            "/v1/changes?dryRun=true",
            "{'id':'c','message':'m','baseRevision':6,'planHash':'h','operations':[{'op':'put','node':'p.x','definition':{'z':0.0,'a':1},'resetState':true}]}");

    assertThat(request)
        .isCompletedWithValue(
            new ChangeRequest(
                "c",
                "admin",
                "m",
                6L,
                List.of(),
                "h",
                true,
                List.of(new Operation.Put("p.x", "{\"z\":0.0,\"a\":1}", true)),
                List.of(),
                true,
                false,
                true,
                null));
    assertThat(response.format("/state") + response.format("/planHash") + response.format("/scope"))
        .isEqualTo("'planned''h'{'gates':[{'node':'p.x','ingestors':['p.in']}],'pipelines':['p']}");
  }

  @Test
  void warnsOfAPausedInput() {
    ArrayNode warnings = JsonNodeFactory.instance.arrayNode();

    StateEffectDocuments.addPausedInputs(
        warnings,
        PLAN.withWaits(List.of(), List.of(new PlanSummary.PausedInput("p.x", "p.clean"))));

    assertThat(warnings.get(0).asString())
        .startsWith("p.clean is paused, so the other inputs of p.x can wait");
  }

  @Test
  void countsTheStateAndTheWindowsThatAPlanAffects() throws Exception {
    PlanSummary plan =
        new PlanSummary(
            "h",
            List.of(),
            List.of(),
            List.of(),
            List.of(
                new PlanSummary.Discard(
                    "p.x", List.of("state.n"), PlanSummary.Discard.Reason.STEP_REMOVED)),
            List.of(
                new PlanSummary.Windows(
                    "p.x", 4096, PlanSummary.WindowEffect.SPLIT, List.of(1024L), List.of())),
            Map.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    List<TableUsage> tables =
        List.of(
            new TableUsage("1/state.n/int", 7, Map.of()),
            new TableUsage("1/state.next/int", 99, Map.of()),
            new TableUsage("1/window.t/windows", 50, Map.of(1L, 3L, 2L, 2L)));
    api.answerWith("submitChange", _ -> createChange(ChangeView.State.PLANNED, plan, null));
    api.answerWith(
        "getNode",
        _ ->
            new NodePlacement(
                "p.x",
                4096,
                NodeKind.JUNCTION,
                true,
                false,
                List.of(new NodePlacement.Instance("s1", List.of("s1"), 1, List.of())),
                List.of(),
                null));
    api.answerWith(
        "getStatus",
        _ ->
            new Inspector.ServerStatus(
                List.of(),
                List.of(
                    new Inspector.LogUsage(4096, "p.x", 0, 0, 0, 0, List.of(), tables, Map.of()))));

    ApiFixture.Response response = api.send("admin", "POST", "/v1/changes?dryRun=true", CHANGE);

    assertThat(response.format("/discards"))
        .isEqualTo("[{'node':'p.x','state':['state.n'],'reason':'stepRemoved','keys':7}]");
    assertThat(response.format("/windows"))
        .isEqualTo("[{'node':'p.x','effect':'split','emitters':[],'count':5}]");
  }

  @ParameterizedTest
  @CsvSource({
    "ACTIVE,INVALID,200",
    "RETIRED,INVALID,200",
    "COMMITTED,INVALID,202",
    "PREPARING,INVALID,503",
    "REFUSED,INVALID,400",
    "REFUSED,CONFLICT,409"
  })
  void mapsStatesToStatusCodes(
      ChangeView.State state, ControlException.Code code, int expectedStatus) throws Exception {
    ChangeView.Refusal refusal =
        new ChangeView.Refusal(code, "d", List.of(new NodeProblem("p.x", "key", "Bad")));
    api.answerWith(
        "submitChange",
        _ -> createChange(state, PLAN, state == ChangeView.State.REFUSED ? refusal : null));

    ApiFixture.Response response = api.send("admin", "POST", "/v1/changes", CHANGE);

    assertThat(response.status()).isEqualTo(expectedStatus);
    assertThat(response.format("/detail").contains("p.x: key: Bad"))
        .isEqualTo(state == ChangeView.State.REFUSED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ?dryrun=true | {}                                                       | did you mean 'dryRun'
          ?dryRun=1    | {}                                                       | dryRun=true or false
          ""           | ""                                                       | Expected a JSON object
          ""           | {'id':'a','id':'b'}                                      | Duplicate
          ""           | {'operations':[]}                                        | Missing property 'id'
          ""           | {'id':'a','operations':[]}                               | 1 to 100000 operations
          ""           | {'id':'a','baseRevison':1}                               | did you mean 'baseRevision'
          ""           | {'id':'a','operations':[{'op':'add'}]}                   | 'operations[0].op'
          ""           | {'id':'a','operations':[{'op':'put','node':'p.x'}]}      | 'operations[0].definition'
          """)
  void refusesMalformedRequest(String query, String body, String expected) throws Exception {
    ApiFixture.Response response = api.send("admin", "POST", "/v1/changes" + query, body);

    assertThat(response.status()).isEqualTo(400);
    assertThat(response.getJson().path("detail").asString()).contains(expected);
  }

  @Test
  void refusesABodyAboveTheLimit() throws Exception {
    assertThat(api.send("admin", "POST", "/v1/tokens", " ".repeat(256 * 1024 + 1)).status())
        .isEqualTo(413);
  }

  @Test
  void draftsARevertOnlyWhileTheEditedNodesAreUnchanged() throws Exception {
    api.answerWith("getHistory", _ -> List.of(createChange(ChangeView.State.RETIRED, PLAN, null)));
    api.answerWith(
        "getGraph",
        _ -> new GraphView(9, Map.of("p.x", "{\"v\":2}", "q.later", "{}"), 9L, Map.of()));
    assertThat(api.get("/v1/revisions/7/revert").format(""))
        .isEqualTo(
            "{'message':'Revert revision 7','baseRevision':9,'dependsOn':['p.x'],'operations':[{'op':'put','node':'p.x','definition':{'v':1}}]}");
    assertThat(api.get("/v1/revisions/8/revert").status()).isEqualTo(404);

    api.answerWith("getGraph", _ -> new GraphView(10, Map.of("p.x", "{\"v\":3}"), 10L, Map.of()));
    api.answerWith("searchHistory", _ -> List.of());
    assertThat(api.get("/v1/revisions/7/revert").status()).isEqualTo(409);
  }
}
