package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Totals by feeder, across killed primaries and edits of the relay's partition count. */
final class KeyedRelayFailoverTest extends ClusterFixture {
  private static final int METER_COUNT = 60;
  private static final int FEEDER_COUNT = 7;
  private static final int MINUTE_COUNT = 90;
  private static final Instant START = Instant.parse("2026-03-02T08:00:00Z");
  private static final String RELAY = "kind: relay, inputs: [in], key: feeder, partitions: ";

  KeyedRelayFailoverTest() {
    super(4, 1);
  }

  @Test
  void eachWindowHasEachReadingOnce() throws IOException {
    createChange()
        .putNode(
            "grid.in",
            "kind: ingestor, key: meter, partitions: 4, schema: {meter: int, feeder: 'int?', time: timestamp, wh: int}")
        .putNode("grid.byFeeder", RELAY + 2)
        .putNode(
            "grid.totals",
            "kind: junction, inputs: [byFeeder], steps: [{window: {time: time, size: 15m, lateness: 1m, idleTimeout: 1h, aggregates: {wh: {sum: wh}}}}]")
        .putNode("grid.out", formatEmitter("totals", "totals", "json"))
        .commit();
    Map<String, Long> expected = new TreeMap<>();
    // The readings of the last two minutes close the windows before them.
    for (int minute = 0; minute < MINUTE_COUNT + 2; minute++) {
      StringBuilder lines = new StringBuilder();
      Instant time = START.plusSeconds(60L * minute);
      for (int meter = 0; meter < METER_COUNT; meter++) {
        long wh = (meter * 7919L + minute * 104_729L) % 1000;
        lines.append(
            "{\"meter\":%d,\"feeder\":%d,\"time\":\"%s\",\"wh\":%d}%n"
                .formatted(meter, meter % FEEDER_COUNT, time, wh));
        if (minute < MINUTE_COUNT) {
          expected.merge(
              meter % FEEDER_COUNT + "@" + START.plusSeconds(minute / 15 * 900L), wh, Long::sum);
        }
      }
      lines.append("{\"meter\":-1,\"time\":\"%s\",\"wh\":1}%n".formatted(time));
      assertThat(
              cluster
                  .sendWithRetries(
                      cluster.createIngestRequest(
                          "control-1", "grid.in", minute + 1L, lines.toString()))
                  .statusCode())
          .isEqualTo(200);
      switch (minute) {
        case 10, 52 -> cluster.killServer(cluster.getPrimary("grid.byFeeder"));
        case 20, 65 -> cluster.startAll();
        case 35 -> createChange().putNode("grid.byFeeder", RELAY + 8).commit();
        case 50 -> createChange().putNode("grid.byFeeder", RELAY + 3).commit();
        default -> {}
      }
    }

    waitUntil("every window is emitted", () -> sink.countDistinctIds("totals") >= expected.size());
    List<Map<String, String>> windows =
        sink.getRows("totals").stream().map(RecordingSink.Row::fields).distinct().toList();
    assertThat(windows).allMatch(window -> window.get("partial").equals("false"));
    assertThat(
            windows.stream()
                .collect(
                    Collectors.toMap(
                        window ->
                            window.get("feeder") + "@" + Instant.parse(window.get("windowStart")),
                        window -> Long.parseLong(window.get("wh")))))
        .isEqualTo(expected);
    assertThat(
            cluster
                .getDocument("/v1/dead-letters?node=grid.byFeeder")
                .path("records")
                .valueStream()
                .map(letter -> letter.path("id").asString())
                .distinct())
        .hasSize(MINUTE_COUNT + 2);
  }

  @Test
  void tapFollowsTheNewKey() throws IOException {
    createChange()
        .putNode(
            "tap.in",
            "kind: ingestor, key: meter, partitions: 2, schema: {meter: string, feeder: string}")
        .putNode("tap.byFeeder", RELAY + 2)
        .putNode("tap.out", formatEmitter("byFeeder", "tapped", "json"))
        .commit();
    assertThat(postRecords("tap.in", 1, "{\"meter\":\"m1\",\"feeder\":\"f1\"}\n").statusCode())
        .isEqualTo(200);
    waitUntil("the record is delivered", () -> sink.countDistinctIds("tapped") == 1);

    assertThat(cluster.getDocument("/v1/nodes/tap.byFeeder/tap").path("records")).hasSize(1);
    assertThat(cluster.getDocument("/v1/nodes/tap.out/tap?key=f1").path("records")).hasSize(1);
    assertThat(cluster.getDocument("/v1/nodes/tap.out/tap?key=m1").path("records")).isEmpty();
  }
}
