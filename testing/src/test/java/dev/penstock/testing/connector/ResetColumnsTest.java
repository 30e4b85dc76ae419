package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResetColumnsTest {
  @Test
  void resetsAColumnThatOnlyACorrectionHasWrittenOnceItIsDeclared(@TempDir Path directory)
      throws Exception {
    try (PostgresServer server = new PostgresServer();
        ClusterApi cluster = new ClusterApi(directory)) {
      server.execute(
          "CREATE TABLE t (_id text UNIQUE, k text, wrong text, fixed text, other text)");
      cluster.applyChange(createNodes(server, List.of("fixed"), Map.of()));
      assertThat(cluster.postRecords("p.in", 0, "{\"k\":\"a\"}").statusCode()).isEqualTo(200);
      waitUntil(() -> assertThat(readRows(server)).isEqualTo("(,a,)"));
      server.execute("UPDATE t SET other = 'x'");
      cluster.applyChange(createNodes(server, List.of("fixed", "wrong"), Map.of()));
      replayUntilRows(cluster, server, "(a,a,x)");

      cluster.applyChange(createNodes(server, List.of("fixed"), Map.of()));
      waitUntil(() -> assertThat(replayRecords(cluster)).contains("resetColumns or keepColumns"));

      cluster.waitUntilRetired(cluster.applyChange(List.of("p.out"), Map.of()));
      cluster.applyChange(
          createNodes(server, List.of("fixed"), Map.of("resetColumns", List.of("wrong"))));
      replayUntilRows(cluster, server, "(,a,x)");
    }
  }

  private static void replayUntilRows(
      ClusterApi cluster, PostgresServer server, String expectedRows) {
    waitUntil(() -> {
      replayRecords(cluster);
      assertThat(readRows(server)).isEqualTo(expectedRows);
    });
  }

  private static String replayRecords(ClusterApi cluster) throws Exception {
    return cluster
        .postJson("/v1/nodes/p.out/replay", "{\"fromRevision\":1,\"idSuffix\":\"\"}")
        .toString();
  }

  private static Map<String, Object> createNodes(
      PostgresServer server, List<String> fields, Map<String, ?> sinkProperties) {
    String address = ExternalServer.HOST + ":" + server.tlsPort;
    Map<String, Object> sink = new TreeMap<>(sinkProperties);
    sink.putAll(
        Map.of(
            "type",
            "postgres",
            "address",
            address,
            "database",
            "postgres",
            "username",
            "postgres",
            "table",
            "t"));
    return Map.of(
        "p.in", Map.of("kind", "ingestor", "key", "k", "schema", Map.of("k", "string")),
        "p.copy",
            Map.of(
                "kind",
                "junction",
                "inputs",
                List.of("in"),
                "steps",
                fields.stream().map(field -> Map.of("set", Map.of(field, "k"))).toList()),
        "p.out", Map.of("kind", "emitter", "inputs", List.of("copy"), "sink", sink));
  }

  private static String readRows(PostgresServer server) throws Exception {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      ResultSet row =
          statement.executeQuery("SELECT string_agg((wrong, fixed, other)::text, '') FROM t");
      row.next();
      return row.getString(1);
    }
  }
}
