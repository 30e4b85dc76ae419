package dev.penstock.connectors.postgres;

import dev.penstock.connectors.ExternalChecker;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.session.AccessSettings.Credentials;
import dev.penstock.connectors.session.SessionSink;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.core.Problem;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** {@code sink: {type: postgres, address: host:port, database: ..., table: ...}}. */
public final class PostgresSinkType implements SinkType {
  private static final int MAX_CHUNK_ROW_COUNT = 1 << 15;

  private final ConnectionRecycler.Refusals refusals = new ConnectionRecycler.Refusals();

  @Override
  public String getName() {
    return "postgres";
  }

  @Override
  public void validateSink(PropertyReader sink, String format, Schema schema) {
    for (String name : PostgresSettings.read(sink).upsertKey()) {
      int index = schema.indexOf(name);
      if (index < 0) {
        sink.addProblem(
            "upsertKey",
            "Unknown field '%s'; the fields are %s"
                .formatted(name, schema.fields().stream().map(Field::name).toList()));
      } else if (schema.getField(index).optional()) {
        sink.addProblem(
            "upsertKey",
            "Field '%s' is optional, and a null matches no row; give it a value in a junction"
                .formatted(name));
      }
    }
  }

  @Override
  public String getDestination(JsonNode sink) {
    PostgresSettings settings = PostgresSettings.read(PropertyReader.of(sink));
    return "postgres%s://%s/%s/%s"
        .formatted(
            settings.access().tls().enabled() ? "+tls" : "",
            sink.path("address").asString(),
            settings.database(),
            settings.quoteTable());
  }

  @Override
  public List<Problem> checkSink(JsonNode sink, Schema schema, Context context) {
    PostgresSettings settings = PostgresSettings.read(PropertyReader.of(sink));
    return context.checker().runCheck(sink, () -> checkTable(settings, schema, context.secrets()));
  }

  @Override
  public SinkStream openSink(String nodeId, JsonNode sink, Context context) {
    BackendTracker backends = new BackendTracker();
    ConnectionRecycler recycler = new ConnectionRecycler(refusals);
    return SessionSink.open(
        nodeId,
        sink,
        context,
        MAX_CHUNK_ROW_COUNT,
        session -> PostgresWriter.open(session, backends, recycler));
  }

  private static List<Problem> checkTable(
      PostgresSettings settings, Schema schema, SecretResolver secrets) {
    Credentials credentials;
    try {
      credentials = settings.access().resolveCredentials(secrets);
    } catch (IllegalArgumentException _) {
      return List.of(); // The registry reports unreadable secrets.
    }
    try (Connection connection = settings.connect(credentials, ExternalChecker.MAX_DURATION)) {
      TargetTable table = TargetTable.read(connection, settings);
      List<Problem> problems = new ArrayList<>();
      table.listMismatches(schema).forEach(text -> problems.add(new Problem("sink.table", text)));
      for (String column : settings.resetColumns()) {
        if (!table.columns().isEmpty() && !table.columns().containsKey(column)) {
          problems.add(
              new Problem(
                  "sink.resetColumns",
                  "Column \"%s\" of table %s does not exist".formatted(column, table.name())));
        }
      }
      return problems;
    } catch (SQLException e) {
      // Invalid authorization, database, schema or access. Other classes may be transient.
      return String.valueOf(e.getSQLState()).matches("(28|3D|3F|42)...")
          ? List.of(new Problem("sink", SessionThread.describeFailure(e, credentials.password())))
          : List.of();
    }
  }
}
