package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.session.SessionThread.Session;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * Follows the counter in which Mosquitto publishes how many messages it has dropped for subscribers
 * with a full queue. The counter covers all of the broker's clients. It outlives connections.
 * Thread-safe.
 */
final class DropMonitor {
  static final String TOPIC = "$SYS/broker/publish/messages/dropped";
  static final long UNKNOWN = -1;

  private static final Duration WARNING_DURATION = Duration.ofHours(1);

  /** A single unanswered subscription may be the fault of the network. */
  private static final int MAX_UNANSWERED_COUNT = 2;

  private long brokerCount;
  private long observedCount;
  private long untakenCount;

  /** Some brokers disconnect a client that subscribes to a topic that it may not read. */
  private int unansweredCount;

  /** Starts from an earlier value of the broker's counter, or from {@link #UNKNOWN}. */
  DropMonitor(long brokerCount) {
    this.brokerCount = brokerCount;
  }

  /** Subscribes, except on one connection after those that have ended without an answer to that. */
  synchronized void watchLink(MqttLink link, Session session) {
    if (unansweredCount == MAX_UNANSWERED_COUNT) {
      unansweredCount--;
      if (brokerCount != UNKNOWN) {
        session.reportWarning(
            "The MQTT broker has not answered the subscription to %s, so dropped messages are reported only after the next reconnection"
                .formatted(TOPIC),
            WARNING_DURATION);
      }
    } else {
      unansweredCount++;
      var _ =
          link.watchTopic(TOPIC, payload -> recordValue(payload, session))
              .thenRun(this::recordAnswer);
    }
  }

  synchronized long getBrokerCount() {
    return brokerCount;
  }

  /** Returns the drops since the last call. */
  synchronized long takeDropCount() {
    long count = untakenCount;
    untakenCount = 0;
    return count;
  }

  private synchronized void recordAnswer() {
    unansweredCount = 0;
  }

  private synchronized void recordValue(byte[] payload, Session session) {
    String text = new String(payload, StandardCharsets.US_ASCII);
    if (!text.matches("[0-9]{1,18}")) {
      return;
    }
    long count = Long.parseLong(text);
    // A broker that restarts counts from 0 again.
    long increase = brokerCount == UNKNOWN ? 0 : count - (count < brokerCount ? 0 : brokerCount);
    brokerCount = count;
    if (increase > 0) {
      observedCount += increase;
      untakenCount += increase;
      session.reportWarning(describeDrops(observedCount), WARNING_DURATION);
    }
  }

  static String describeDrops(long count) {
    return "The MQTT broker has dropped %d messages for subscribers with a full queue, counting all its clients; raise its max_queued_messages"
        .formatted(count);
  }
}
