package dev.penstock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.Inspector;
import dev.penstock.server.response.Documents;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Checks the OpenAPI description, the alert rules and the dashboard against the server. */
final class PublishedDescriptionsTest {
  private static final JsonNode OPEN_API =
      YAMLMapper.shared().readTree(Path.of("../docs/openapi.yaml"));

  @AutoClose private final ApiFixture api = new ApiFixture();

  @Test
  void describesExactlyTheRegisteredRoutesAndTheirPermissions() {
    List<String> registered =
        new ArrayList<>(
            List.of(
                "GET /healthz none",
                "GET /readyz none",
                "GET /ping none",
                "POST /write produce",
                "POST /api/v2/write produce"));
    for (Endpoint endpoint : api.getEndpoints()) {
      registered.add(
          endpoint.method().name()
              + " "
              + endpoint.path()
              + " "
              + Documents.formatEnum(endpoint.permission()));
    }
    List<String> described = new ArrayList<>();
    OPEN_API
        .path("paths")
        .forEachEntry((path, item) ->
            item.forEachEntry((method, operation) ->
                described.add(
                    method.toUpperCase(Locale.ROOT)
                        + " "
                        + path
                        + " "
                        + operation.path("x-permission").asString("none"))));

    assertThat(described).containsExactlyInAnyOrderElementsOf(registered);
  }

  @Test
  void resolvesEveryReferenceOfTheDescription() {
    assertThat(OPEN_API.findValuesAsString("$ref"))
        .isNotEmpty()
        .allSatisfy(reference ->
            assertThat(OPEN_API.at(reference.substring(1)).isObject()).as(reference).isTrue());
  }

  @ParameterizedTest
  @ValueSource(strings = {"prometheus-alerts.yaml", "grafana-dashboard.json"})
  void queriesOnlyMetricsThatExist(String fileName) throws Exception {
    api.answerWith("getStatus", _ -> new Inspector.ServerStatus(List.of(), List.of()));
    List<String> exported = findMatches("(?<=# TYPE )\\w+", api.get("/metrics").text());

    assertThat(
            findMatches(
                "\\b(penstock|process)_\\w+", Files.readString(Path.of("../deploy", fileName))))
        .isNotEmpty()
        .isSubsetOf(exported);
  }

  @Test
  void servesOnlyTheConsolesOwnFilesWithoutAToken() throws Exception {
    for (String path :
        findMatches("/console/[^\"]+", api.get("/").text() + "\"/console/graph.schema.json\"")) {
      assertThat(api.send("", "GET", path, "").status()).as(path).isEqualTo(200);
    }
    for (String path :
        List.of(
            "/console/absent.js",
            "/console/lib/absent/index.js",
            "/console/lib/crelt/..%2F..%2Fx.js",
            "/console/..%2Flogback-test.xml")) {
      assertThat(api.send("", "GET", path, "").status()).as(path).isIn(400, 404);
    }
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(MatchResult::group).toList();
  }
}
