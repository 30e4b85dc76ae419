package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import tools.jackson.databind.json.JsonMapper;

/** The direct COPY of the PostgreSQL sink, against a real server. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class PostgresSinkTest {
  private final ConnectorRegistry registry = new ConnectorRegistry(new SecretResolver("", null));
  private final List<Records> records = ConnectorBenchmark.createRecords(100_000);
  private PostgresServer server;

  @BeforeAll
  void startServer() throws Exception {
    server = new PostgresServer();
  }

  @AfterAll
  void stopServer() throws Exception {
    registry.close();
    server.close();
  }

  @Test
  void skipsDuplicatesThatFollowNewRows() throws Exception {
    ConnectorBenchmark.createTable(server, "repeated");
    SinkConnection sink = openSink("repeated");
    deliverRecords(sink, records.subList(0, 1));
    deliverRecords(sink, records.subList(1, 60));
    deliverRecords(sink, records.subList(20, 100));
    sink.close();
    assertThat(countRows("repeated")).isEqualTo(100_000);
  }

  @Test
  void endsTheSessionOfAServerThatPausedWithUncommittedIds() throws Exception {
    ConnectorBenchmark.createTable(server, "paused");
    try (Connection paused = server.connect()) {
      paused.setClientInfo("ApplicationName", "penstock");
      paused.setAutoCommit(false);
      paused
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY \"paused\" (_id) FROM STDIN", new StringReader(records.getFirst().getId(0)));
      SinkConnection sink = openSink("paused");
      deliverRecords(sink, records.subList(0, 1));
      sink.close();
    }
    assertThat(countRows("paused")).isEqualTo(1000);
  }

  @Test
  void insertsRowsOfDifferentSizesInOrder() throws Exception {
    server.execute(
        "CREATE TABLE ordered (arrival bigserial, _id text UNIQUE, number bigint, padding text)");
    Schema schema =
        Schema.of(
            new Field("number", FieldType.INT, false),
            new Field("padding", FieldType.STRING, false));
    Random random = new Random(1);
    List<List<Object>> rows = new ArrayList<>();
    for (long number = 1; number <= 2000; number++) {
      rows.add(List.of(number, "x".repeat(random.nextInt(1000))));
    }
    Batch batch = Batch.fromRows(schema, rows);
    SinkConnection sink = openSink("ordered");
    deliverRecords(
        sink, List.of(Records.of(new Origin(4096, 0, 1, 0), batch, batch.columns().getFirst())));
    sink.close();
    assertThat(countRows("ordered WHERE arrival = number")).isEqualTo(2000);
  }

  private SinkConnection openSink(String table) {
    Map<String, Object> sink =
        Map.of(
            "type",
            "postgres",
            "address",
            ExternalServer.HOST + ":" + server.tlsPort,
            "database",
            "postgres",
            "username",
            "postgres",
            "table",
            table);
    return registry.openSink("out", JsonMapper.shared().valueToTree(sink));
  }

  private static void deliverRecords(SinkConnection sink, List<Records> parts) {
    List<CompletableFuture<List<RecordFailure>>> outcomes = new ArrayList<>();
    for (Records part : parts) {
      outcomes.add(new CompletableFuture<>());
      sink.send(new SinkConnection.Delivery(part, "json", true, outcomes.getLast()::complete));
    }
    assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome.get()).isEmpty());
  }

  private long countRows(String fromClause) throws Exception {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      ResultSet row = statement.executeQuery("SELECT count(*) FROM " + fromClause);
      row.next();
      return row.getLong(1);
    }
  }
}
