package dev.penstock.connectors.postgres;

import dev.penstock.client.protocol.Codecs;
import dev.penstock.client.protocol.HostAddresses;
import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.session.SessionSink;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Encoder;
import dev.penstock.core.format.OutputBuffer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLWarning;

/**
 * Writes each chunk in one transaction: COPY into a temporary table, then an INSERT that skips the
 * ids that the table has. After a chunk without such an id, large chunks are copied straight into
 * the table, which is twice as fast, until one fails.
 *
 * <p>Before a transaction commits, while it holds its lock on the table, it checks that the columns
 * still have the types through which its values were converted.
 *
 * <p>A server that pauses before its commit holds locks on its ids, so a writer that waits for a
 * lock ends such sessions.
 */
final class PostgresWriter implements SessionSink.Writer {
  private static final int COPY_STEP_ROW_COUNT = 2048;
  private static final int MIN_DIRECT_ROW_COUNT = 2048;
  private static final String LOCK_TIMEOUT_STATE = "55P03";
  private static final String TRANSIENT_STATE = "40001";

  /** The generic data exception, for a value that the server would round or skip without one. */
  private static final String DATA_EXCEPTION_STATE = "22000";

  /** COPY into a table with row-level security fails with this. */
  private static final String UNSUPPORTED_STATE = "0A000";

  private static final String TERMINATE_STALLED_WRITERS =
      """
      SELECT pg_catalog.pg_terminate_backend(pid) FROM pg_catalog.pg_stat_activity
      WHERE application_name = 'penstock' AND usename = session_user
        AND datname = pg_catalog.current_database() AND wait_event = 'ClientRead'
        AND backend_xid IS NOT NULL AND state_change < pg_catalog.now() - interval '500 ms'
        AND pid IN (SELECT pid FROM pg_catalog.pg_locks
          WHERE relation = pg_catalog.to_regclass(?) AND mode = 'RowExclusiveLock' AND granted)
      """;

  /** How often the table's persistence, triggers and indexes are read again. */
  private static final long TABLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final Duration WARNING_DURATION = Duration.ofHours(1);

  /**
   * An exiting backend commits the removal of the staging table. Nothing could end its wait for a
   * standby, so the session's commits are local, except after {@link #TRANSACTION_SETUP}. The
   * driver starts in the JVM's time zone, which can differ between servers.
   */
  private static final String SESSION_SETUP =
      """
      SET synchronous_commit = local; SET lock_timeout = '500ms'; SET client_min_messages = warning;
      SET default_transaction_isolation = 'read committed'; SET TimeZone = 'UTC'; COMMIT
      """;

  /** Applies the server's current setting, or {@code on} for {@code off}, until the commit. */
  private static final String TRANSACTION_SETUP =
      """
      SET LOCAL synchronous_commit TO DEFAULT;
      SELECT pg_catalog.set_config('synchronous_commit',
        coalesce(nullif(pg_catalog.current_setting('synchronous_commit'), 'off'), 'on'), true)
      """;

  /** The table as it was last read, prepared for records of {@code schema}. */
  private record Target(
      TargetTable table,
      Schema schema,
      ColumnPrecision precision,
      TimeText timeTexts,
      String insertStatement) {}

  private final SessionThread.Session session;
  private final Connection connection;
  private final BackendTracker backends;
  private final ConnectionRecycler recycler;
  private final String tableName;
  private final PostgresSettings settings;
  private final InetSocketAddress address;
  private final OutputBuffer buffer = new OutputBuffer();
  private @Nullable Target target;
  private long tableReadNanos;
  private @Nullable String directStatement;
  private boolean expectsDuplicates = true;

  private PostgresWriter(
      SessionThread.Session session,
      Connection connection,
      PostgresSettings settings,
      InetSocketAddress address,
      BackendTracker backends,
      ConnectionRecycler recycler) {
    this.recycler = recycler;
    this.backends = backends;
    this.session = session;
    this.connection = connection;
    tableName = settings.quoteTable();
    this.settings = settings;
    this.address = address;
  }

