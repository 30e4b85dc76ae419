package dev.penstock.testing.connector;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Replays into tables with {@code upsertKey}. Each record is a delivery of its own. */
@SuppressWarnings("NullAway.Init")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PostgresReplayTest {
  private static final String INGESTOR =
      "{kind: ingestor, key: k, partitions: 1, schema: {k: string, n: int}}";
  private static final String SUM = "{state: {sum: {initial: 0, update: state.sum + n}}}, ";

  private PostgresServer server;
  private ClusterApi cluster;

  @BeforeAll
  void startServers(@TempDir Path directory) throws Exception {
    server = new PostgresServer();
    cluster = new ClusterApi(directory);
  }

  @AfterAll
  void stopServers() throws Exception {
    cluster.close();
    server.close();
  }

  /** The bad change gives each record the key of its predecessor. */
  @ParameterizedTest
  @CsvSource({"numbered, false, n - %d", "summed, true, timestamp(n - %d)"})
  void replacesTheRowsWhoseKeysABadChangeHasShifted(String name, boolean hasState, String slot)
      throws Exception {
    createTable(name, hasState ? "timestamptz" : "bigint", "k, slot");
    String steps = (hasState ? SUM : "") + "{set: {slot: " + slot + "}}";
    long revision = applyPipeline(name, steps.formatted(1), "k, slot");
    sendRecords(name, "1,2,3");
    cluster.applyChange(Map.of(name + ".step", defineJunction(steps.formatted(0))));

    JsonNode replay = replayFrom(name, revision, hasState);

    assertThat(readValues(name)).isEqualTo("1,1,2,3");
    assertThat(replay.path("failures").asInt()).isZero();
    assertThat(replay.path("exact").asBoolean()).as("the first row stays").isFalse();
  }

  /** The bad change gives only the record 3 another key, which is that of the record 1. */
  @Test
  void replacesARowThatPrecedesTheFirstMovedKey() throws Exception {
    createTable("preceding", "bigint", "k, slot");
    long revision = applyPipeline("preceding", "{set: {slot: 'n == 3 ? 1 : n'}}", "k, slot");
    sendRecords("preceding", "3,2");
    cluster.applyChange(Map.of("preceding.step", defineJunction("{set: {slot: n}}")));

    assertThat(replayFrom("preceding", revision, false).path("exact").asBoolean()).isFalse();

    String values = readValues("preceding");
    expectFailure("io6-7", () -> assertThat(values).isEqualTo("1,2,3"));
  }

  @Test
  void retractsARowThatOnlyTheBadChangeWrote() throws Exception {
    createTable("extra", "bigint", "k, slot");
    long revision = applyPipeline("extra", "{set: {slot: n}}", "k, slot");
    sendRecords("extra", "1,2,3");
    cluster.applyChange(Map.of("extra.step", defineJunction("{set: {slot: n}}, {filter: n < 3}")));

    assertThat(replayFrom("extra", revision, false).path("surplusOutputs").asInt()).isOne();

    String values = readValues("extra");
    expectFailure("J11", () -> assertThat(values).isEqualTo("1,2"));
  }

  @Test
  void keepsTheLatestValueWhileNoKeyHasMoved() throws Exception {
    createTable("latest", "bigint", "k");
    long revision = applyPipeline("latest", "{set: {slot: 0}}", "k");
    sendRecords("latest", "3");
    cluster.applyChange(Map.of("latest.step", defineJunction("{set: {slot: 0}}, {filter: n > 0}")));
    server.execute(
        """
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'older'; END $$;
        CREATE TRIGGER t BEFORE UPDATE ON latest FOR EACH ROW WHEN (NEW.n < OLD.n) EXECUTE FUNCTION refuse()
        """);

    JsonNode replay = replayFrom("latest", revision, false);

    assertThat(replay.path("failures").asInt()).isZero();
    assertThat(replay.path("exact").asBoolean()).isTrue();
  }

  @Test
  void countsNoFailureAfterAnEmitterOfAnotherIngestorIsRemoved() throws Exception {
    createTable("alone", "bigint", "k");
    long revision = applyPipeline("alone", "{set: {slot: 0}}", "k");
    cluster.applyChange(
        Map.of("other.in", parseYaml(INGESTOR), "other.out", defineEmitter("alone", "in", "k")));
    cluster.applyChange(List.of("other.in", "other.out"), Map.of());
    sendRecords("alone", "3");

    assertThat(replayFrom("alone", revision, false).path("failures").asInt()).isZero();
    assertThat(readValues("alone")).isEqualTo("3");
  }

  /** The estimate 1 and the actual reading 2 have one key, and take different routes. */
  @Test
  void keepsTheLaterRowOfARemovedEmitter() throws Exception {
    createTable("routed", "timestamptz", "k, slot");
    String steps = "{set: {slot: timestamp(0)}}";
    long revision =
        cluster.applyChange(
            Map.of(
                "routed.in", parseYaml(INGESTOR),
                "routed.step",
                    parseYaml(
                        "{kind: junction, inputs: [in], steps: [%s], routes: [{name: actual, when: n > 1}]}"
                            .formatted(steps)),
                "routed.out", defineEmitter("routed", "step:default", "k, slot"),
                "routed.actual", defineEmitter("routed", "step:actual", "k, slot")));
    sendRecords("routed", "3");
    cluster.waitUntilRetired(cluster.applyChange(List.of("routed.actual"), Map.of()));
    cluster.applyChange(
        Map.of(
            "routed.out",
            defineEmitter("routed", "step:default", "k, slot")
                .asObject()
                .put("onReject", "deadLetter")));

    replayFrom("routed", revision, false);

    assertThat(readValues("routed")).isEqualTo("3");
  }

  private void createTable(String name, String slotType, String key) throws Exception {
    server.execute(
        "CREATE TABLE %s (_id text, k text, n bigint, slot %s, UNIQUE (%s))"
            .formatted(name, slotType, key));
  }

  private long applyPipeline(String name, String steps, String key) throws Exception {
    return cluster.applyChange(
        Map.of(
            name + ".in", parseYaml(INGESTOR),
            name + ".step", defineJunction(steps),
            name + ".out", defineEmitter(name, "step", key)));
  }

  private static JsonNode defineJunction(String steps) {
    return parseYaml("{kind: junction, inputs: [in], steps: [" + steps + "]}");
  }

  private JsonNode defineEmitter(String table, String input, String key) {
    return parseYaml(
        "{kind: emitter, inputs: ['%s'], sink: {type: postgres, address: '%s:%d', database: postgres, username: postgres, table: %s, upsertKey: [%s]}}"
            .formatted(input, ExternalServer.HOST, server.tlsPort, table, key));
  }

  private static JsonNode parseYaml(String text) {
    return YAMLMapper.shared().readTree(text);
  }

  /** Sends 1, 2 and 3, and waits until the table has {@code expectedValues}. */
  private void sendRecords(String name, String expectedValues) throws Exception {
    for (int number = 1; number <= 3; number++) {
      assertThat(
              cluster
                  .postRecords(name + ".in", number, "{\"k\":\"a\",\"n\":" + number + "}")
                  .statusCode())
          .isEqualTo(200);
    }
    waitUntil(() -> assertThat(readValues(name)).isEqualTo(expectedValues));
  }

  private JsonNode replayFrom(String name, long revision, boolean hasState) throws Exception {
    JsonNode started =
        cluster.postJson(
            "/v1/replays",
            "{\"node\":\"%s.out\",\"fromRevision\":%d,\"recordsPerSecond\":4,\"rebuildState\":%b}"
                .formatted(name, revision, hasState));
    assertThat(started.has("id")).as(started.toString()).isTrue();
    String path = "/v1/replays/" + started.path("id").asString();
    waitUntil(() -> assertThat(cluster.get(path).path("state").asString()).isNotEqualTo("running"));
    JsonNode replay = cluster.get(path);
    assertThat(replay.path("state").asString()).as(replay.toString()).isEqualTo("done");
    return replay;
  }

  private String readValues(String table) throws Exception {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      ResultSet row =
          statement.executeQuery("SELECT string_agg(n::text, ',' ORDER BY slot) FROM " + table);
      row.next();
      return row.getString(1);
    }
  }
}
