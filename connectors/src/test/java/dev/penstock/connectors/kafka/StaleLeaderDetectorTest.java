package dev.penstock.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIllegalStateException;
import static org.awaitility.Awaitility.await;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.runtime.system.LoopbackPorts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class StaleLeaderDetectorTest {
  @Test
  void warnsOfAPartitionWhoseLeaderDoesNotAnswer() {
    Properties config = new Properties();
    config.put("bootstrap.servers", "127.0.0.1:" + LoopbackPorts.reservePort());
    SessionThread thread =
        new SessionThread(
            "p.in",
            JsonMapper.shared().createObjectNode(),
            new SecretResolver("", null),
            ConnectorBudget.createForProcess().createSessionBackoff("p.in"));
    thread.start(session -> {
      try (MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none");
          StaleLeaderDetector detector = new StaleLeaderDetector(config, session, _ -> {})) {
        consumer.assign(List.of(new TopicPartition("in", 0)));
        while (true) {
          session.checkCurrent();
          detector.checkConsumer(consumer);
          Thread.sleep(SessionThread.POLL_MILLIS);
        }
      }
    });
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () -> assertThat(thread.getWarning()).contains("no reachable leader", "in-0"));
    } finally {
      thread.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"10, 20, true", "20, 20, false", "10, 10, false", "10, 5, false"})
  void failsOnlyAtAnEndThatAnotherBrokerHasPassed(
      long fetchedEnd, long probedEnd, boolean isStale) {
    TopicPartition partition = new TopicPartition("in", 0);
    try (MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none")) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 10);
      consumer.updateEndOffsets(Map.of(partition, fetchedEnd));
      Exception failure =
          catchIllegalStateException(
              () -> StaleLeaderDetector.requireEndOffsets(consumer, Map.of(partition, probedEnd)));
      assertThat(failure != null).isEqualTo(isStale);
    }
  }
}