  static SessionSink.Writer open(
      SessionThread.Session session, BackendTracker backends, ConnectionRecycler recycler)
      throws SQLException, InterruptedException, UnknownHostException {
    PostgresSettings settings = PostgresSettings.read(session.getProperties());
    recycler.prepareConnection(settings);
    InetSocketAddress address = HostAddresses.resolveAddress(settings.address());
    Connection connection;
    try {
      connection = settings.connect(session.getCredentials(), settings.access().timeout());
    } catch (SQLException e) {
      recycler.recordFailure(e);
      reportServerFailure(address, e);
      throw e;
    }
    recycler.recordConnection();
    try {
      backends.replaceBackend(connection);
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    return new PostgresWriter(session, connection, settings, address, backends, recycler);
  }

  @Override
  public void writeChunk(Chunk chunk) throws SQLException, SessionSink.RejectedException {
    try {
      writeOrReject(chunk);
    } catch (SQLException e) {
      reportServerFailure(address, e);
      throw e;
    }
  }

  private static void reportServerFailure(InetSocketAddress address, SQLException error) {
    if (ErrorClassifier.isServerUnavailable(error)) {
      HostAddresses.reportFailure(address);
    }
  }

  private void writeOrReject(Chunk chunk) throws SQLException, SessionSink.RejectedException {
    Set<String> classifiedStates = new HashSet<>();
    while (true) {
      Target current = prepareTarget(chunk.getSchema());
      try {
        checkValues(current, chunk);
        if (chunk.hasPendingOriginals()
            && current.table.upsertKey().isEmpty()
            && current.table.hasCompositeKey(current.schema)) {
          session.reportFailure(
              new SQLException(
                  "The emitter's backlog from before the change could add second rows for these ids to table %s, whose unique index has further columns; let it drain, or reprocess it, and then replay"
                      .formatted(tableName)));
        } else if (tryWriteRows(current, chunk)) {
          return;
        }
      } catch (SQLException e) {
        if (!ErrorClassifier.isDataError(e)) {
          throw e;
        }
        connection.rollback();
        if (checkColumns(current)) {
          if (chunk.getRowCount() > 1 || !classifiedStates.add(e.getSQLState())) {
            connection.rollback();
            throw new SessionSink.RejectedException(chunk, e);
          }
          // A repair of the table since the error hides its cause, so the error must recur.
          if (ErrorClassifier.isTableWide(
              connection, current.table, chunk.selectRecords().getFirst().batch(), e)) {
            throw e;
          }
          connection.rollback();
        }
      }
      session.checkCurrent();
    }
  }

  @Override
  public boolean checkExpired(long lastWriteNanos) {
    return recycler.checkExpired(lastWriteNanos, () -> ConnectionLimits.isReached(connection));
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private void checkValues(Target current, Chunk chunk) throws SQLException {
    if (settings.allowsRounding()) {
      return;
    }
    List<Batch> batches = chunk.selectRecords().stream().map(Records::batch).toList();
    String change =
        batches.stream()
            .map(current.precision::findChangedValue)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (change == null && current.timeTexts.hasChecks()) {
      change =
          callWithTimeout(chunk, () -> current.timeTexts.findChangedValue(connection, batches))
              .orElse(null);
    }
    if (change != null) {
      throw new SQLException(change, DATA_EXCEPTION_STATE);
    }
    for (Batch batch : batches) {
      if (ColumnPrecision.hasNanoseconds(current.table, batch)) {
        session.reportWarning(
            "PostgreSQL rounds timestamps to microseconds, and some have nanoseconds; use a text column, or set allowRounding",
            WARNING_DURATION);
      }
    }
  }

  /** Returns whether the columns are unchanged. Otherwise it rolls back and forgets the table. */
  private boolean checkColumns(Target current) throws SQLException {
    if (TargetTable.readColumns(connection, tableName).equals(current.table.columns())) {
      return true;
    }
    connection.rollback();
    target = null;
    return false;
  }

  /** Returns false if the chunk must be written again. */
  private boolean tryWriteRows(Target current, Chunk chunk) throws SQLException {
    String direct =
        expectsDuplicates || chunk.isCorrection() || chunk.getRowCount() < MIN_DIRECT_ROW_COUNT
            ? null
            : directStatement;
    try {
      executeSql(connection, TRANSACTION_SETUP);
      Map<String, String> errorsById = Map.of();
      if (direct == null) {
        copyRows(chunk, TargetTable.formatStagingCopy(chunk.getSchema()));
        if (!current.table.upsertKey().isEmpty()) {
          errorsById =
              KeyedUpsert.upsertRows(connection, session.getProperties(), current.table, chunk);
        } else if (chunk.isCorrection()) {
          errorsById = correctRows(current, chunk);
        } else {
          expectsDuplicates = executeSql(connection, current.insertStatement) < chunk.getRowCount();
        }
      } else {
        copyRows(chunk, direct);
      }
      if (!checkColumns(current)) {
        return false;
      }
      if (expectsDuplicates && !chunk.isCorrection() && current.table.upsertKey().isEmpty()) {
        reportConflicts(current);
      }
      // While this holds its row locks, no successor writes them. One may have done so before.
      if ((chunk.isCorrection() || !settings.upsertKey().isEmpty()) && !chunk.isPermitted()) {
        throw new SQLException("The emitter's lease has ended before the commit", TRANSIENT_STATE);
      }
      commitTransaction();
      chunk.setErrors(errorsById);
      return true;
    } catch (SQLException e) {
      boolean isLockTimeout = LOCK_TIMEOUT_STATE.equals(e.getSQLState());
      if (connection.isClosed() || (direct == null && !isLockTimeout)) {
        throw e;
      }
      connection.rollback();
      expectsDuplicates = true;
      if (isLockTimeout && backends.canReadActivity()) {
        terminateStalledWriters();
      } else if (UNSUPPORTED_STATE.equals(e.getSQLState())) {
        directStatement = null;
      }
      return false;
    }
  }

  /** The server reports success, with a warning, if its wait for the standby was canceled. */
  private void commitTransaction() throws SQLException {
    connection.clearWarnings();
    connection.commit();
    for (SQLWarning next = connection.getWarnings(); next != null; next = next.getNextWarning()) {
      if (next instanceof PSQLWarning warning
          && "SyncRepWaitForLSN".equals(warning.getServerErrorMessage().getRoutine())) {
        throw new SQLException("The commit is not replicated", warning);
      }
    }
  }

  /** Their transactions roll back, and a writer that was only slow sends its rows again. */
  private void terminateStalledWriters() throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(TERMINATE_STALLED_WRITERS)) {
      statement.setString(1, tableName);
      statement.execute();
    }
    connection.commit();
  }

