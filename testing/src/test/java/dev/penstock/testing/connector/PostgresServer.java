package dev.penstock.testing.connector;

import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * PostgreSQL with a trusted superuser and role for the test, and a user with TLS and SCRAM for
 * sinks.
 */
final class PostgresServer extends ExternalServer {
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  PostgresServer() throws Exception {
    super("postgres");
    Files.setPosixFilePermissions(
        directory.resolve("server.key"), PosixFilePermissions.fromString("rw-------"));
    if (IS_ROOT) {
      runProgram(List.of("chown", "-R", "65534", "."));
    }
    runProgram(createUserCommand("initdb", "-Ddata", "-Upostgres", "-EUTF8", "--no-locale", "-N"));
    Files.writeString(
        directory.resolve("data/pg_hba.conf"),
        "host all postgres,+trusted 127.0.0.1/32 trust\nhostssl all all 127.0.0.1/32 scram-sha-256 clientcert=verify-full\n");
    start();
    execute("CREATE ROLE trusted; CREATE ROLE " + USERNAME + " LOGIN");
    changePassword(FIRST_PASSWORD);
  }

  @Override
  List<String> createCommand() {
    return createUserCommand(
        "postgres",
        "-Ddata",
        "--port=" + tlsPort,
        "--listen_addresses=" + HOST,
        "--unix_socket_directories=",
        "--ssl=on",
        "--ssl_ca_file=../clients.crt",
        "--ssl_cert_file=../server.crt",
        "--ssl_key_file=../server.key");
  }

  @Override
  void checkReady() throws SQLException {
    execute("SELECT 1");
  }

  /** An immediate shutdown, after which the server recovers from its write-ahead log. */
  @Override
  String getStopSignal() {
    return "QUIT";
  }

  @Override
  void changePassword(String password) throws SQLException {
    execute("ALTER ROLE " + USERNAME + " PASSWORD $$" + password + "$$");
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/postgres?user=postgres&sslmode=disable".formatted(HOST, tlsPort));
  }

  void execute(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /**
   * Restarts the server about 2,000 transaction ids before the wraparound limit of PostgreSQL 14
   * and later. A table without its file keeps the emergency vacuum from raising that limit.
   */
  void restartNearWraparound() throws Exception {
    execute("CREATE TABLE unfrozen AS SELECT 1");
    execute(
        "UPDATE pg_class SET relfrozenxid = datfrozenxid FROM pg_database WHERE relname = 'unfrozen' AND datname = 'postgres'");
    execute("CHECKPOINT");
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT pg_relation_filepath('unfrozen')")) {
      row.next();
      Files.delete(directory.resolve("data").resolve(row.getString(1)));
    }
    stop();
    long nextTransactionId = (1L << 31) - 3_001_000;
    String statusSegment = "of=data/pg_xact/%04X".formatted(nextTransactionId >> 20);
    runProgram(createUserCommand("dd", "if=/dev/zero", statusSegment, "bs=8192", "count=32"));
    runProgram(createUserCommand("pg_resetwal", "-f", "-x" + nextTransactionId, "data"));
    start();
  }

  Map<String, Object> createSink(String table) {
    Map<String, Object> sink = createAccess("postgres", "postgres");
    sink.putAll(Map.of("address", HOST + ":" + tlsPort, "database", "postgres", "table", table));
    return sink;
  }

  /** PostgreSQL refuses to run as root. */
  private static List<String> createUserCommand(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
    }
    command.add(findProgram(program));
    command.addAll(List.of(arguments));
    return command;
  }
}
