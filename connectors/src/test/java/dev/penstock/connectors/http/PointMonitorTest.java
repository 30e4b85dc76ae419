package dev.penstock.connectors.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class PointMonitorTest {
  private final PointMonitor monitor = new PointMonitor();

  @Test
  void warnsOnlyOfTwoIdsWithOneSeriesAndTime() {
    checkLine("a", "1-0", 10);
    checkLine("a", "1-0", 10);
    checkLine("b", "1-1", 10);
    checkLine("a", "1-2", 20);
    assertThat(monitor.getWarning()).isNull();
    checkLine("a", "1-3", 10);
    assertThat(monitor.getWarning()).contains("1-0 and 1-3");
  }

  private void checkLine(String meter, String id, long time) {
    monitor.checkBody(
        StandardCharsets.UTF_8.encode(
            "penstock,meter=%s _id=\"%s\",_revision=1i,note=\"a 1\" %d\n"
                .formatted(meter, id, time)));
  }
}