  /**
   * Replaces the rows with the staged ids, and returns the error of each that may remain wrong. If
   * {@code chunk} cannot report those, it fails if one is known to differ.
   */
  private Map<String, String> correctRows(Target current, Chunk chunk) throws SQLException {
    RowCorrection correction =
        RowCorrection.applyCorrections(
            connection, session.getProperties(), current.table, current.schema);
    if (chunk.acceptsFailures() || correction.errorsById().isEmpty()) {
      return correction.errorsById();
    }
    if (correction.certainError() != null) {
      throw new SQLException(correction.certainError(), DATA_EXCEPTION_STATE);
    }
    Map.Entry<String, String> sample = correction.errorsById().entrySet().iterator().next();
    session.reportWarning(
        "%d reprocessed records may not have corrected their rows, such as %s: %s"
            .formatted(correction.errorsById().size(), sample.getKey(), sample.getValue()),
        WARNING_DURATION);
    return Map.of();
  }

  private void reportConflicts(Target current) throws SQLException {
    // A trigger may have changed the values.
    long count = current.table.hasTriggers() ? 0 : countConflicts(current);
    if (count > 0) {
      session.reportWarning(
          "Skipped %d records whose _id is in table %s with other values; replay them to replace such rows"
              .formatted(count, tableName),
          WARNING_DURATION);
    }
  }

