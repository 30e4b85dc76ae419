package dev.penstock.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConnectionRecyclerTest {
  private final SQLException refusal = new SQLException("too many connections", "53300");

  @Test
  void closesAConnectionEarlyOnlyForAStreamThatStaysRefused() throws Exception {
    ConnectionRecycler.Refusals refusals = new ConnectionRecycler.Refusals();
    ConnectionRecycler connected = new ConnectionRecycler(refusals);
    ConnectionRecycler refused = new ConnectionRecycler(refusals);
    connected.recordConnection();
    refused.recordFailure(refusal);
    refused.recordConnection();
    refused.recordFailure(refusal);
    Thread.sleep(Duration.ofMillis(1100));
    assertThat(connected.checkExpired(System.nanoTime(), () -> false)).isFalse();

    refused.recordFailure(refusal);

    assertThat(connected.checkExpired(System.nanoTime(), () -> false)).isTrue();
  }
}
