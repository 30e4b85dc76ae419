package dev.penstock.testing.connector;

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
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Three emitters upsert one row: {@code all} and {@code lows} write {@code volts}, and {@code
 * narrow} lacks it. The emitter {@code lows} lags.
 */
@SuppressWarnings("NullAway.Init")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PostgresSharedRowTest {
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

  @ParameterizedTest
  @ValueSource(strings = {"idle", "deleted", "repartitioned", "unrelated"})
  void keepsTheNewerValueOfAnEmitterThatHasTheField(String name) throws Exception {
    applyPipeline(name, "{filter: volts > 900}, {drop: [volts]}");
    switch (name) {
      case "deleted" -> cluster.applyChange(List.of("deleted.narrow", "deleted.key"), Map.of());
      case "repartitioned" -> cluster.applyChange(Map.of("repartitioned.in", defineIngestor(2)));
      case "unrelated" ->
          cluster.applyChange(
              Map.of(
                  "other.in", parseYaml("{kind: ingestor, key: k, schema: {k: string}}"),
                  "other.out", defineEmitter(name, "in")));
      default -> {}
    }
    assertThat(cluster.post("/v1/nodes/" + name + ".lows/pause").statusCode()).isEqualTo(200);
    sendRecord(name, 1, 190);
    sendRecord(name, 2, 230);
    waitUntil(() -> assertThat(readRow(name)).isEqualTo("230"));

    cluster.post("/v1/nodes/" + name + ".lows/resume");

    waitUntil(() -> assertThat(readRow(name)).endsWith(" true"));
    assertThat(readRow(name)).isEqualTo("230 true");
  }

  @Test
  void setsTheFieldsThatTheWriterOfALaterRecordLacks() throws Exception {
    applyPipeline("active", "{drop: [volts]}");
    cluster.post("/v1/nodes/active.all/pause");
    cluster.post("/v1/nodes/active.lows/pause");
    sendRecord("active", 1, 190);
    sendRecord("active", 2, 999);
    waitUntil(() -> assertThat(readRow("active WHERE _id LIKE '%-1/active.narrow'")).isNotNull());

    cluster.post("/v1/nodes/active.lows/resume");

    waitUntil(() -> assertThat(readRow("active")).isEqualTo("190 true"));
  }

  /** With {@code schema}, the new emitter has another destination, and waits for no backlog. */
  @ParameterizedTest
  @CsvSource({"removed, 190", "moved, 190", "edited, 190", "superseded, 230"})
  void ordersAFieldOfABacklogWhoseEmitterHasLeftTheTable(String name, String expected)
      throws Exception {
    server.execute(
        "CREATE TABLE %1$s (_id text, k text UNIQUE, volts bigint CONSTRAINT blocker CHECK (volts <> 190), sag boolean); CREATE TABLE %1$s_next (LIKE %1$s INCLUDING INDEXES)"
            .formatted(name));
    cluster.applyChange(
        Map.of(
            name + ".in", defineIngestor(1),
            name + ".key", defineJunction("{drop: [volts]}"),
            name + ".idle", defineJunction("{filter: volts > 900}, {drop: [volts]}"),
            name + ".all", defineEmitter(name, "in")));
    sendRecord(name, 1, 190);
    JsonNode narrow = defineEmitterWithSchema(name, "key");
    long revision =
        switch (name) {
          case "removed" ->
              cluster.applyChange(List.of("removed.all"), Map.of("removed.narrow", narrow));
          case "moved" -> {
            cluster.applyChange(Map.of("moved.all", defineEmitter("moved_next", "in")));
            yield cluster.applyChange(Map.of("moved.narrow", narrow));
          }
          case "edited" -> {
            narrow.withObject("/sink").putArray("keepColumns").add("volts");
            yield cluster.applyChange(Map.of("edited.all", narrow));
          }
          default ->
              cluster.applyChange(
                  List.of("superseded.all"),
                  Map.of(
                      "superseded.full", defineEmitterWithSchema(name, "in"),
                      "superseded.narrow", defineEmitterWithSchema(name, "idle")));
        };
    sendRecord(name, 2, 230);
    waitUntil(() -> assertThat(readRow(name)).isNotNull());

    server.execute("ALTER TABLE %s DROP CONSTRAINT blocker".formatted(name));

    cluster.waitUntilRetired(name.equals("moved") ? revision - 1 : revision);
    assertThat(readRow(name)).isEqualTo(expected);
  }

  @Test
  void keepsTheNewerValuesOfSuccessorsThatDivideTheFieldsOfABacklog() throws Exception {
    server.execute(
        "CREATE TABLE divided (_id text, k text UNIQUE, volts bigint CONSTRAINT blocker CHECK (volts <> 190), sag boolean)");
    cluster.applyChange(
        Map.of(
            "divided.in", defineIngestor(1),
            "divided.high", defineJunction("{filter: volts == 230}"),
            "divided.key",
                defineJunction("{filter: volts == 240}, {set: {sag: volts > 0}}, {drop: [volts]}"),
            "divided.all", defineEmitter("divided", "in")));
    sendRecord("divided", 1, 190);
    long revision =
        cluster.applyChange(
            List.of("divided.all"),
            Map.of(
                "divided.full", defineEmitterWithSchema("divided", "high"),
                "divided.narrow", defineEmitterWithSchema("divided", "key")));
    sendRecord("divided", 2, 230);
    waitUntil(() -> assertThat(readRow("divided")).isEqualTo("230"));
    sendRecord("divided", 3, 240);
    waitUntil(() -> assertThat(readRow("divided")).isEqualTo("230 true"));

    server.execute("ALTER TABLE divided DROP CONSTRAINT blocker");

    cluster.waitUntilRetired(revision);
    assertThat(readRow("divided")).isEqualTo("230 true");
  }

  private JsonNode defineEmitterWithSchema(String table, String input) {
    JsonNode emitter = defineEmitter(table, input);
    emitter.withObject("/sink").put("schema", "public");
    return emitter;
  }

  private void applyPipeline(String name, String narrowSteps) throws Exception {
    server.execute(
        "CREATE TABLE %s (_id text, k text UNIQUE, volts bigint, sag boolean)".formatted(name));
    cluster.applyChange(
        Map.of(
            name + ".in", defineIngestor(1),
            name + ".low", defineJunction("{filter: volts < 200}, {set: {sag: 'true'}}"),
            name + ".key", defineJunction(narrowSteps),
            name + ".all", defineEmitter(name, "in"),
            name + ".lows", defineEmitter(name, "low"),
            name + ".narrow", defineEmitter(name, "key")));
  }

  private static JsonNode defineIngestor(int partitionCount) {
    return parseYaml(
        "{kind: ingestor, key: k, partitions: %d, schema: {k: string, volts: int}}"
            .formatted(partitionCount));
  }

  private static JsonNode defineJunction(String steps) {
    return parseYaml("{kind: junction, inputs: [in], steps: [" + steps + "]}");
  }

  private JsonNode defineEmitter(String table, String input) {
    return parseYaml(
        "{kind: emitter, inputs: [%s], sink: {type: postgres, address: '%s:%d', database: postgres, username: postgres, table: %s, upsertKey: [k]}}"
            .formatted(input, ExternalServer.HOST, server.tlsPort, table));
  }

  private static JsonNode parseYaml(String text) {
    return YAMLMapper.shared().readTree(text);
  }

  private void sendRecord(String name, long sequence, int volts) throws Exception {
    String record = "{\"k\":\"a\",\"volts\":" + volts + "}";
    assertThat(cluster.postRecords(name + ".in", sequence, record).statusCode()).isEqualTo(200);
  }

  private String readRow(String table) throws Exception {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      ResultSet row =
          statement.executeQuery(
              "SELECT string_agg(concat_ws(' ', volts, sag::text), ',') FROM " + table);
      row.next();
      return row.getString(1);
    }
  }
}
