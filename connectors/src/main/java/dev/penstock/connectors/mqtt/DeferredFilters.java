package dev.penstock.connectors.mqtt;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The filters that an MQTT 3.1.1 session should already have. Each SUBSCRIBE makes the broker queue
 * all retained messages, which can displace live ones. But a session may have lost a filter, so one
 * is subscribed again unless a message shows soon that it exists. Not thread-safe.
 */
final class DeferredFilters {
  private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Set<String> unconfirmed;
  private final List<TopicPattern> patterns;
  private final long startNanos = System.nanoTime();

  /** {@code patterns} are all that the session may have. */
  DeferredFilters(List<String> filters, List<TopicPattern> patterns) {
    unconfirmed = new HashSet<>(filters);
    this.patterns = patterns;
  }

  void recordMessage(MqttLink.Received message) {
    if (!unconfirmed.isEmpty()) {
      String topic = message.topic().toString();
      List<TopicPattern> matches =
          patterns.stream().filter(pattern -> pattern.matchTopic(topic) != null).toList();
      if (matches.size() == 1) {
        unconfirmed.remove(matches.getFirst().getFilter());
      }
    }
  }

  /** Returns each filter at most once. */
  List<String> takeDueFilters() {
    if (System.nanoTime() - startNanos < DELAY_NANOS) {
      return List.of();
    }
    List<String> due = List.copyOf(unconfirmed);
    unconfirmed.clear();
    return due;
  }
}
