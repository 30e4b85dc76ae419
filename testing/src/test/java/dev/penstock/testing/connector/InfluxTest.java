package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** A cluster between InfluxDB's client and InfluxDB. Each test's pipeline has its own database. */
class InfluxTest {
  private static final String TIME = "2026-03-02T08:00:00Z";
  private static final Map<String, String> READING =
      Map.of("meter", "string", "time", "timestamp", "kwh", "double");
  private static final Map<String, Object> NO_STEP = Map.of("filter", "true");

  @AutoClose private static InfluxServer influx;
  @AutoClose private static ClusterApi cluster;
  @AutoClose private static final HttpClient CLIENT = HttpClient.newHttpClient();

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    influx = new InfluxServer();
    cluster = new ClusterApi(directory);
  }

  @Test
  void storesEveryOutputOfALargeRequestWithoutTimes() throws Exception {
    createPipeline(
        "large",
        Map.of("meter", "string", "n", "int"),
        Map.of("explode", Map.of("values", "[n, n]", "as", "kwh")));
    sendRecords(
        "large", IntStream.range(0, 20_000).mapToObj(n -> Map.of("meter", "m", "n", n)).toList());
    waitUntilCount("large", 40_000);
  }

  @Test
  void keepsReadingsApartByTheirDeclaredTagsAndReplacesACorrectedOne() throws Exception {
    Map<String, String> schema = new HashMap<>(READING);
    schema.putAll(Map.of("channel", "int?", "export", "bool?", "phase", "string?"));
    createPipeline("tagged", schema, List.of(NO_STEP), "steps", "channel", "export", "phase");
    List<Map<String, ?>> tagSets =
        List.of(
            Map.of(),
            Map.of("channel", 0),
            Map.of("channel", 1),
            Map.of("export", true),
            Map.of("export", false),
            Map.of("phase", ""),
            Map.of("phase", "L1"),
            Map.of("phase", "L\\"));
    List<Map<String, Object>> records = new ArrayList<>();
    for (int kwh : List.of(900, 1)) {
      for (Map<String, ?> tags : tagSets) {
        records.add(new HashMap<>(tags));
        records.getLast().putAll(Map.of("meter", "m", "time", TIME, "kwh", kwh));
      }
    }
    sendRecords("tagged", records);

    waitUntil(() ->
        assertThat(influx.queryRows("tagged", "SELECT sum(kwh) FROM penstock").at("/0/1").asInt(0))
            .isEqualTo(tagSets.size()));
    assertThat(
            influx.queryRows(
                "tagged", "SELECT kwh FROM penstock WHERE channel = '1' OR export = 'true'"))
        .hasSize(2);
  }

  @Test
  void replacesACorrectedReadingBehindASort() throws Exception {
    createPipeline("sorted", READING, Map.of("sort", Map.of("time", "time", "lateness", "2s")));
    sendRecords("sorted", List.of(Map.of("meter", "m", "time", TIME, "kwh", 900)));
    waitUntilCount("sorted", 1);
    String body =
        """
        {"meter": "m", "time": "2026-03-02T08:00:00Z", "kwh": 9}
        {"meter": "m", "time": "2026-03-02T08:15:00Z", "kwh": 1}
        """;
    assertThat(cluster.postRecords("sorted.in", 2, body).statusCode()).isEqualTo(200);

    waitUntil(() ->
        assertThat(influx.queryRows("sorted", "SELECT sum(kwh) FROM penstock").at("/0/1").asInt(0))
            .isEqualTo(10));
  }

  @Test
  void storesAZeroPaddedTime() throws Exception {
    String time = "1970-01-21T12:00:00Z";
    createPipeline("padded", READING, NO_STEP);
    sendRecords("padded", List.of(Map.of("meter", "m", "time", time, "kwh", 1)));
    waitUntilCount("padded", 1);
    assertThat(influx.queryRows("padded", "SELECT kwh FROM penstock WHERE time = '" + time + "'"))
        .hasSize(1);
  }

  @Test
  void keepsKeysApartWhateverTheirTypeOrCharacters() throws Exception {
    createPipeline(
        "numbers", Map.of("meter", "int", "time", "timestamp", "kwh", "double"), NO_STEP);
    sendReadings("numbers", List.of(17, 18, 19));
    List<String> keys =
        List.of(
            "",
            "a",
            "a\\17",
            "a\\18",
            "a\\",
            "b\\",
            "a\\,b",
            "a,b",
            "a\\\\b",
            "a\nb",
            "a\nc",
            "a b=\"c\"",
            "é");
    createPipeline("texts", READING, NO_STEP);
    sendReadings("texts", keys);
    createPipeline("dropped", READING, Map.of("drop", List.of("meter")));
    sendReadings("dropped", keys);

    waitUntilCount("numbers", 3);
    waitUntilCount("texts", keys.size());
    waitUntilCount("dropped", keys.size());
    assertThat(
            influx
                .queryRows("numbers", "SELECT meter FROM penstock WHERE \"_key\"::tag = '18'")
                .at("/0/1")
                .asInt())
        .isEqualTo(18);
  }

  @Test
  void keepsKeysApartThatEqualTheValueOfAnotherField() throws Exception {
    List<Map<String, ?>> records =
        List.of(
            Map.of("meter", 7, "feeder", "7", "phase", "1", "time", TIME, "kwh", 1.5),
            Map.of("meter", 1, "feeder", "7", "phase", "1", "time", TIME, "kwh", 1.5));
    Map<String, String> schema =
        Map.of(
            "meter",
            "int",
            "feeder",
            "string",
            "phase",
            "string",
            "time",
            "timestamp",
            "kwh",
            "double");
    createPipeline("kept", schema, NO_STEP);
    createPipeline("withheld", schema, Map.of("drop", List.of("meter")));
    createPipeline("copied", schema, Map.of("set", Map.of("name", "string(meter)")));
    for (var entry : Map.of("kept", "_key", "withheld", "_series", "copied", "name").entrySet()) {
      String pipeline = entry.getKey();
      String expectedTag = entry.getValue();
      sendRecords(pipeline, records);
      waitUntilCount(pipeline, 2);
      assertThat(
              influx
                  .queryRows(pipeline, "SHOW TAG KEYS")
                  .valueStream()
                  .map(row -> row.path(0).asString()))
          .containsExactlyInAnyOrder("feeder", "phase", expectedTag);
    }
  }

  @Test
  void storesAnOptionalTimeAndEscapedNames() throws Exception {
    createPipeline(
        "names",
        Map.of(
            "meter",
            "string",
            "time",
            "timestamp?",
            "kwh",
            "double",
            "a b,c=d",
            "int",
            "site name",
            "string"),
        NO_STEP);
    sendRecords(
        "names",
        List.of(
            Map.of("meter", "m", "time", TIME, "kwh", 1, "a b,c=d", 7, "site name", "x y"),
            Map.of("meter", "m", "kwh", 2, "a b,c=d", 8, "site name", "x y")));
    waitUntilCount("names", 2);
    assertThat(
            influx.queryRows(
                "names", "SELECT \"a b,c=d\", \"site name\" FROM penstock WHERE kwh = 1"))
        .hasToString("[[\"" + TIME + "\",7,\"x y\"]]");
  }

  @ParameterizedTest
  @CsvSource({
    "sliding, partial",
    "unbounded, windowStart windowEnd",
    "untimed, time windowStart windowEnd"
  })
  void storesEverySlidingWindow(String pipeline, String droppedFields) throws Exception {
    createWindowPipeline(
        pipeline, "15m", Map.of("drop", List.of(droppedFields.split(" "))), "steps");
    sendReadingsAtMinutes(pipeline, IntStream.range(0, 24).map(hour -> 60 * hour));

    waitUntilCount(pipeline, 92);
    assertThat(influx.queryRows(pipeline, "SHOW SERIES").size()).isLessThanOrEqualTo(8);
  }

  @Test
  void storesEveryLateRecordThatHasItsWindowsTime() throws Exception {
    createWindowPipeline("late", "2h", Map.of("set", Map.of("time", "windowStart")), "steps:late");
    sendReadingsAtMinutes("late", IntStream.concat(IntStream.of(600), IntStream.range(0, 100)));

    waitUntilCount("late", 100);
    assertThat(influx.queryRows("late", "SHOW SERIES").size()).isEqualTo(1);
    assertThat(
            influx
                .queryRows(
                    "late",
                    "SELECT count(kwh) FROM penstock WHERE time_ = '%1$s' AND time >= '%1$s' AND time < '%1$s' + 10ms"
                        .formatted(TIME))
                .at("/0/1")
                .asInt(0))
        .isEqualTo(100);
  }

  @Test
  void storesBothPartsOfASplitWindowInOneSeriesAlthoughTheirTimesAreEqual() throws Exception {
    createWindowPipeline("split", "2h", NO_STEP, "steps");
    sendReadingsAtMinutes("split", IntStream.of(0));
    createWindowPipeline("split", "2h", Map.of("filter", "kwh > 0.0"), "steps");
    String body =
        """
        {"meter": "m", "time": "2026-03-02T08:00:00Z", "kwh": 2}
        {"meter": "m", "time": "2026-03-02T18:00:00Z", "kwh": 0}
        """;
    assertThat(cluster.postRecords("split.in", 2, body).statusCode()).isEqualTo(200);

    waitUntilCount("split", 2);
    assertThat(influx.queryRows("split", "SHOW SERIES")).hasSize(1);
  }

  @Test
  void acceptsTheWritesOfInfluxClients() throws Exception {
    createPipeline("clients", READING, NO_STEP);
    String token = cluster.getClusterFile().token();
    influx.runProgram(
        List.of(
            ExternalServer.findProgram("influx"),
            "-host=" + getUri("").getHost(),
            "-port=" + getUri("").getPort(),
            "-username=any",
            "-password=" + token,
            "-database=clients.in",
            "-precision=s",
            "-execute=INSERT energy,meter=a kwh=1.5 1772438400"));
    String path = "/api/v2/write?org=any&bucket=clients.in&precision=ms";
    assertThat(postText(path, "Token " + token, "energy,meter=b kwh=2 1772438400000").statusCode())
        .isEqualTo(204);
    waitUntil(() ->
        assertThat(influx.queryRows("clients", "SELECT meter, kwh FROM penstock"))
            .hasToString("[[\"%1$s\",\"a\",1.5],[\"%1$s\",\"b\",2]]".formatted(TIME)));

    assertThat(postText(path, "Token unknown", "energy,meter=c kwh=2 1").statusCode())
        .isEqualTo(401);
    assertThat(postText(path, "Token " + token, "energy,meter=c kwh=\"x\" 1").body())
        .contains("\"message\":\"line 1, field 'kwh'");
    String defaultPath = "/write?db=clients.in";
    assertThat(
            postText(
                    defaultPath,
                    "Token " + token,
                    "energy,meter=c kwh=3 60000000000\nenergy,meter=c kwh=3 1772438400000\nenergy,meter=d kwh=3 1772438400")
                .body())
        .contains("precision", "dropped=2");
    waitUntil(() ->
        assertThat(influx.queryRows("clients", "SELECT kwh FROM penstock WHERE kwh = 3"))
            .hasToString("[[\"1970-01-01T00:01:00Z\",3]]"));
    assertThat(postText("/write?db=in", "Token " + token, "").body()).contains("an ingestor's id");
    assertThat(postText(path, "Token " + token, "# DMLenergy,meter=c kwh=2 1").body())
        .contains("--data-binary");
  }

  @Test
  void storesTheValidLinesOfAWriteAndReportsTheOthers() throws Exception {
    createPipeline("partial", READING, NO_STEP);
    String lines = "e,meter=a kwh=1 1772438400000000000\ne,meter=b kwh=\ne,meter=c kwh=1";
    var response =
        postText("/write?db=partial.in", "Token " + cluster.getClusterFile().token(), lines);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("\"error\":\"partial write: line 2", "dropped=1");
    waitUntilCount("partial", 2);
  }

  private static void createPipeline(
      String name, Map<String, String> schema, Map<String, Object> step) throws Exception {
    createPipeline(name, schema, List.of(step), "steps");
  }

  private static void createPipeline(
      String name, Map<String, String> schema, List<?> steps, String emitterInput, String... tags)
      throws Exception {
    cluster.applyChange(
        Map.of(
            name + ".in", Map.of("kind", "ingestor", "key", "meter", "schema", schema),
            name + ".steps", Map.of("kind", "junction", "inputs", List.of("in"), "steps", steps),
            name + ".out",
                Map.of(
                    "kind",
                    "emitter",
                    "inputs",
                    List.of(emitterInput),
                    "format",
                    "influx",
                    "tags",
                    List.of(tags),
                    "sink",
                    Map.of("type", "http", "url", influx.createDatabase(name)))));
  }

  private static void createWindowPipeline(
      String name, String slide, Map<String, ?> lastStep, String emitterInput) throws Exception {
    Map<String, ?> window =
        Map.of(
            "time",
            "time",
            "size",
            "2h",
            "slide",
            slide,
            "aggregates",
            Map.of("kwh", Map.of("sum", "kwh")));
    createPipeline(name, READING, List.of(Map.of("window", window), lastStep), emitterInput);
  }

  private static void sendReadingsAtMinutes(String pipeline, IntStream minutes) {
    sendRecords(
        pipeline,
        minutes
            .mapToObj(minute -> Instant.parse(TIME).plusSeconds(60L * minute))
            .map(time -> Map.of("meter", "m", "time", time.toString(), "kwh", 1.5))
            .toList());
  }

  private static void sendReadings(String pipeline, List<?> keys) {
    sendRecords(
        pipeline,
        keys.stream().map(key -> Map.of("meter", key, "time", TIME, "kwh", 1.5)).toList());
  }

  private static void sendRecords(String pipeline, List<?> records) {
    String body =
        records.stream()
            .map(JsonMapper.shared()::writeValueAsString)
            .collect(Collectors.joining("\n"));
    waitUntil(() ->
        assertThat(cluster.postRecords(pipeline + ".in", 1, body).statusCode()).isEqualTo(200));
  }

  private static void waitUntilCount(String database, int expectedCount) {
    waitUntil(() ->
        assertThat(
                influx.queryRows(database, "SELECT count(kwh) FROM penstock").at("/0/1").asInt(0))
            .as(cluster.getError(database + ".out"))
            .isEqualTo(expectedCount));
  }

  private static URI getUri(String path) {
    return URI.create(cluster.getClusterFile().getServer("control-1").url() + path);
  }

  private static HttpResponse<String> postText(String path, String authorization, String body)
      throws Exception {
    return CLIENT.send(
        HttpRequest.newBuilder(getUri(path))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", authorization)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
