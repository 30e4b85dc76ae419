package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Provenance;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.Schema;
import dev.penstock.testing.KnownBugs;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A PostgreSQL sink with {@code upsertKey}, against a real server. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class PostgresUpsertTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false),
          new Field("windowStart", FieldType.TIMESTAMP, false),
          new Field("wh", FieldType.INT, false),
          new Field("version", FieldType.INT, false));

  private final ConnectorRegistry registry = new ConnectorRegistry(new SecretResolver("", null));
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
  void keepsTheHighestVersionThroughARedelivery() throws Exception {
    SinkConnection sink = openSink("versions", "meter", "windowStart");
    deliverRecords(sink, createRecords(0, "/w~1", 10, 1), false);
    deliverRecords(sink, createRecords(0, "/w~1.10", 30, 10), false);
    deliverRecords(sink, createRecords(0, "/w~1.9", 20, 9), false);
    assertThat(readRows("versions")).isEqualTo("1-0/w~1.10 30");

    assertThat(deliverRecords(sink, createRecords(7, "/late", 1, 0), false))
        .singleElement()
        .extracting(RecordFailure::error)
        .asString()
        .contains("route 'late'");
    assertThat(readRows("versions")).isEqualTo("1-0/w~1.10 30");

    deliverRecords(sink, createRecords(8, "/w~1", 40, 1), false);
    assertThat(readRows("versions")).as("after a state reset").isEqualTo("1-8/w~1 40");
    sink.close();
  }

  @Test
  void keepsTheLatestRecordOfAKey() throws Exception {
    SinkConnection sink = openSink("latest", "meter");
    deliverRecords(sink, createRecords(8, "", 10, 5, 20, 3, 30, 1), false);
    deliverRecords(sink, createRecords(9, "", 20, 3), false);
    deliverRecords(sink, createRecords(8, "", 11, 5), true);
    assertThat(readRows("latest")).isEqualTo("1-10 30");

    deliverRecords(sink, createRecords(10, "", 31, 1), true);
    assertThat(readRows("latest")).isEqualTo("1-10 31");
    sink.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          skipping | RETURN CASE TG_OP WHEN 'INSERT' THEN NEW END          | 1 | 1-8 10
          keeping  | RETURN CASE TG_OP WHEN 'INSERT' THEN NEW ELSE OLD END | 1 | 1-8 10
          negating | NEW.wh = -abs(NEW.wh); RETURN NEW                     | 0 | 1-8 -11
          stamping | NEW.version = random() * 1e15; RETURN NEW | 0 | 1-8 11
          """)
  void failsOnlyTheReplayedRecordsThatATriggerSkips(
      String table, String body, int expectedFailureCount, String expectedRows) throws Exception {
    SinkConnection sink = openSink(table, "meter");
    server.execute(
        """
        CREATE FUNCTION run_%1$s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %2$s; END $$;
        CREATE TRIGGER t BEFORE INSERT OR UPDATE ON %1$s FOR EACH ROW EXECUTE FUNCTION run_%1$s()
        """
            .formatted(table, body));
    deliverRecords(sink, createRecords(8, "", 10, 1), false);

    assertThat(deliverRecords(sink, createRecords(7, "", 5, 1), true)).as("older").isEmpty();
    assertThat(deliverRecords(sink, createRecords(8, "", 11, 1), true))
        .hasSize(expectedFailureCount);
    assertThat(readRows(table)).isEqualTo(expectedRows);
    sink.close();
  }

  @ParameterizedTest
  @CsvSource({
    "dead_letter, 0, 1-8 80",
    "before_row, 8, 1-8 80",
    "over_row, 9, 1-3 30",
    "rebuilt, -1, 1-3 30"
  })
  void replacesTheRowOfALaterRecordOnlyIfTheReplayCoversIt(
      String table, long endNumber, String expectedRows) throws Exception {
    SinkConnection sink = openSink(table, "meter", "windowStart");
    deliverRecords(sink, createRecords(8, "", 80, 1), false);

    assertThat(deliverRecords(sink, createRecords(3, "", 30, 1), true, endNumber)).isEmpty();

    assertThat(readRows(table)).isEqualTo(expectedRows);
    sink.close();
  }

  @Test
  void resetsAFormerResetColumnThatARecordLacks() throws Exception {
    openSink("reverted", "meter").close();
    server.execute(
        "ALTER TABLE reverted ADD cost bigint; INSERT INTO reverted (_id, meter, cost) VALUES ('1-0', 'a', 10)");
    ObjectNode definition = defineEmitter("reverted", "meter").get("sink").asObject();
    definition.putObject(SinkConnection.FORMER_RESETS_PROPERTY).put("cost", true);
    SinkConnection sink = registry.openSink("out", definition);

    deliverRecords(sink, createRecords(1, "", 5, 1), false);

    assertThat(readRows("reverted WHERE cost IS NULL")).isEqualTo("1-1 5");
    sink.close();
  }

  @Test
  void keepsTheRowsOfABacklogFromBeforeAKeyFieldWasReplaced() throws Exception {
    openSink("replaced", "meter", "wh").close();
    server.execute(
        "ALTER TABLE replaced ADD period serial; CREATE UNIQUE INDEX ON replaced (meter, period)");
    ObjectNode definition = defineEmitter("replaced", "meter", "period").get("sink").asObject();
    definition.putArray(SinkConnection.FORMER_KEYS_PROPERTY).addArray().add("meter").add("wh");
    SinkConnection sink = registry.openSink("out", definition);

    deliverRecords(sink, createRecords(0, "", 10, 1, 20, 1), false);

    assertThat(readRows("replaced").split(",", -1)).containsExactlyInAnyOrder("1-0 10", "1-1 20");
    sink.close();
  }

  @Test
  void setsAColumnThatWasUnsharedInTheRevisionOfABacklog() throws Exception {
    openSink("was_shared", "meter").close();
    server.execute("INSERT INTO was_shared (_id, meter, version) VALUES ('1-9', 'a', 9)");
    ObjectNode definition = defineEmitter("was_shared", "meter").get("sink").asObject();
    definition.putObject(SinkConnection.FORMER_UNSHARED_PROPERTY).put("wh", true);
    SinkConnection sink = registry.openSink("out", definition);

    deliverRecords(sink, createRecords(3, "", 10, 3), false);

    assertThat(readRows("was_shared WHERE version = 9")).isEqualTo("1-9 10");
    sink.close();
  }

  /** The emitter with the suffix /p.alarms lacks {@code wh}, and /p.new is unknown. */
  @ParameterizedTest
  @CsvSource({
    "no_suffix, '', 230",
    "step_suffixes, /0/late/w~1.2/@z, 230",
    "emitter_suffix, /3/p.highs, 230",
    "input_suffix, /p.highs/3, 230",
    "narrow_writer, /p.highs/p.alarms, 190",
    "unknown_writer, /p.new, 190"
  })
  void keepsTheNewerValueOnlyIfTheWriterOfTheRowHasTheField(
      String table, String suffix, int expectedValue) throws Exception {
    SinkConnection sink = openSharedSink(table);
    server.execute(
        "INSERT INTO %s (_id, meter, wh) VALUES ('1-9%s', 'a', 230)".formatted(table, suffix));

    deliverRecords(sink, createRecords(3, "/p.lows", 190, 1), false);

    assertThat(readRows(table)).isEqualTo("1-9" + suffix + " " + expectedValue);
    sink.close();
  }

  @Test
  void keepsTheNewerValueAfterAnEmitterWithoutTheFieldHasWrittenTheRow() throws Exception {
    SinkConnection sink = openSharedSink("overlap");
    deliverRecords(sink, createRecords(9, "", 230, 1), false);
    server.execute("UPDATE overlap SET _id = '1-10/p.alarms'");

    deliverRecords(sink, createRecords(3, "/p.lows", 190, 1), false);

    String rows = readRows("overlap");
    sink.close();
    KnownBugs.expectFailure("guards10-1", () -> assertThat(rows).endsWith(" 230"));
  }

  private SinkConnection openSharedSink(String table) throws Exception {
    openSink(table, "meter").close();
    ObjectNode definition = defineEmitter(table, "meter").get("sink").asObject();
    definition.putObject(SinkConnection.UNSHARED_FIELDS_PROPERTY).put("wh", true);
    ObjectNode writers = definition.putObject(SinkConnection.ROW_WRITERS_PROPERTY).putObject("0");
    writers.putObject("");
    writers.putObject("/p.highs");
    writers.putObject("/p.alarms").put("wh", true);
    return registry.openSink("out", definition);
  }

  @Test
  void insertsABacklogFromBeforeTheFirstUpsertKeyByItsIds() throws Exception {
    openSink("first_key", "_id").close();
    server.execute("ALTER TABLE first_key ADD slot bigint, ADD UNIQUE (meter, slot)");
    ObjectNode definition = defineEmitter("first_key", "meter", "slot").get("sink").asObject();
    definition.putArray(SinkConnection.FORMER_KEYS_PROPERTY).addArray();
    SinkConnection sink = registry.openSink("out", definition);

    deliverRecords(sink, createRecords(0, "", 10, 1, 20, 1), false);
    deliverRecords(sink, createRecords(0, "", 10, 1, 20, 1), false);

    assertThat(readRows("first_key").split(",", -1)).containsExactlyInAnyOrder("1-0 10", "1-1 20");
    sink.close();
  }

  @ParameterizedTest
  @CsvSource({"other_path, /p.actual, false", "other_route, '', true"})
  void keepsTheLaterRowOfAnotherEmitterInAReplay(String table, String suffix, boolean isMarked)
      throws Exception {
    openSink(table, "meter", "windowStart").close();
    ObjectNode definition = defineEmitter(table, "meter", "windowStart").get("sink").asObject();
    if (isMarked) {
      definition.putObject(SinkConnection.UNSHARED_FIELDS_PROPERTY);
    }
    SinkConnection sink = registry.openSink("out", definition);
    deliverRecords(sink, createRecords(8, suffix, 80, 1), false);

    assertThat(deliverRecords(sink, createRecords(3, "", 30, 1), true, 9)).isEmpty();

    assertThat(readRows(table)).endsWith(" 80");
    sink.close();
  }

  @Test
  void setsTheUnsharedColumnsOfARowFromALaterRecord() throws Exception {
    openSink("shared", "meter").close();
    server.execute("INSERT INTO shared (_id, meter, version) VALUES ('1-9', 'a', 9)");
    ObjectNode definition = defineEmitter("shared", "meter").get("sink").asObject();
    definition.putObject(SinkConnection.UNSHARED_FIELDS_PROPERTY).put("wh", true);
    SinkConnection sink = registry.openSink("out", definition);

    assertThat(deliverRecords(sink, createRecords(3, "", 10, 3), false)).isEmpty();
    assertThat(readRows("shared WHERE version = 9")).isEqualTo("1-9 10");

    assertThat(deliverRecords(sink, createRecords(3, "", 11, 3), true)).hasSize(1);
    assertThat(deliverRecords(sink, createRecords(12, "", 20, 12), false)).isEmpty();
    assertThat(readRows("shared WHERE version = 12")).isEqualTo("1-12 20");
    sink.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          both_keys | ADD channel bigint, ADD UNIQUE (meter, channel)
          migrated  | ADD channel bigint NOT NULL DEFAULT 1, ADD UNIQUE (meter, channel), DROP CONSTRAINT migrated_pkey
          """)
  void upsertsRecordsFromBeforeAFieldWasAddedToTheKey(String table, String migration)
      throws Exception {
    openSink(table, "meter").close();
    server.execute("ALTER TABLE %s %s".formatted(table, migration));
    ObjectNode definition = defineEmitter(table, "meter", "channel").get("sink").asObject();
    definition.putArray(SinkConnection.FORMER_KEYS_PROPERTY).addArray().add("meter");
    SinkConnection sink = registry.openSink("out", definition);

    deliverRecords(sink, createRecords(0, "", 10, 1), false);
    deliverRecords(sink, createRecords(1, "", 20, 1, 30, 1), false);

    assertThat(readRows(table)).isEqualTo("1-2 30");
    sink.close();
  }

  @Test
  void replacesAHigherVersionAfterARepartitioningAndAReset() throws Exception {
    SinkConnection sink = openSink("reset", "meter", "windowStart");
    deliverRecords(sink, createRecords(5, "", 30, 3), false);
    deliverRecords(sink, createRecords(new Origin(2, 0, 1, 0), "", 40, 1), false);
    assertThat(readRows("reset")).isEqualTo("2-0 40");
    sink.close();
  }

  @Test
  void ordersThePartitionsOfVersionsByTheirRevision() throws Exception {
    SinkConnection sink = openSink("revised", "meter", "windowStart");
    server.execute("ALTER TABLE revised ADD _revision bigint");
    deliverRecords(sink, createRecords(5, "", 30, 3), false);
    deliverRecords(sink, createRecords(new Origin(2, 0, 1, 0), "", 20, 2), false);
    assertThat(readRows("revised")).as("a redelivery").isEqualTo("1-5 30");
    deliverRecords(sink, createRecords(new Origin(2, 1, 2, 0), "", 40, 1), false);
    assertThat(readRows("revised")).as("after a state reset").isEqualTo("2-1 40");
    sink.close();
  }

  @Test
  void failsAReplayedRecordWhoseRowIsFromAnotherPartition() throws Exception {
    SinkConnection sink = openSink("unordered", "meter");
    deliverRecords(sink, createRecords(5, "", 30, 1), false);
    assertThat(deliverRecords(sink, createRecords(new Origin(2, 0, 2, 0), "", 40, 1, 50, 1), true))
        .singleElement()
        .satisfies(failure -> {
          assertThat(failure.id()).isEqualTo("2-1");
          assertThat(failure.error()).contains("another partition");
        });
    assertThat(readRows("unordered")).isEqualTo("1-5 30");
    assertThat(deliverRecords(sink, createRecords(4, "", 20, 1), true)).isEmpty();
    sink.close();
  }

  @Test
  void commitsNothingAfterItsLeaseHasEnded() throws Exception {
    SinkConnection sink = openSink("fenced", "meter");
    deliverRecords(sink, sortRecords(createRecords(0, "", 100, 1)), false);
    AtomicBoolean hasLease = new AtomicBoolean(true);
    try (Connection successor = server.connect();
        Statement statement = successor.createStatement()) {
      successor.setAutoCommit(false);
      statement.execute("UPDATE fenced SET _id = '1-2', wh = 300");
      Records stale = sortRecords(createRecords(1, "", 200, 1));
      sink.send(new SinkConnection.Delivery(stale, "json", false, _ -> {}, hasLease::get));
      while (!statement.executeQuery("SELECT FROM pg_locks WHERE NOT granted").next()) {
        Thread.sleep(5);
      }
      hasLease.set(false);
      successor.commit();
    }
    // It follows the stale record's attempt on the connection.
    assertThat(deliverRecords(sink, createRecords(7, "/late", 1, 0), false)).hasSize(1);
    assertThat(readRows("fenced")).isEqualTo("1-2 300");
    sink.close();
  }

  @Test
  void keepsTheLastArrivalBehindAKeyedRelay() throws Exception {
    SinkConnection sink = openSink("rekeyed", "meter");
    for (Records records : List.of(createRecords(9, "", 96, 1), createRecords(3, "", 100, 1))) {
      deliverRecords(sink, addProvenance(records, Provenance.Kind.RECORD, _ -> 1), false);
    }
    assertThat(readRows("rekeyed")).isEqualTo("1-3 100");
    sink.close();
  }

  @Test
  void ordersTheCopiesOfOneRecordInAReplay() throws Exception {
    SinkConnection sink = openSink("copies", "meter");
    deliverRecords(sink, createRecords(5, "/9", 9, 1), false);
    assertThat(deliverRecords(sink, createRecords(5, "/10", 10, 1), true)).isEmpty();
    assertThat(deliverRecords(sink, createRecords(5, "/2", 2, 1), true)).isEmpty();
    assertThat(deliverRecords(sink, createRecords(5, "/other", 3, 1), true)).hasSize(1);
    assertThat(readRows("copies")).isEqualTo("1-5/10 10");
    sink.close();
  }

  @Test
  void failsAReplayedRecordThatASortMayHavePutBeforeItsRow() throws Exception {
    SinkConnection sink = openSink("sorted", "meter");
    deliverRecords(sink, sortRecords(createRecords(5, "", 10, 1)), false);
    assertThat(deliverRecords(sink, sortRecords(createRecords(6, "", 9, 1)), true)).hasSize(1);
    assertThat(deliverRecords(sink, sortRecords(createRecords(5, "", 11, 1)), true)).isEmpty();
    assertThat(readRows("sorted")).isEqualTo("1-5 11");
    sink.close();
  }

  @Test
  void storesAnIntervalThatALateReadHasCorrected() throws Exception {
    SinkConnection sink = openSink("resampled", "meter", "windowStart");
    assertThat(deliverRecords(sink, createRecords(5, "/late/0", 900, 2), false)).isEmpty();
    assertThat(deliverRecords(sink, createRecords(6, "/late/0", 1, 0), false)).hasSize(1);
    assertThat(readRows("resampled")).isEqualTo("1-5/late/0 900");
    sink.close();
  }

  @Test
  void keepsTheHigherVersionWithinOneBatch() throws Exception {
    SinkConnection sink = openSink("batched", "meter", "windowStart");
    server.execute("ALTER TABLE batched ADD _revision bigint");
    Records records = createRecords(0, "", 20, 2, 10, 1);
    deliverRecords(sink, addProvenance(records, Provenance.Kind.RECORD, row -> 1 + row), false);
    assertThat(readRows("batched")).isEqualTo("1-0 20");
    sink.close();
  }

  @Test
  void replacesTheRowOfAnAbandonedRestore() throws Exception {
    SinkConnection sink = openSink("restored", "meter");
    long number = RestoreEpoch.MIN_RESTORED_NUMBER + (1L << 50);
    deliverRecords(sink, createRecords(number, "", 10, 1), false);
    deliverRecords(sink, createRecords(number - 1, "", 9, 1), false);
    assertThat(readRows("restored")).as("a redelivery").endsWith(" 10");
    deliverRecords(sink, createRecords(number - (1L << 45), "", 20, 1), false);
    assertThat(readRows("restored")).as("a second restore").endsWith(" 20");
    deliverRecords(sink, createRecords(7, "", 30, 1), false);
    assertThat(readRows("restored")).as("the original cluster").endsWith(" 30");
    sink.close();
  }

  private static Records sortRecords(Records records) {
    return addProvenance(records, Provenance.Kind.SORTED_RECORD, _ -> 1);
  }

  private static Records addProvenance(
      Records records, Provenance.Kind kind, IntToLongFunction partitionIds) {
    return new Records(
        records.origin(),
        records.batch(),
        records.originRows(),
        records.keys(),
        records.suffixes(),
        Provenance.fromRows(
            IntStream.range(0, records.getRowCount())
                .mapToObj(row ->
                    new Provenance.Row(
                        partitionIds.applyAsLong(row),
                        records.getRecordNumber(row),
                        1,
                        0,
                        0,
                        false,
                        0,
                        kind,
                        0))
                .toList()));
  }

  @Test
  void refusesAKeyWithoutAnIndexOrAField() throws Exception {
    openSink("other", "meter").close();
    assertThat(registry.checkEmitter(defineEmitter("other", "meter", "wh"), SCHEMA))
        .singleElement()
        .asString()
        .contains("unique index on exactly the columns [meter, wh]");
    assertThat(registry.validateEmitter(defineEmitter("other", "site"), SCHEMA))
        .singleElement()
        .asString()
        .contains("Unknown field 'site'");
    assertThat(registry.validateEmitter(defineEmitter("other"), SCHEMA))
        .singleElement()
        .asString()
        .contains("upsertKey");
  }

  private SinkConnection openSink(String table, String... key) throws Exception {
    server.execute(
        "CREATE TABLE %s (_id text, meter text, \"windowStart\" timestamptz, wh bigint, version bigint, PRIMARY KEY (\"%s\"))"
            .formatted(table, String.join("\", \"", key)));
    return registry.openSink("out", defineEmitter(table, key).get("sink"));
  }

  private String readRows(String table) throws Exception {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      ResultSet row =
          statement.executeQuery("SELECT string_agg(_id || ' ' || wh, ',') FROM " + table);
      row.next();
      return row.getString(1);
    }
  }

  private JsonNode defineEmitter(String table, String... key) {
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
            table,
            "upsertKey",
            List.of(key));
    return JsonMapper.shared().valueToTree(Map.of("sink", sink));
  }

  /** {@code pairs} alternate between a record's {@code wh} and its {@code version}. */
  private static Records createRecords(long firstRecordNumber, String suffix, long... pairs) {
    return createRecords(new Origin(1, firstRecordNumber, 1, 0), suffix, pairs);
  }

  private static Records createRecords(Origin origin, String suffix, long... pairs) {
    List<List<Object>> rows = new ArrayList<>();
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, pairs.length);
    for (int i = 0; i < pairs.length; i += 2) {
      rows.add(List.of("a", 0L, pairs[i], pairs[i + 1]));
      suffixes.appendValue(suffix);
    }
    Batch batch = Batch.fromRows(SCHEMA, rows);
    return Records.of(origin, batch, batch.columns().getFirst())
        .withSuffixes((BytesColumn) suffixes.build());
  }

  private static List<RecordFailure> deliverRecords(
      SinkConnection sink, Records records, boolean isReplay) throws Exception {
    return deliverRecords(sink, records, isReplay, 0);
  }

  private static List<RecordFailure> deliverRecords(
      SinkConnection sink, Records records, boolean isReplay, long endNumber) throws Exception {
    CompletableFuture<List<RecordFailure>> outcome = new CompletableFuture<>();
    SinkConnection.Delivery delivery =
        new SinkConnection.Delivery(records, "json", false, outcome::complete);
    sink.send(isReplay ? delivery.asReplay(() -> false, endNumber) : delivery);
    return outcome.get();
  }
}
