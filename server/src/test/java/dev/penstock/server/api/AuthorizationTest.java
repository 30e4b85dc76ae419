package dev.penstock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ControlException;
import dev.penstock.ingest.ClusterDirectory.Authorization;
import dev.penstock.server.ControlDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AuthorizationTest {
  private static final String CHANGE = "{'id':'c','operations':[{'op':'delete','node':'north.x'}]}";

  @AutoClose private final ApiFixture api = new ApiFixture();

  @Test
  void checksTheTokenAndItsRoleOnEveryEndpoint() throws Exception {
    for (Endpoint endpoint : api.getEndpoints()) {
      String method = endpoint.method().name();
      String path =
          endpoint.path().replace("{revision}", "1").replaceAll("\\{\\w+}", "north.meters");
      for (String secret : List.of("", "unknown")) {
        ApiFixture.Response response = api.send(secret, method, path, CHANGE);
        assertThat(response.status()).as(path).isEqualTo(401);
        assertThat(response.contentType()).isEqualTo("application/problem+json");
      }
      List<String> admitted = new ArrayList<>();
      for (String secret : List.of("viewer", "producer", "operator", "admin")) {
        int status = api.send(secret, method, path, CHANGE).status();
        assertThat(status).as(path).isNotIn(401, 404, 405, 500);
        if (status != 403) {
          admitted.add(secret);
        }
      }
      assertThat(admitted).as(method + " " + path).isEqualTo(getExpectedRoles(method, path));
    }
  }

  @Test
  void deniesAnUnknownTokenOnlyWhileItHasALeader() throws Exception {
    ControlDirectory directory =
        new ControlDirectory(api.createProxy(ControlClient.class), Runnable::run);
    String path = "/v1/ingestors/north.meters/records";
    assertThat(directory.authorizeProducer("new", "north.meters")).isEqualTo(Authorization.DENIED);
    assertThat(directory.confirmDenial("new", "north.meters").join())
        .isEqualTo(Authorization.DENIED);
    api.answers.remove("getAuditRecords");
    assertThat(directory.confirmDenial("new", "north.meters").join())
        .isEqualTo(Authorization.UNAVAILABLE);
    api.answers.put("getLeader", _ -> null);
    assertThat(directory.authorizeProducer("new", "north.meters"))
        .isEqualTo(Authorization.UNAVAILABLE);
    assertThat(api.send("new", "POST", path, "").status()).isEqualTo(503);
    assertThat(api.send("producer", "POST", path, "").status()).isEqualTo(200);
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns the future as an object.
  void asksTheLeaderBeforeItDeniesAToken() throws Exception {
    var authenticator = Objects.requireNonNull(api.answers.get("authenticate"));
    for (List<String> call :
        List.of(
            List.of("POST", "/v1/ingestors/north.meters/records"),
            List.of("GET", "/v1/identity"))) {
      api.answers.put("authenticate", _ -> null);
      api.answers.remove("getAuditRecords");
      assertThat(api.send("admin", call.get(0), call.get(1), "").status()).isEqualTo(503);
      api.answers.put(
          "getAuditRecords",
          _ ->
              CompletableFuture.supplyAsync(() -> {
                api.answers.put("authenticate", authenticator);
                return List.of();
              }));
      assertThat(api.send("admin", call.get(0), call.get(1), "").status()).isEqualTo(200);
    }
  }

  @Test
  void refusesAViewersBodyWithMoreValuesThanAValidOne() throws Exception {
    String list = "[" + "{},".repeat(900_000) + "{}]";
    for (String body : List.of(list, "{'operations':[{'definition':{'a':" + list + "}}]}")) {
      assertThat(api.send("viewer", "POST", "/v1/changes?dryRun=true", body).text())
          .contains("exceeds the limit");
    }
  }

  @Test
  void letsAViewerPlanAndNothingMore() throws Exception {
    api.answerWith(
        "submitChange",
        arguments -> {
          assertThat(((ChangeRequest) arguments[0]).dryRun()).isTrue();
          return ChangeEndpointsTest.createChange(ChangeView.State.PLANNED, null, null);
        });

    assertThat(api.send("viewer", "POST", "/v1/changes?dryRun=true", CHANGE).status())
        .isEqualTo(200);
    for (String path :
        List.of("/v1/changes?dryRun=false&dryRun=true", "/v1/nodes/north.x/pause?dryRun=true")) {
      assertThat(api.send("viewer", "POST", path, CHANGE).status()).as(path).isEqualTo(403);
    }
    assertThat(api.send("operator", "GET", "/v1/identity", "").format(""))
        .isEqualTo("{'name':'operator','role':'operator','server':'s1','scopes':['north']}");
  }

  @Test
  void limitsProducersAndOperatorsToTheirScopes() throws Exception {
    assertThat(
            api.send("producer", "POST", "/v1/ingestors/north.meters/records?receipts=true", "abc")
                .format(""))
        .isEqualTo("{'accepted':3,'receipts':true}");
    assertThat(api.send("producer", "POST", "/v1/ingestors/north.other/records", "").status())
        .isEqualTo(403);
    assertThat(
            api.send("operator", "POST", "/v1/changes", CHANGE.replace("north", "northern"))
                .status())
        .isEqualTo(403);
    assertThat(api.send("operator", "GET", "/v1/dead-letters?node=south.x", "").status())
        .isEqualTo(403);
  }

  @Test
  void limitsRepairsTapsAndPreviewsToTheOperatorsPipelines() throws Exception {
    for (Endpoint endpoint : api.getEndpoints()) {
      // Like the status, the metrics have only counts, and every token that reads may see them.
      if (endpoint.path().startsWith("/v1/nodes/{id}/")
          && !endpoint.path().equals("/v1/nodes/{id}/metrics")) {
        String path = endpoint.path().replace("{id}", "south.billing");
        assertThat(api.send("operator", endpoint.method().name(), path, "{}").status())
            .as(path)
            .isEqualTo(403);
      }
    }
    String metricsPath = "/v1/nodes/south.billing/metrics?seconds=0";
    assertThat(api.send("operator", "GET", metricsPath, "").status()).isEqualTo(400);
    assertThat(api.send("producer", "GET", metricsPath, "").status()).isEqualTo(403);
    assertThat(
            api.send("operator", "POST", "/v1/previews", CHANGE.replace("north", "south")).status())
        .isEqualTo(403);
  }

  @Test
  void passesTheScopesToTheLeaderAndReturnsItsRefusal() throws Exception {
    List<String> scopes = new CopyOnWriteArrayList<>();
    api.answerWith(
        "submitChange",
        arguments -> {
          scopes.addAll(((ChangeRequest) arguments[0]).scopes());
          return ChangeEndpointsTest.createChange(
              ChangeView.State.REFUSED,
              null,
              new ChangeView.Refusal(ControlException.Code.FORBIDDEN, "south.sum", List.of()));
        });

    assertThat(
            api.send(
                    "operator",
                    "POST",
                    "/v1/changes",
                    CHANGE.replace("'id'", "'resetState':true,'id'"))
                .status())
        .isEqualTo(403);
    assertThat(scopes).containsExactly("north");
  }

  @Test
  void answersProbesWithoutATokenOrALeader() throws Exception {
    assertThat(api.send("", "GET", "/readyz", "").status()).isEqualTo(200);
    api.answers.put("isReady", _ -> false);
    Object failure = CompletableFuture.completedFuture(Optional.of("This server is cut off"));
    api.answers.put("checkReadiness", _ -> failure);

    assertThat(api.send("", "GET", "/healthz", "").status()).isEqualTo(200);
    assertThat(api.send("", "GET", "/readyz", "").status()).isEqualTo(503);
    assertThat(api.send("unknown", "GET", "/v1/cluster", "").status()).isEqualTo(503);
  }

  @Test
  void answersHeadWithTheStatusOfGet() throws Exception {
    api.answerWith("checkReadiness", _ -> Optional.of("This server is cut off"));
    assertThat(api.send("", "HEAD", "/healthz", "").status()).isEqualTo(200);
    assertThat(api.send("", "HEAD", "/readyz", "").status()).isEqualTo(503);
    assertThat(api.send("unknown", "HEAD", "/v1/tokens", "").status()).isEqualTo(401);
  }

  @Test
  void answersUnknownCallsWithAProblem() throws Exception {
    assertThat(api.get("/v1/absent").format("/detail"))
        .isEqualTo("'The API has no call GET /v1/absent'");
    assertThat(api.send("admin", "DELETE", "/v1/graph", "").format("/status")).isEqualTo("405");
  }

  @Test
  void refusesScopesThatARoleCannotHave() throws Exception {
    Object committed = CompletableFuture.allOf();
    api.answers.put("runCommandOnce", _ -> committed);

    assertThat(
            api.send(
                    "admin",
                    "POST",
                    "/v1/tokens",
                    "{'name':'a','role':'viewer','scopes':['north']}")
                .status())
        .isEqualTo(400);
    assertThat(
            api.send(
                    "admin",
                    "POST",
                    "/v1/tokens",
                    "{'name':'a','role':'operator','scopes':['north']}")
                .format(""))
        .matches("\\{'name':'a','role':'operator','scopes':\\['north'],'secret':'pst_[\\w-]{43}'}");
  }

  private static List<String> getExpectedRoles(String method, String path) {
    if (path.matches("/v1/graph/draft|/v1/previews")) {
      return List.of("viewer", "operator", "admin");
    }
    if (method.equals("POST")
        && path.matches(
            "/v1/nodes/[^/]+/(pause|resume|replay|backlog/.*|dead-letters/.*)|/v1/replays.*")) {
      return List.of("operator", "admin");
    }
    if (path.equals("/v1/tables")) {
      return List.of("operator", "admin");
    }
    if (method.equals("GET") && !path.matches("/v1/(tokens|audit)")) {
      return List.of("viewer", "operator", "admin");
    }
    if (path.endsWith("/records")) {
      return List.of("producer", "admin");
    }
    return path.equals("/v1/changes") ? List.of("operator", "admin") : List.of("admin");
  }
}