  /** The query locks every partition, and a warning is no reason to wait for one. */
  private long countConflicts(Target current) throws SQLException {
    String query = current.table.formatConflictQuery(current.schema);
    if (query == null) {
      return 0;
    }
    Savepoint start = connection.setSavepoint();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet row = statement.executeQuery(query);
      return row.next() ? row.getLong(1) : 0;
    } catch (SQLException e) {
      if (!LOCK_TIMEOUT_STATE.equals(e.getSQLState())) {
        throw e;
      }
      connection.rollback(start);
      return 0;
    }
  }

  /** Creates the staging table anew if the table or the records' schema has changed. */
  private Target prepareTarget(Schema schema) throws SQLException {
    Target known = target != null && target.schema.equals(schema) ? target : null;
    if (known != null && System.nanoTime() - tableReadNanos < TABLE_LIFETIME_NANOS) {
      return known;
    }
    connection.setAutoCommit(false);
    if (!backends.canReadActivity()) {
      executeSql(connection, "SET idle_in_transaction_session_timeout = '10s'");
    }
    executeSql(connection, SESSION_SETUP);
    TargetTable table =
        TargetTable.read(connection, settings)
            .forRecords(
                schema, session.getProperties().readValue(SinkConnection.FORMER_KEYS_PROPERTY));
    tableReadNanos = System.nanoTime();
    if (known != null && known.table.equals(table)) {
      return known;
    }
    List<String> mismatches = table.listMismatches(schema);
    if (!mismatches.isEmpty()) {
      throw new SQLException(String.join("; ", mismatches));
    }
    // This commit also awaits the replication of rows that an earlier session has left unconfirmed.
    executeSql(connection, TRANSACTION_SETUP);
    executeSql(
        connection,
        "DROP TABLE IF EXISTS %s; %s"
            .formatted(TargetTable.STAGING_TABLE, table.formatStagingStatement(schema)));
    commitTransaction();

    // No timeout ends a paused COPY, so it may lock rows only if a successor can end it.
    directStatement =
        backends.canReadActivity() && table.upsertKey().isEmpty()
            ? table.formatCopyStatement(schema)
            : null;
    target =
        new Target(
            table,
            schema,
            new ColumnPrecision(table, schema),
            new TimeText(table, schema),
            table.formatInsertStatement(schema));
    return target;
  }

  private void copyRows(Chunk chunk, String statement) throws SQLException {
    callWithTimeout(chunk, () -> sendRows(chunk, statement));
  }

  /**
   * The driver's timeout covers only reads. So this writes on a virtual thread, whose interruption
   * closes the socket on which it is blocked, also under TLS.
   */
  private <T> T callWithTimeout(Chunk chunk, Callable<T> transfer) throws SQLException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<T> copy = executor.submit(transfer);
      try {
        return session.waitFor(copy);
      } finally {
        copy.cancel(true);
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof SQLException cause ? cause : new SQLException(e.getCause());
    } catch (TimeoutException | InterruptedException | RuntimeException e) {
      connection.abort(Runnable::run);
      session.checkCurrent();
      throw new SQLException("Cannot copy " + chunk.describeRecords(), e);
    }
  }

  /** Sends the rows in steps, so that the server parses one while the next is encoded. */
  private long sendRows(Chunk chunk, String statement) throws SQLException {
    Encoder encoder = Codecs.getEncoder("csv", chunk.getSchema());
    buffer.reset();
    encoder.encodeBody(List.of(), buffer);
    int headerLength = buffer.size();
    CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(statement);
    List<Records> parts = chunk.selectRecords();
    for (int start = 0, end = 0; start < parts.size(); start = end) {
      for (int rowCount = 0; end < parts.size() && rowCount < COPY_STEP_ROW_COUNT; end++) {
        rowCount += parts.get(end).getRowCount();
      }
      buffer.reset();
      encoder.encodeBody(parts.subList(start, end), buffer);
      copy.writeToCopy(buffer.getArray(), headerLength, buffer.size() - headerLength);
    }
    return copy.endCopy();
  }

  /** Returns the number of rows that the first statement has changed. */
  static int executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }
}
