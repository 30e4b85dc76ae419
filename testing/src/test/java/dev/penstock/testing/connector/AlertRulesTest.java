package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
  @Test
  void passesTheRuleTestsInPrometheus() throws Exception {
    String testFile = ExternalServer.ROOT.resolve("deploy/prometheus-alerts.test.yaml").toString();
    Process promtool =
        new ProcessBuilder(ExternalServer.findProgram("promtool"), "test", "rules", testFile)
            .redirectErrorStream(true)
            .start();
    String output = new String(promtool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(promtool.waitFor()).as(output).isZero();
  }
}
