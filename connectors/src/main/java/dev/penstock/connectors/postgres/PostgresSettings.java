package dev.penstock.connectors.postgres;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.session.AccessSettings;
import dev.penstock.connectors.session.AccessSettings.Credentials;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import tools.jackson.databind.JsonNode;

/**
 * The properties of a PostgreSQL sink.
 *
 * @param schemaName empty to use the search path
 * @param resetColumns the columns that a correction sets to their defaults
 * @param upsertKey the fields that identify a row; empty if {@code _id} does
 */
record PostgresSettings(
    InetSocketAddress address,
    String database,
    String schemaName,
    String table,
    boolean allowsRounding,
    List<String> resetColumns,
    List<String> upsertKey,
    AccessSettings access) {

  /** PostgreSQL silently truncates longer identifiers. */
  private static final int MAX_IDENTIFIER_BYTES = 63;

  static PostgresSettings read(PropertyReader sink) {
    InetSocketAddress address = sink.readRequired("address", Transport::parseAddress);
    sink.readName("username", null);
    List<String> resetColumns = readColumnNames(sink, "resetColumns");
    if (!Collections.disjoint(resetColumns, readColumnNames(sink, "keepColumns"))) {
      sink.addProblem("keepColumns", "A column cannot be in both resetColumns and keepColumns");
    }
    return new PostgresSettings(
        address == null ? InetSocketAddress.createUnresolved("", 0) : address,
        readIdentifier(sink, "database", null),
        readIdentifier(sink, "schema", ""),
        readIdentifier(sink, "table", null),
        sink.readBoolean("allowRounding"),
        resetColumns,
        sink.readValue("upsertKey").isMissingNode()
            ? List.of()
            : sink.readList("upsertKey", Function.identity()),
        AccessSettings.read(sink));
  }

  Connection connect(Credentials credentials, Duration timeout) throws SQLException {
    Properties properties = new Properties();
    properties.put("user", access.username());
    // Even if empty: otherwise the driver reads ~/.pgpass.
    properties.put("password", credentials.password());
    properties.put("ApplicationName", "penstock");
    properties.put("socketTimeout", Long.toString(timeout.toSeconds()));
    properties.put("connectTimeout", Long.toString(Math.min(10, timeout.toSeconds())));
    properties.put("tcpKeepAlive", "true");
    properties.put("socketFactory", FailoverSocketFactory.class.getName());
    properties.put("sslmode", access.tls().enabled() ? "verify-full" : "disable");
    properties.put("sslfactory", TlsSocketFactory.class.getName());
    String host = address.getHostString();
    String url =
        "jdbc:postgresql://%s:%d/%s"
            .formatted(
                host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host,
                address.getPort(),
                URLEncoder.encode(database, StandardCharsets.UTF_8));
    ScopedValue.CallableOp<Connection, SQLException> connector =
        () -> Objects.requireNonNull(new Driver().connect(url, properties));
    return access.tls().enabled()
        ? ScopedValue.where(TlsSocketFactory.CONTEXT, credentials.tls().createSslContext())
            .call(connector)
        : connector.call();
  }

  static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  String quoteTable() {
    return (schemaName.isEmpty() ? "" : quoteIdentifier(schemaName) + ".") + quoteIdentifier(table);
  }

  private static List<String> readColumnNames(PropertyReader sink, String property) {
    JsonNode names = sink.readValue(property);
    return names.isMissingNode() || (names.isArray() && names.isEmpty())
        ? List.of()
        : sink.readList(property, Function.identity());
  }

  private static String readIdentifier(
      PropertyReader sink, String property, @Nullable String defaultValue) {
    String name = sink.readName(property, defaultValue);
    if (name.getBytes(StandardCharsets.UTF_8).length > MAX_IDENTIFIER_BYTES) {
      sink.addProblem(property, "Expected a name of at most " + MAX_IDENTIFIER_BYTES + " bytes");
    }
    return name;
  }
}
