package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/grid} for the 25 hours of a day on which the clocks go back. */
final class GridExampleTest extends ClusterFixture {
  private static final Path EXAMPLE = Path.of("../examples/grid");
  private static final Instant DAY_START = Instant.parse("2026-10-24T22:00:00Z");
  private static final int DAY_INTERVAL_COUNT = 100;

  /** The readings end after the lateness of the daily window. */
  private static final int INTERVAL_COUNT = DAY_INTERVAL_COUNT + 5;

  /** The last two intervals stay open. */
  private static final int COMPLETE_INTERVAL_COUNT = INTERVAL_COUNT - 2;

  private static final int INTERVALS_PER_REQUEST = 5;
  private static final int FEEDER_COUNT = 3;
  private static final int METERS_PER_FEEDER = 8;

  private long nextSequence;

  GridExampleTest() {
    super(4, 1);
  }

  @Test
  void passesItsOwnCases() {
    TestCluster.runPenstock("test", "-f", EXAMPLE.resolve("graph.yaml").toString());
  }

  @Test
  void computesExactResultsAcrossRestartsOfThePrimaries(@TempDir Path directory)
      throws IOException {
    Files.copy(EXAMPLE.resolve("meters.csv"), directory.resolve("meters.csv"));
    Path graph = directory.resolve("graph.yaml");
    Files.writeString(
        graph,
        Files.readString(EXAMPLE.resolve("graph.yaml"))
            .replace("http://127.0.0.1:9000/", sink.getUrl("")));
    cluster.runConfirmed("apply -f " + graph);

    // The substation is a whole day ahead of the meters.
    postLines(
        "grid.substation",
        IntStream.range(0, INTERVAL_COUNT).boxed().flatMap(GridExampleTest::formatSupplies));
    // Only t1 and t3 have three meters within 60 s, and m2 repeats its message.
    postLines(
        "outages.gasps",
        Stream.of(
            formatGasp(3, 61),
            formatGasp(1, 58),
            formatGasp(2, 59),
            formatGasp(2, 59),
            formatGasp(5, 0),
            formatGasp(6, 30),
            formatGasp(7, 61),
            formatGasp(9, 2),
            formatGasp(10, 3),
            formatGasp(11, 62)));
    postReadings(0, 30);
    String primary = cluster.getPrimary("grid.by-feeder");
    cluster.killServer(primary);
    postReadings(30, 60);
    cluster.restartServer(primary);
    cluster.waitUntilUp(primary);
    postReadings(60, 80);
    cluster.killServer(cluster.getPrimary("grid.load"));
    postReadings(80, INTERVAL_COUNT);

    List<String> loads = new ArrayList<>();
    List<String> losses = new ArrayList<>();
    List<String> days = new ArrayList<>();
    for (int feeder = 1; feeder <= FEEDER_COUNT; feeder++) {
      long dayWh = 0;
      for (int interval = 0; interval < COMPLETE_INTERVAL_COUNT; interval++) {
        String window = "f%d %s false ".formatted(feeder, getTime(interval));
        loads.add(window + METERS_PER_FEEDER + " " + sumFeederWh(feeder, interval));
        losses.add(window + (METERS_PER_FEEDER + 1) + " " + getLossWh(feeder, interval));
        dayWh += interval < DAY_INTERVAL_COUNT ? sumFeederWh(feeder, interval) : 0;
      }
      days.add(
          "f%d %s false %d %d"
              .formatted(feeder, DAY_START, METERS_PER_FEEDER * DAY_INTERVAL_COUNT, dayWh));
    }
    assertOutputs("load", loads, "feeder", "windowStart", "partial", "recordCount", "wh");
    assertOutputs("loss", losses, "feeder", "windowStart", "partial", "recordCount", "lossWh");
    assertOutputs("daily", days, "feeder", "windowStart", "partial", "recordCount", "wh");
    assertOutputs("outages", List.of("t1 m3", "t3 m11"), "transformer", "meter");
  }

  /** Compares each key's first deliveries in order. A copy that differed would count twice. */
  private void assertOutputs(String path, List<String> expected, String... fieldNames) {
    waitUntil("every output at " + path, () -> sink.countDistinctIds(path) >= expected.size());
    List<Map<String, String>> rows =
        sink.getRows(path).stream().map(RecordingSink.Row::fields).distinct().toList();
    assertThat(
            rows.stream()
                .sorted(Comparator.comparing(row -> row.get(fieldNames[0])))
                .map(row -> Stream.of(fieldNames).map(row::get).collect(Collectors.joining(" "))))
        .containsExactlyElementsOf(expected);
  }

  private void postReadings(int firstInterval, int endInterval) throws IOException {
    for (int first = firstInterval; first < endInterval; first += INTERVALS_PER_REQUEST) {
      postLines(
          "grid.meters",
          IntStream.range(first, first + INTERVALS_PER_REQUEST)
              .boxed()
              .flatMap(GridExampleTest::formatReadings));
    }
  }

  private void postLines(String ingestorId, Stream<String> lines) throws IOException {
    HttpResponse<String> response =
        cluster.sendWithRetries(
            cluster.createIngestRequest(
                "control-1", ingestorId, nextSequence++, lines.collect(Collectors.joining("\n"))));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  private static Stream<String> formatReadings(int interval) {
    return IntStream.rangeClosed(1, FEEDER_COUNT * METERS_PER_FEEDER)
        .mapToObj(meter ->
            "{\"meter\": \"m%d\", \"time\": \"%s\", \"wh\": %d}"
                .formatted(meter, getTime(interval), getMeterWh(meter, interval)));
  }

  private static Stream<String> formatSupplies(int interval) {
    return IntStream.rangeClosed(1, FEEDER_COUNT)
        .mapToObj(feeder ->
            "{\"feeder\": \"f%d\", \"time\": \"%s\", \"suppliedWh\": %d}"
                .formatted(
                    feeder,
                    getTime(interval),
                    sumFeederWh(feeder, interval) + getLossWh(feeder, interval)));
  }

  private static String formatGasp(int meter, int seconds) {
    return "{\"meter\": \"m%d\", \"time\": \"%s\"}"
        .formatted(meter, DAY_START.plusSeconds(seconds));
  }

  private static Instant getTime(int interval) {
    return DAY_START.plus(Duration.ofMinutes(15L * interval));
  }

  private static long getMeterWh(int meter, int interval) {
    return (meter * 7919L + interval * 104_729L) % 1000;
  }

  private static long getLossWh(int feeder, int interval) {
    return feeder * 100L + interval;
  }

  private static long sumFeederWh(int feeder, int interval) {
    return IntStream.rangeClosed((feeder - 1) * METERS_PER_FEEDER + 1, feeder * METERS_PER_FEEDER)
        .mapToLong(meter -> getMeterWh(meter, interval))
        .sum();
  }
}
