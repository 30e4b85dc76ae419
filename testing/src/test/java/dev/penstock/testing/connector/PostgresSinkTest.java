package dev.penstock.testing.connector;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.penstock.client.protocol.Codecs;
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
import dev.penstock.core.format.DecodeOptions;
import java.io.StringReader;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import tools.jackson.databind.json.JsonMapper;

/** The PostgreSQL sink against a real server. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class PostgresSinkTest {
  private final ConnectorRegistry registry = new ConnectorRegistry(new SecretResolver("", null));
  private final List<Records> records = ConnectorBenchmark.createRecords(100_000);
  private PostgresServer server;
  private long nextRecordNumber;
  private boolean isCorrection;
  private boolean isReplay;
  private final AtomicBoolean hasPendingOriginals = new AtomicBoolean();
  private String username;
  private List<String> resetColumns;

  @BeforeAll
  void startServer() throws Exception {
    server = new PostgresServer();
  }

  @BeforeEach
  void resetOptions() {
    isCorrection = false;
    isReplay = false;
    hasPendingOriginals.set(false);
    username = "postgres";
    resetColumns = List.of();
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
  void endsTheSessionOfAServerThatPausedAfterALaterStatement() throws Exception {
    ConnectorBenchmark.createTable(server, "idle");
    try (Connection paused = server.connect()) {
      paused.setClientInfo("ApplicationName", "penstock");
      paused.setAutoCommit(false);
      paused
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY \"idle\" (_id) FROM STDIN", new StringReader(records.getFirst().getId(0)));
      paused.createStatement().execute("SELECT 1");
      SinkConnection sink = openSink("idle");
      deliverRecords(sink, records.subList(0, 1));
      sink.close();
    }
    assertThat(countRows("idle")).isEqualTo(1000);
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "double|numeric(10)|4.0|0.4",
        "double|numeric(10,2)|1.25|1.255",
        "double|real|230.1|230.123456789",
        "int|real|16777216|16777217",
        "int|double precision|9007199254740992|9007199254740993",
        "double|tenths|0.1|0.15",
        "string|numeric(10,1)|\"1.5\"|\"1.55\"",
        "timestamp|timestamptz(0)|\"2026-03-02T10:00:00Z\"|\"2026-03-02T10:00:00.6Z\"",
        "string|numeric(10,1)|\".2\"|\".26\"",
        "string|timestamptz(0)|\"2026-12-31T23:59:59.0+02:00\"|\"2026-12-31T23:59:59.7Z\"",
        "string|timestamp|\"2026-01-01T10:00:00Z\"|\"2026-01-01T10:00:00+02:00\"",
        "string|timestamp|\"2026-01-01 10:00 PM\"|\"2026-01-01 10:00 Europe/Paris\"",
        "string|date|\"2026-01-01T00:00:00+00:00\"|\"2026-01-01T00:30:00\"",
        "string|time(1)|\"10:00:00.5\"|\"10:00:00.55\"",
        "string|time|\"10:00\"|\"2026-01-01 10:00\"",
        "string|interval(0)|\"PT1S\"|\"PT1.5S\"",
        "string|interval hour to minute|\"01:02\"|\"01:02:03\"",
        "string|interval day|\"5\"|\"PT36H\"",
        "string|interval day to hour|\"1 2\"|\"1 2:30\"",
        "string|interval(0)|\"2000 ms\"|\"700 ms\"",
        "string|timestamp|\"2026-01-01 10:00:00 Etc/UTC\"|\"20260101 100000+02\"",
        "string|timestamp|\"Fri Jan 8 10:00:00 2027\"|\"Fri Jan 8 10:00:00 2027 +0200\"",
        "string|date|\"1/8/2027 12:00:00 AM\"|\"2026-01-01t10:00:00z\"",
        "string|time|\"100000\"|\"100000+02\"",
        "string|timetz(0)|\"10:00:00+02\"|\"10:00:00.5+02\"",
        "string|date[]|\"{2026-01-01, NULL}\"|\"{2026-01-01 10:00}\"",
        "string|varchar(3)[]|\"{abc , def}\"|\"{\\\"abc \\\"}\"",
        "string|money|\"1.230\"|\"1.239\"",
        "string|real[]|\"{1.5,NULL}\"|\"{1,16777217}\"",
        "string|varchar(2)|\"a \"|\"a  \"",
        "string|name|\"a\"|\"0123456789012345678901234567890123456789012345678901234567890123\""
      })
  void rejectsOnlyAValueThatItsColumnWouldChange(
      String fieldType, String columnType, String keptJson, String changedJson) throws Exception {
    server.execute(
        "DROP TABLE IF EXISTS narrow; DROP DOMAIN IF EXISTS tenths; CREATE DOMAIN tenths AS numeric(5,1); CREATE TABLE narrow (_id text UNIQUE, value %s)"
            .formatted(columnType));
    SinkConnection sink = openSink("narrow");
    assertThat(sendValues(sink, fieldType, keptJson, changedJson, keptJson).get())
        .singleElement()
        .extracting(RecordFailure::error)
        .asString()
        .contains("\"value\"", "allowRounding");
    sink.close();
    assertThat(countRows("narrow")).isEqualTo(2);

    SinkConnection rounding = openSink("narrow", true);
    assertThat(sendValues(rounding, fieldType, changedJson).get()).isEmpty();
    rounding.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "double|numeric(10,1)|numeric(14,4)|1.2345|0",
        "int|smallint|bigint|40000|0",
        "double|numeric(14,4)|numeric(10,1)|1.2345|1"
      })
  void followsAnAlteredColumnAtOnce(
      String fieldType, String oldType, String newType, String value, int expectedRejectionCount)
      throws Exception {
    server.execute(
        "DROP TABLE IF EXISTS altered; CREATE TABLE altered (_id text UNIQUE, value %s)"
            .formatted(oldType));
    SinkConnection sink = openSink("altered");
    assertThat(sendValues(sink, fieldType, "1").get()).isEmpty();
    server.execute("ALTER TABLE altered ALTER value TYPE " + newType);
    assertThat(sendValues(sink, fieldType, value).get()).hasSize(expectedRejectionCount);
    sink.close();
    assertThat(countRows("altered WHERE value <> 1"))
        .isEqualTo(countRows("altered WHERE value = " + value))
        .isEqualTo(1 - expectedRejectionCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE broken ADD extra serial; SELECT setval('broken_extra_seq', 2147483647)|reached maximum value",
        "ALTER TABLE broken ADD extra bigserial; ALTER TABLE broken ALTER extra TYPE smallint; SELECT setval('broken_extra_seq', 40000)|out of range",
        "ALTER TABLE broken ADD extra int DEFAULT 1 UNIQUE|duplicate key",
        "ALTER TABLE broken ADD extra int DEFAULT 1; ALTER TABLE broken ADD CHECK (extra > 1) NOT VALID|check constraint",
        "ALTER TABLE broken ADD extra int NOT NULL DEFAULT 1; ALTER TABLE broken ALTER extra DROP DEFAULT|NOT NULL"
      })
  void holdsBackRecordsDuringAnErrorOfTheWholeTable(String statement, String expectedError)
      throws Exception {
    server.execute(
        "DROP TABLE IF EXISTS broken; CREATE TABLE broken (_id text UNIQUE, value bigint CHECK (value > 0))");
    SinkConnection sink = openSink("broken");
    assertThat(sendValues(sink, "int", "1").get()).isEmpty();
    server.execute(statement);
    var outcome = sendValues(sink, "int", "2", "3", "-4");
    waitUntil(() -> assertThat(sink.getError()).contains(expectedError));
    server.execute("ALTER TABLE broken DROP extra");
    assertThat(outcome.get()).hasSize(1);
    sink.close();
    assertThat(countRows("broken")).isEqualTo(3);
  }

  /** The error has the code of an oversized row, and occurs on an open connection. */
  @Test
  void holdsBackRecordsAtTheWraparoundLimit() throws Exception {
    PostgresServer sharedServer = server;
    PostgresServer exhausted = new PostgresServer();
    server = exhausted;
    try {
      server.execute("CREATE TABLE wrapped (_id text UNIQUE, value bigint)");
      server.restartNearWraparound();
      SinkConnection sink = openSink("wrapped");
      assertThat(sendValues(sink, "int", "1").get()).isEmpty();
      assertThatThrownBy(() ->
              server.execute(
                  "DO $$ BEGIN SET client_min_messages TO error; LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$"))
          .hasMessageContaining("wraparound");

      var outcome = sendValues(sink, "int", "2", "3");

      waitUntil(() -> assertThat(outcome.isDone() || sink.getError() != null).isTrue());
      assertThat(outcome).isNotDone();
      waitUntil(() -> assertThat(sink.getError()).contains("wraparound"));
      sink.close();
    } finally {
      server = sharedServer;
      exhausted.close();
    }
  }

  @Test
  void rejectsAValueThatIsTooLargeForItsIndex() throws Exception {
    server.execute("CREATE TABLE indexed (_id text UNIQUE, value text UNIQUE)");
    SinkConnection sink = openSink("indexed");
    String largeValue = "\"" + new BigInteger(100_000, new Random(1)).toString(36) + "\"";
    assertThat(sendValues(sink, "string", "\"a\"", largeValue).get()).hasSize(1);
    sink.close();
    assertThat(countRows("indexed")).isEqualTo(1);
  }

  /** The default fails only on its first evaluation, like one that is repaired just after it. */
  @Test
  void keepsARecordIfTheTableIsRepairedBeforeItsErrorIsClassified() throws Exception {
    server.execute(
        "CREATE SEQUENCE attempts; CREATE TABLE repaired (_id text UNIQUE, value bigint, extra bigint DEFAULT 1 / (nextval('attempts') - 1))");
    SinkConnection sink = openSink("repaired");
    assertThat(sendValues(sink, "int", "1").get()).isEmpty();
    sink.close();
    assertThat(countRows("repaired")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "tsvector|NULL",
        "text|SELECT 1 INTO STRICT number WHERE NEW.value = 'a'",
        "text|IF NEW.value <> 'a' THEN RAISE SQLSTATE '45000'; END IF",
        "text|IF NEW.value <> 'a' THEN RAISE SQLSTATE 'U0001'; END IF",
        "text|ASSERT NEW.value = 'a'",
        "text|number := (SELECT generate_series(1, length(NEW.value)))"
      })
  void rejectsARecordOnWhichATypeOrATriggerFails(String columnType, String triggerStatement)
      throws Exception {
    String table = "checked" + nextRecordNumber;
    server.execute(
        """
        CREATE TABLE %1$s (_id text UNIQUE, value %2$s);
        CREATE FUNCTION check_%1$s() RETURNS trigger LANGUAGE plpgsql
          AS $$ DECLARE number int; BEGIN %3$s; RETURN NEW; END $$;
        CREATE TRIGGER checker BEFORE INSERT ON %1$s FOR EACH ROW EXECUTE FUNCTION check_%1$s()
        """
            .formatted(table, columnType, triggerStatement));
    SinkConnection sink = openSink(table);
    assertThat(sendValues(sink, "string", "\"a\"", "\"a:x\"", "\"a\"").get()).hasSize(1);
    sink.close();
    assertThat(countRows(table)).isEqualTo(2);
  }

  /** A value that the session has set survives a reload of the server's configuration. */
  @Test
  void setsSynchronousCommitInTheSessionAlthoughItIsOn() throws Exception {
    server.execute(
        """
        CREATE FUNCTION get_origin() RETURNS text LANGUAGE sql
          AS $$ SELECT source FROM pg_settings WHERE name = 'synchronous_commit' $$;
        CREATE TABLE pinned (_id text UNIQUE, value bigint, origin text DEFAULT get_origin());
        ALTER DATABASE postgres SET synchronous_commit = on
        """);
    SinkConnection sink = openSink("pinned");
    assertThat(sendValues(sink, "int", "1").get()).isEmpty();
    sink.close();
    server.execute("ALTER DATABASE postgres RESET synchronous_commit");
    assertThat(countRows("pinned WHERE origin = 'session'")).isEqualTo(1);
  }

  @Test
  void followsEachReloadOfSynchronousCommitButNeverToOff() throws Exception {
    server.execute(
        "CREATE TABLE reloaded (_id text UNIQUE, value text, mode text DEFAULT current_setting('synchronous_commit'))");
    SinkConnection sink = openSink("reloaded");
    for (String mode : List.of("local", "off", "local", "remote_apply", "local", "on")) {
      reloadSetting("synchronous_commit", mode);
      assertThat(sendValues(sink, "string", '"' + mode + '"').get()).isEmpty();
    }
    sink.close();
    assertThat(countRows("reloaded WHERE mode = replace(value, 'off', 'on')")).isEqualTo(6);
  }

  @Test
  void leavesNoBackendAfterATimeoutWithoutTheSynchronousStandby() throws Exception {
    username = "waiting";
    server.execute(
        "CREATE ROLE waiting LOGIN IN ROLE trusted; CREATE TABLE unreplicated (_id text UNIQUE, value bigint); GRANT ALL ON unreplicated TO waiting");
    SinkConnection sink = openSink("unreplicated", false, "1s");
    assertThat(sendValues(sink, "int", "1").get()).isEmpty();
    String waiters = "pg_stat_activity WHERE usename = 'waiting' AND wait_event = 'SyncRep'";
    var outcome = new AtomicReference<>(sendValues(sink, "int", "1"));
    reloadSetting("synchronous_standby_names", "absent");
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      // The setting takes effect when the checkpointer has read it.
      waitUntil(() -> {
        if (outcome.get().isDone()) {
          outcome.set(sendValues(sink, "int", "1"));
        }
        assertThat(countRows(waiters)).isPositive();
      });
      Set<Integer> processIds = new HashSet<>();
      waitUntil(() -> {
        for (ResultSet row = statement.executeQuery("SELECT pid FROM " + waiters); row.next(); ) {
          processIds.add(row.getInt(1));
        }
        assertThat(processIds).hasSizeGreaterThan(3);
      });
      waitUntil(() -> assertThat(countRows(waiters)).isOne());
      Set<Integer> canceledIds = new HashSet<>();
      waitUntil(() -> {
        for (ResultSet row =
                statement.executeQuery("SELECT pid, pg_cancel_backend(pid) FROM " + waiters);
            row.next(); ) {
          canceledIds.add(row.getInt(1));
        }
        assertThat(canceledIds.size() > 2 || outcome.get().isDone()).isTrue();
      });
      assertThat(outcome.get()).isNotDone();
    } finally {
      reloadSetting("synchronous_standby_names", "");
    }
    assertThat(outcome.get().get()).isEmpty();
    sink.close();
  }

  @Test
  void closesAnIdleConnectionAndReconnectsForTheNextRecord() throws Exception {
    createUserWithTable("idler", -1);
    SinkConnection sink = openSink("idler");
    assertThat(sendValues(sink, "int", "1").get()).isEmpty();
    await()
        .atMost(Duration.ofSeconds(25))
        .untilAsserted(
            () -> assertThat(countRows("pg_stat_activity WHERE usename = 'idler'")).isZero());
    assertThat(sink.getError()).isNull();
    assertThat(sendValues(sink, "int", "2").get()).isEmpty();
    sink.close();
    assertThat(countRows("idler")).isEqualTo(2);
  }

  @Test
  void releasesABusyConnectionIfTheServerRefusesAnother() throws Exception {
    createUserWithTable("limited", 1);
    long firstRecordNumber = nextRecordNumber;
    SinkConnection busy = openSink("limited");
    assertThat(sendValues(busy, "int", "1").get()).isEmpty();
    server.execute(
        "CREATE TABLE busy_backend AS SELECT pid FROM pg_stat_activity WHERE usename = 'limited'");
    SinkConnection refused = openSink("limited");
    var outcome = sendValues(refused, "int", "2");
    // The timeout is below the maximum age of a connection.
    await()
        .atMost(Duration.ofSeconds(25))
        .until(() -> {
          var _ = sendValues(busy, "int", "1");
          return countRows("pg_stat_activity JOIN busy_backend USING (pid)") == 0;
        });
    // The delays of both streams are random, so it may take many releases.
    await()
        .atMost(Duration.ofSeconds(90))
        .until(() -> {
          var _ = sendValues(busy, "int", "1");
          return outcome.isDone();
        });
    assertThat(outcome.get()).isEmpty();
    assertThat(sendValues(busy, "int", "3").get()).isEmpty();
    busy.close();
    refused.close();
    assertThat(countRows("limited")).isEqualTo(nextRecordNumber - firstRecordNumber);
  }

  /**
   * The gap between two sessions lets another server's stream connect, which retries every second.
   */
  @Test
  void waitsBeforeItReplacesAnOldConnectionAtTheLimit() throws Exception {
    createUserWithTable("saturated", 1);
    server.execute(
        "ALTER TABLE saturated ADD pid int DEFAULT pg_backend_pid(), ADD written timestamptz DEFAULT clock_timestamp()");
    SinkConnection busy = openSink("saturated");
    while (countRows("(SELECT DISTINCT pid FROM saturated) sessions") < 2) {
      assertThat(sendValues(busy, "int", "1").get()).isEmpty();
      Thread.sleep(100);
    }
    busy.close();
    assertThat(
            countRows(
                "(SELECT pid <> lag(pid) OVER w AS is_first, written - lag(written) OVER w AS gap FROM saturated WINDOW w AS (ORDER BY written)) gaps WHERE is_first AND gap > '1.4 s'"))
        .isOne();
  }

  /** Selects a new user, who may write to a new table of the same {@code name}. */
  private void createUserWithTable(String name, int connectionLimit) throws Exception {
    username = name;
    server.execute(
        "CREATE ROLE %1$s LOGIN CONNECTION LIMIT %2$d IN ROLE trusted; CREATE TABLE %1$s (_id text UNIQUE, value bigint); GRANT ALL ON %1$s TO %1$s"
            .formatted(name, connectionLimit));
  }

  @Test
  void writesAsAUserWhoMayNotReadTheActivity() throws Exception {
    username = "restricted";
    server.execute(
        "CREATE ROLE restricted LOGIN IN ROLE trusted; CREATE TABLE hidden (_id text UNIQUE, value bigint, idle text DEFAULT current_setting('idle_in_transaction_session_timeout')); GRANT ALL ON hidden TO restricted; REVOKE SELECT ON pg_stat_activity FROM PUBLIC");
    SinkConnection sink = openSink("hidden");
    try {
      assertThat(sendValues(sink, "int", "1").get()).isEmpty();
    } finally {
      sink.close();
      server.execute("GRANT SELECT ON pg_stat_activity TO PUBLIC");
    }
    assertThat(countRows("hidden WHERE idle = '10s'")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"_id", "_id, value"})
  void replacesARowWithItsCorrection(String key) throws Exception {
    server.execute(
        "DROP TABLE IF EXISTS corrected; CREATE TABLE corrected (_id text, _revision bigint, value bigint, UNIQUE (%s))"
            .formatted(key));
    assertThat(sendCorrections("corrected")).isEmpty();
    assertThat(countRows("corrected")).isEqualTo(3);
    assertThat(countRows("corrected WHERE value IN (1, 20, 30)")).isEqualTo(3);
  }

  @Test
  void readsAStringWithoutAnOffsetInUtcWhateverTheZoneOfTheJvm() throws Exception {
    server.execute("CREATE TABLE zoned (_id text UNIQUE, value timestamptz)");
    TimeZone defaultZone = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
    SinkConnection sink = openSink("zoned");
    try {
      assertThat(sendValues(sink, "string", "\"2026-03-01 10:00\"").get()).isEmpty();
    } finally {
      sink.close();
      TimeZone.setDefault(defaultZone);
    }
    assertThat(countRows("zoned WHERE value = '2026-03-01 10:00Z'")).isOne();
  }

  @Test
  void resetsOnlyTheDeclaredColumns() throws Exception {
    server.execute(
        "CREATE TABLE narrowed (_id text UNIQUE, value bigint, lost text, unit text DEFAULT 'kWh', earlier text, other text)");
    server.execute(
        "INSERT INTO narrowed VALUES ('%s', 1, 'x', 'x', 'x', 'x')"
            .formatted(Origin.getIdPrefix(4096) + nextRecordNumber));
    resetColumns = List.of("lost", "unit", "dropped", "value");
    assertThat(sendCorrections("narrowed")).isEmpty();
    assertThat(countRows("narrowed WHERE lost IS NULL AND unit = 'kWh'")).isEqualTo(3);
    assertThat(countRows("narrowed WHERE earlier = 'x' AND other = 'x'")).isOne();
  }

  @Test
  void movesAValueBetweenTwoColumnsOfOneCheck() throws Exception {
    server.execute(
        """
        CREATE TABLE moved (_id text UNIQUE, value bigint, lost bigint, CHECK (num_nonnulls(value, lost) = 1));
        INSERT INTO moved VALUES ('%s', NULL, 1)
        """
            .formatted(Origin.getIdPrefix(4096) + nextRecordNumber));
    resetColumns = List.of("lost");
    assertThat(sendCorrections("moved")).isEmpty();
    assertThat(countRows("moved WHERE lost IS NULL")).isEqualTo(3);
  }

  @Test
  void needsNoUpdateForAResetColumnThatHasItsDefault() throws Exception {
    resetColumns = List.of("lost");
    assertThat(repeatCorrectionWithoutUpdate("constant_default", "numeric(5, 2) DEFAULT 1"))
        .isEmpty();
  }

  @Test
  void needsNoUpdateForAKeptColumnThatHasAnEarlierValueOfItsDefault() throws Exception {
    var failures = repeatCorrectionWithoutUpdate("varying_default", "timestamptz DEFAULT now()");
    assertThat(failures).isEmpty();
  }

  private List<RecordFailure> repeatCorrectionWithoutUpdate(String table, String columnType)
      throws Exception {
    username = table;
    server.execute(
        """
        CREATE TABLE %1$s (_id text UNIQUE, value bigint, lost %2$s);
        CREATE USER %1$s IN ROLE trusted; GRANT SELECT, INSERT ON %1$s TO %1$s;
        INSERT INTO %1$s VALUES ('%3$s', 1)
        """
            .formatted(table, columnType, Origin.getIdPrefix(4096) + nextRecordNumber));
    isCorrection = true;
    SinkConnection sink = openSink(table);
    List<RecordFailure> failures = sendValues(sink, "int", "1", "2").get();
    sink.close();
    assertThat(countRows(table)).isEqualTo(2);
    return failures;
  }

  @Test
  void repairsMissingRowsInATableThatRefusesUpdates() throws Exception {
    server.execute(
        "CREATE TABLE published (_id text, value bigint, UNIQUE (_id, value)); CREATE PUBLICATION feed FOR TABLE published");
    isCorrection = true;
    SinkConnection sink = openSink("published");
    var outcome = sendValues(sink, "int", "1");
    waitUntil(() ->
        assertThat(outcome.isDone() || String.valueOf(sink.getError()).contains("ERROR")).isTrue());
    sink.close();
    assertThat(countRows("published")).isOne();
  }

  @Test
  void correctsARowThatTheUserMayNotUpdate() throws Exception {
    username = "inserter";
    isReplay = true;
    server.execute(
        """
        CREATE USER inserter IN ROLE trusted; CREATE TABLE insert_only (_id text UNIQUE, value bigint);
        GRANT INSERT, SELECT ON insert_only TO inserter
        """);

    List<RecordFailure> failures = sendCorrections("insert_only");

    expectFailure("J25", () -> assertThat(failures).isEmpty());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          blind_updater | SELECT (_id), UPDATE | false | 0 | 1, 20, 30
          blind_writer  | SELECT (_id)         | false | 2 | 1, 2, 30
          audited       | SELECT               | true  | 1 | 1, 2, 30
          plain_writer  | SELECT               | false | 1 | 1, 2, 30
          """)
  void addsMissingRowsInAReplayAndReportsEachRowThatItMayNotHaveCorrected(
      String table,
      String privileges,
      boolean hasTrigger,
      int expectedFailureCount,
      String expectedValues)
      throws Exception {
    username = table;
    isReplay = true;
    server.execute(
        """
        CREATE USER %1$s IN ROLE trusted; CREATE TABLE %1$s (_id text UNIQUE, value bigint);
        GRANT INSERT, %2$s ON %1$s TO %1$s
        """
            .formatted(table, privileges));
    if (hasTrigger) {
      server.execute(
          "CREATE TRIGGER t BEFORE UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()"
              .formatted(table));
    }
    assertThat(sendCorrections(table))
        .hasSize(expectedFailureCount)
        .allMatch(failure -> failure.error().contains("UPDATE"));
    assertThat(countRows("%s WHERE value IN (%s)".formatted(table, expectedValues))).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "routed|CREATE TRIGGER t BEFORE INSERT ON routed FOR EACH ROW EXECUTE FUNCTION redirect_routed()|inheritance children",
        "ruled|CREATE RULE r AS ON INSERT TO ruled DO INSTEAD NOTHING|rule"
      })
  void holdsBackRecordsIfInsertsBypassTheUniqueIndex(
      String table, String statement, String expectedError) throws Exception {
    createRedirectionTarget(table, "() INHERITS (%s)".formatted(table));
    server.execute(statement);
    SinkConnection sink = openSink(table);
    var outcome = sendValues(sink, "int", "2");
    waitUntil(() -> assertThat(sink.getError()).contains(expectedError));
    sink.close();
    assertThat(outcome).isNotDone();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          skips_update | UPDATE           | RETURN NULL                              | 1 | 1, 2, 30
          keeps_values | UPDATE           | RETURN OLD                               | 1 | 1, 2, 30
          only_inserts | INSERT OR UPDATE | RETURN CASE TG_OP WHEN 'INSERT' THEN NEW END | 1 | 1, 2, 30
          stamps_keeps | INSERT OR UPDATE | RETURN CASE TG_OP WHEN 'INSERT' THEN NEW ELSE OLD END | 1 | 1, 2, 30
          suppresses   | INSERT OR UPDATE | NEW.value = -abs(NEW.value); RETURN CASE WHEN TG_OP = 'INSERT' OR NEW <> OLD THEN NEW END | 0 | -1, -20, -30
          negates      | INSERT OR UPDATE | NEW.value = -abs(NEW.value); RETURN NEW  | 0 | -1, -20, -30
          """)
  void reportsOnlyTheCorrectionsThatATriggerSkips(
      String table, String events, String body, int expectedFailureCount, String expectedValues)
      throws Exception {
    isReplay = true;
    server.execute(
        """
        CREATE TABLE %1$s (_id text UNIQUE, value bigint);
        CREATE FUNCTION run_%1$s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %3$s; END $$;
        CREATE TRIGGER t BEFORE %2$s ON %1$s FOR EACH ROW EXECUTE FUNCTION run_%1$s()
        """
            .formatted(table, events, body));
    assertThat(sendCorrections(table)).hasSize(expectedFailureCount);
    assertThat(countRows("%s WHERE value IN (%s)".formatted(table, expectedValues))).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"hidden_null, NULL", "hidden_random, random()::text"})
  void reportsAResetThatAPolicySkips(String table, String defaultValue) throws Exception {
    username = table;
    isReplay = true;
    isCorrection = true;
    resetColumns = List.of("lost");
    server.execute(
        """
        CREATE USER %1$s IN ROLE trusted; CREATE TABLE %1$s (_id text UNIQUE, value bigint, lost text DEFAULT %2$s);
        INSERT INTO %1$s VALUES ('%3$s', 1, 'x'); GRANT ALL ON %1$s TO %1$s; ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY;
        CREATE POLICY inserts ON %1$s FOR INSERT WITH CHECK (true); CREATE POLICY selects ON %1$s FOR SELECT USING (true)
        """
            .formatted(table, defaultValue, Origin.getIdPrefix(4096) + nextRecordNumber));
    SinkConnection sink = openSink(table);
    assertThat(sendValues(sink, "int", "1", "2").get())
        .singleElement()
        .matches(failure -> failure.error().contains("policy"));
    sink.close();
  }

  @Test
  void reportsACorrectionThatATriggerRedirectsAndAddsNoSecondRow() throws Exception {
    createRedirectionTarget("forwarded", "(LIKE forwarded)");
    server.execute(
        "CREATE TRIGGER t BEFORE INSERT ON forwarded FOR EACH ROW EXECUTE FUNCTION redirect_forwarded()");
    assertThat(sendCorrections("forwarded"))
        .singleElement()
        .matches(failure -> failure.error().contains("redirects"));
    assertThat(countRows("forwarded_target")).isOne();
    assertThat(countRows("forwarded WHERE value IN (1, 30)")).isEqualTo(2);
  }

  @Test
  void correctsARowThatWasMovedToAnInheritanceChild() throws Exception {
    createRedirectionTarget("archived", "() INHERITS (archived)");
    server.execute(
        "INSERT INTO archived_target VALUES ('%s', 1)"
            .formatted(Origin.getIdPrefix(4096) + nextRecordNumber));
    isCorrection = true;
    SinkConnection sink = openSink("archived");
    assertThat(sendValues(sink, "int", "10", "20").get()).isEmpty();
    sink.close();
    assertThat(countRows("archived"))
        .isEqualTo(countRows("archived WHERE value >= 10"))
        .isEqualTo(2);
  }

  /**
   * Creates two tables, and a trigger function that redirects the values 2 and 20 to the second.
   */
  private void createRedirectionTarget(String table, String targetDefinition) throws Exception {
    server.execute(
        """
        CREATE TABLE %1$s (_id text UNIQUE, value bigint); CREATE TABLE %1$s_target %2$s;
        CREATE FUNCTION redirect_%1$s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF NEW.value NOT IN (2, 20) THEN RETURN NEW; END IF;
          INSERT INTO %1$s_target VALUES (NEW.*); RETURN NULL; END $$
        """
            .formatted(table, targetDefinition));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "CREATE POLICY other ON secured USING (owner = 'south')",
        "CREATE POLICY other ON secured FOR SELECT USING (value > 0)"
      })
  void rejectsARecordOnlyForAPolicyThatReadsItsFields(String tableWidePolicy) throws Exception {
    username = "tenant" + nextRecordNumber;
    server.execute(
        """
        DROP TABLE IF EXISTS secured; CREATE USER %1$s IN ROLE trusted;
        CREATE TABLE secured (_id text UNIQUE, value bigint, owner text DEFAULT 'north');
        GRANT ALL ON secured TO %1$s; ALTER TABLE secured ENABLE ROW LEVEL SECURITY; %2$s
        """
            .formatted(username, tableWidePolicy));
    SinkConnection sink = openSink("secured");
    var outcome = sendValues(sink, "int", "1", "-2", "3");
    waitUntil(() -> assertThat(sink.getError()).contains("row-level security"));
    server.execute("CREATE POLICY positive ON secured USING (value > 0)");
    assertThat(outcome.get()).hasSize(1);
    sink.close();
    assertThat(countRows("secured")).isEqualTo(2);
  }

  @Test
  void waitsForAMissingPartitionButRejectsATimeOutsideTheTablesRange() throws Exception {
    createPartitionedTable("yearly");
    SinkConnection sink = openSink("yearly");
    var outcome =
        sendValues(
            sink,
            "timestamp",
            "\"2021-03-02T00:00:00Z\"",
            "\"1999-01-01T00:00:00Z\"",
            "\"2200-01-01T00:00:00Z\"");
    waitUntil(() -> assertThat(sink.getError()).contains("no partition"));
    createPartition("yearly", 2021);
    assertThat(outcome.get()).hasSize(2);
    sink.close();
    assertThat(countRows("yearly_2021")).isOne();
  }

  @Test
  void writesNewAndRepeatedRowsWhileAnotherPartitionIsLocked() throws Exception {
    createPartitionedTable("vacuumed");
    createPartition("vacuumed", 2021);
    try (Connection holder = server.connect();
        Statement statement = holder.createStatement()) {
      holder.setAutoCommit(false);
      statement.execute("LOCK TABLE vacuumed_2020");
      SinkConnection sink = openSink("vacuumed");
      String time = "\"2021-03-02T00:00:00Z\"";
      assertThat(sendValues(sink, "timestamp", time).get()).isEmpty();
      nextRecordNumber--;
      assertThat(sendValues(sink, "timestamp", time, time).get()).isEmpty();
      sink.close();
    }
    assertThat(countRows("vacuumed")).isEqualTo(2);
  }

  private void createPartitionedTable(String table) throws Exception {
    server.execute(
        "CREATE TABLE %s (_id text, value timestamptz, UNIQUE (_id, value)) PARTITION BY RANGE (value)"
            .formatted(table));
    createPartition(table, 2020);
  }

  private void createPartition(String table, int year) throws Exception {
    server.execute(
        "CREATE TABLE %1$s_%2$d PARTITION OF %1$s FOR VALUES FROM ('%2$d-01-01') TO ('%3$d-01-01')"
            .formatted(table, year, year + 1));
  }

  @Test
  void delaysAReplayBehindItsBacklogOnlyIfAnIdCanHaveTwoRows() throws Exception {
    server.execute(
        "CREATE TABLE by_id (_id text UNIQUE, value bigint); CREATE TABLE by_both (_id text, value bigint, UNIQUE (_id, value))");
    isCorrection = true;
    isReplay = true;
    hasPendingOriginals.set(true);
    SinkConnection simple = openSink("by_id");
    assertThat(sendValues(simple, "int", "1").get()).isEmpty();
    simple.close();

    SinkConnection composite = openSink("by_both");
    var outcome = sendValues(composite, "int", "1");
    waitUntil(() ->
        assertThat(outcome.isDone() || String.valueOf(composite.getError()).contains("backlog"))
            .isTrue());
    assertThat(countRows("by_both")).isZero();
    hasPendingOriginals.set(false);
    assertThat(outcome.get()).isEmpty();
    composite.close();
  }

  @Test
  void rejectsACorrectionThatTheUserMayNotApply() throws Exception {
    username = "appender";
    server.execute(
        "CREATE ROLE appender LOGIN IN ROLE trusted; CREATE TABLE appended (_id text UNIQUE, value bigint); GRANT INSERT, SELECT ON appended TO appender");
    assertThat(sendCorrections("appended"))
        .singleElement()
        .extracting(RecordFailure::error)
        .asString()
        .contains("UPDATE");
    assertThat(countRows("appended WHERE value IN (1, 2, 30)")).isEqualTo(3);
  }

  /** The first backend stops reading at the first row, and the rest exceed the socket buffers. */
  @Test
  void replacesAConnectionThatStallsDuringACopyAndEndsItsBackend() throws Exception {
    server.execute(
        """
        CREATE SEQUENCE calls;
        CREATE DOMAIN stalling AS text
          CHECK (pg_sleep(CASE nextval('calls') WHEN 1 THEN 600 ELSE 0 END) IS NOT NULL);
        CREATE TABLE stalled (_id text UNIQUE, value stalling)
        """);
    SinkConnection sink = openSink("stalled", false, "2s");
    String[] values = new String[150];
    Arrays.fill(values, '"' + "x".repeat(100_000) + '"');
    assertThat(sendValues(sink, "string", values).get()).isEmpty();
    sink.close();
    assertThat(countRows("stalled")).isEqualTo(values.length);
    waitUntil(
        () -> assertThat(countRows("pg_stat_activity WHERE wait_event = 'PgSleep'")).isZero());
  }

  /** The first backend releases its advisory locks, as at a pooler's reset, and stays busy. */
  @Test
  void leavesAFormerBackendRunningWhoseSessionWasReset() throws Exception {
    server.execute(
        """
        CREATE SEQUENCE resets;
        CREATE DOMAIN resetting AS text CHECK (CASE nextval('resets')
          WHEN 1 THEN pg_advisory_unlock_all()::text || pg_sleep(600)::text ELSE '' END = '');
        CREATE TABLE pooled (_id text UNIQUE, value resetting)
        """);
    SinkConnection sink = openSink("pooled", false, "2s");
    assertThat(sendValues(sink, "string", "\"x\"").get()).isEmpty();
    sink.close();
    String sleepers = "pg_stat_activity WHERE wait_event = 'PgSleep'";
    assertThat(countRows(sleepers)).isOne();
    server.execute("SELECT pg_terminate_backend(pid) FROM " + sleepers);
  }

  @Test
  void warnsOfAKnownIdWithOtherValuesAndOfNanoseconds() throws Exception {
    server.execute("CREATE TABLE warned (_id text UNIQUE, value timestamptz)");
    SinkConnection sink = openSink("warned");
    for (String day : List.of("01", "01", "02")) {
      assertThat(sink.getWarning()).isNull();
      nextRecordNumber = 0;
      assertThat(sendValues(sink, "timestamp", "\"2026-03-%sT10:00:00Z\"".formatted(day)).get())
          .isEmpty();
    }
    assertThat(sink.getWarning()).startsWith("Skipped 1 records");
    assertThat(sendValues(sink, "timestamp", "\"2026-03-02T10:00:00.000000001Z\"").get()).isEmpty();
    assertThat(sink.getWarning()).contains("microseconds");
    sink.close();
  }

  /** Sends the values 1 and 2, and then 1, 20 and 30 as corrections from the same first id. */
  private List<RecordFailure> sendCorrections(String table) throws Exception {
    SinkConnection sink = openSink(table);
    assertThat(sendValues(sink, "int", "1", "2").get()).isEmpty();
    nextRecordNumber -= 2;
    isCorrection = true;
    List<RecordFailure> failures = sendValues(sink, "int", "1", "20", "30").get();
    sink.close();
    return failures;
  }

  /** A new backend has the value only after the server has signaled the running ones. */
  private void reloadSetting(String name, String value) throws Exception {
    server.execute("ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    server.execute("SELECT pg_reload_conf()");
    waitUntil(() ->
        assertThat(
                countRows(
                    "pg_settings WHERE name = '%s' AND setting = '%s'".formatted(name, value)))
            .isOne());
  }

  /** Sends a record with one field for each JSON text. */
  private CompletableFuture<List<RecordFailure>> sendValues(
      SinkConnection sink, String fieldType, String... values) {
    Schema schema =
        Schema.of(new Field("value", FieldType.valueOf(fieldType.toUpperCase(Locale.ROOT)), false));
    String json =
        Stream.of(values)
            .map(value -> "{\"value\":" + value + "}")
            .collect(Collectors.joining("\n"));
    Batch batch =
        Codecs.getDecoder("json", schema, DecodeOptions.DEFAULT)
            .decode(json.getBytes(StandardCharsets.UTF_8));
    Records part =
        Records.of(new Origin(4096, nextRecordNumber, 1, 0), batch, batch.columns().getFirst());
    nextRecordNumber += values.length;
    CompletableFuture<List<RecordFailure>> outcome = new CompletableFuture<>();
    sink.send(
        new SinkConnection.Delivery(
            part,
            "json",
            !isReplay,
            outcome::complete,
            SinkConnection.Permit.UNCONDITIONAL,
            null,
            null,
            isCorrection,
            isReplay ? hasPendingOriginals::get : null,
            0,
            null));
    return outcome;
  }

  private SinkConnection openSink(String table) {
    return openSink(table, false);
  }

  private SinkConnection openSink(String table, boolean allowsRounding) {
    return openSink(table, allowsRounding, "60s");
  }

  private SinkConnection openSink(String table, boolean allowsRounding, String timeout) {
    Map<String, Object> sink =
        Map.of(
            "type",
            "postgres",
            "address",
            ExternalServer.HOST + ":" + server.tlsPort,
            "database",
            "postgres",
            "username",
            username,
            "allowRounding",
            allowsRounding,
            "timeout",
            timeout,
            "resetColumns",
            resetColumns,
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
