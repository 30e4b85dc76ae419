package dev.penstock.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.DelayHistory;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.SinkHistory;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowWindowTest {
  private static final long MILLI = 1_000_000;

  @Test
  void namesTheDelaysOnTheServersOfTheSlowestFlow() {
    ControlHistory control =
        new ControlHistory(
            "test",
            50 * MILLI,
            0,
            0,
            1000 * MILLI,
            false,
            0,
            1,
            List.of(),
            List.of(),
            null,
            null,
            List.of(),
            List.of(),
            List.of());
    SinkHistory.FlowLatency flow =
        new SinkHistory.FlowLatency(
            "native://host:1/west.out", "north.in", 2, new int[] {5_000, 90_000});
    History history =
        History.of(
                List.of(control),
                List.of(),
                List.of(
                    new SinkHistory(0, List.of(), 0, 0, 0, List.of(flow), List.of(), List.of())))
            .withDelays(
                List.of(
                    createHistory(
                        "d1",
                        "north",
                        createDelay("sync", 160, 200),
                        createDelay("sync", 180, 230),
                        createDelay("collection", 10, 100)),
                    createHistory("d2", "west", createDelay("collection", 200, 220)),
                    createHistory("d3", "south", createDelay("collection", 150, 250))));

    assertThat(SlowWindow.listSlowest(history, control))
        .containsExactly(
            new SlowWindow(
                0.15,
                90,
                "",
                "north.in",
                flow.destination(),
                List.of(
                    new SlowWindow.Cause("sync", "d1", 70),
                    new SlowWindow.Cause("collection", "d2", 20))));
  }

  private static DelayHistory createHistory(
      String server, String pipeline, DelayHistory.Delay... delays) {
    return new DelayHistory(server, true, List.of(pipeline), List.of(delays));
  }

  private static DelayHistory.Delay createDelay(String stage, long startMillis, long endMillis) {
    return new DelayHistory.Delay(stage, "", startMillis * MILLI, endMillis * MILLI);
  }
}
