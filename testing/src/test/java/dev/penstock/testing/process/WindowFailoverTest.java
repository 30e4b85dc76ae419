package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The 15-minute means of a household's minute readings, across a change and a killed primary. The
 * system property {@code window.file} replaces the generated readings with a file of the same
 * layout.
 */
final class WindowFailoverTest extends ClusterFixture {
  private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("d/M/yyyy;HH:mm:ss");
  private static final String OPTIONS =
      "timeZone=UTC&dateOrder=dmy&decimal=point&ignoreUnknown=true&constant.meter=house&column.time=Date%2BTime&column.power=Global_active_power";
  private static final String WINDOW =
      "kind: junction, inputs: [in], steps: [{window: {time: time, size: 15m, idleTimeout: %s, aggregates: {mean: {mean: power}}}}]";

  WindowFailoverTest() {
    super(4, 1);
  }

  @Test
  void partsOfEachWindowSumToTheWhole() throws IOException {
    List<String> lines = readLines();
    int rowCount = lines.size() - 1;
    createChange()
        .putNode(
            "house.in",
            "kind: ingestor, key: meter, schema: {meter: string, time: timestamp, power: double}")
        .putNode("house.means", WINDOW.formatted("1h"))
        .putNode("house.out", formatEmitter("means", "house", "json"))
        .commit();

    postLines(lines, 1, rowCount / 3);
    // The shorter idleTimeout emits the last window, after which no record arrives.
    createChange().putNode("house.means", WINDOW.formatted("8s")).commit();
    postLines(lines, rowCount / 3, 2 * rowCount / 3);
    cluster.killServer(cluster.getPrimary("house.means"));
    postLines(lines, 2 * rowCount / 3, lines.size());
    waitUntil("the windows cover every reading", () -> countRecords(listParts()) >= rowCount);

    Map<Long, List<Map<String, String>>> partsByStart =
        listParts().stream()
            .collect(
                Collectors.groupingBy(
                    part -> Instant.parse(part.get("windowStart")).getEpochSecond()));
    Map<Long, DoubleSummaryStatistics> expected = computeWindows(lines);
    assertThat(partsByStart.keySet()).isEqualTo(expected.keySet());
    assertThat(partsByStart.values()).anyMatch(parts -> parts.size() > 1);
    partsByStart.forEach((start, parts) -> {
      double sum =
          parts.stream()
              .mapToDouble(
                  part -> Double.parseDouble(part.get("mean")) * countRecords(List.of(part)))
              .sum();
      assertThat(countRecords(parts)).isEqualTo(expected.get(start).getCount());
      assertThat(sum / countRecords(parts))
          .isCloseTo(expected.get(start).getAverage(), within(1e-12));
      assertThat(parts).allMatch(part -> parts.size() == 1 || part.get("partial").equals("true"));
    });
  }

  private static List<String> readLines() throws IOException {
    String file = System.getProperty("window.file");
    if (file != null) {
      return Files.readAllLines(Path.of(file));
    }
    LocalDateTime start = LocalDateTime.of(2020, 2, 28, 17, 24);
    return Stream.concat(
            Stream.of("Date;Time;Global_active_power"),
            IntStream.range(0, 1999)
                .mapToObj(i -> TIME.format(start.plusMinutes(i)) + ";" + i * 7919 % 5000 / 1000.0))
        .toList();
  }

  private static Map<Long, DoubleSummaryStatistics> computeWindows(List<String> lines) {
    Map<Long, DoubleSummaryStatistics> windows = new TreeMap<>();
    for (String line : lines.subList(1, lines.size())) {
      String[] cells = line.split(";", -1);
      long seconds =
          LocalDateTime.parse(cells[0] + ";" + cells[1], TIME).toEpochSecond(ZoneOffset.UTC);
      windows
          .computeIfAbsent(seconds - seconds % 900, _ -> new DoubleSummaryStatistics())
          .accept(Double.parseDouble(cells[2]));
    }
    return windows;
  }

  private void postLines(List<String> lines, int from, int to) throws IOException {
    String body = lines.getFirst() + "\r\n" + String.join("\r\n", lines.subList(from, to));
    HttpRequest.Builder request =
        cluster
            .createRequest("control-1", "/v1/ingestors/house.in/records?" + OPTIONS)
            .header("Content-Type", "text/csv")
            .header("Penstock-Producer-Id", "house")
            .header("Penstock-Sequence", Integer.toString(from))
            .POST(HttpRequest.BodyPublishers.ofString(body));
    assertThat(cluster.sendWithRetries(request))
        .satisfies(
            response -> assertThat(response.statusCode()).as(response.body()).isEqualTo(200));
  }

  /** Returns the distinct outputs. A copy that differed from the first would count twice. */
  private List<Map<String, String>> listParts() {
    return sink.getRows("house").stream().map(RecordingSink.Row::fields).distinct().toList();
  }

  private static long countRecords(Collection<Map<String, String>> parts) {
    return parts.stream().mapToLong(part -> Long.parseLong(part.get("recordCount"))).sum();
  }
}
