package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReaddedEmitterTest {
  @Test
  void resetsOnlyTheColumnThatTheDeletedEmitterHasWritten(@TempDir Path directory)
      throws Exception {
    try (PostgresServer server = new PostgresServer();
        ClusterApi cluster = new ClusterApi(directory)) {
      server.execute(
          "CREATE TABLE t (_id text UNIQUE, k text, wrong text, fixed text, other text)");
      cluster.applyChange(createNodes(server, "wrong"));
      assertThat(cluster.postRecords("p.in", 0, "{\"k\":\"a\"}").statusCode()).isEqualTo(200);
      waitUntil(() -> assertThat(readRows(server)).isEqualTo("(a,,)"));
      server.execute("UPDATE t SET other = 'x'");
      cluster.waitUntilRetired(cluster.applyChange(List.of("p.out"), Map.of()));
      cluster.applyChange(createNodes(server, "fixed"));

      waitUntil(() -> {
        cluster.postJson("/v1/nodes/p.out/replay", "{\"fromRevision\":1}");
        assertThat(readRows(server)).endsWith(",a,x)");
      });

      assertThat(readRows(server)).isEqualTo("(,a,x)");
    }
  }

  private static Map<String, Object> createNodes(PostgresServer server, String field) {
    String address = ExternalServer.HOST + ":" + server.tlsPort;
    Map<String, Object> sink =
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
            "t");
    return Map.of(
        "p.in", Map.of("kind", "ingestor", "key", "k", "schema", Map.of("k", "string")),
        "p.copy",
            Map.of(
                "kind",
                "junction",
                "inputs",
                List.of("in"),
                "steps",
                List.of(Map.of("set", Map.of(field, "k")))),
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
