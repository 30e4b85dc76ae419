package dev.penstock.connectors.kafka;

import static dev.penstock.connectors.kafka.DecompressionLimit.findField;

import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;

/**
 * Exempts the time in which a response keeps arriving from a consumer's request timeout. Over a
 * slow link, a fetch would otherwise expire on each attempt. Used by the thread that has the
 * consumer.
 */
final class ReceptionMonitor {
  private static final long SLOW_RECEPTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long the consumer's end offsets count as outdated after a slow reception has advanced. */
  private static final long OUTDATED_NANOS =
      TimeUnit.MILLISECONDS.toNanos(KafkaReader.REQUEST_TIMEOUT_MILLIS);

  private record Progress(
      NetworkReceive receive, int sizeBytes, long startNanos, long updateNanos) {}

  private final Selector selector;
  private final Object inFlightRequests;
  private final Method timeoutExtender;
  private Map<String, Progress> progressByNode = Map.of();
  private long slowReceptionNanos = System.nanoTime() - OUTDATED_NANOS;

  ReceptionMonitor(KafkaConsumer<?, ?> consumer) throws ReflectiveOperationException {
    selector = FetchMemory.getSelector(consumer);
    inFlightRequests =
        findField(NetworkClient.class, "inFlightRequests")
            .get(FetchMemory.getNetworkClient(consumer));
    timeoutExtender =
        inFlightRequests
            .getClass()
            .getDeclaredMethod("incrementThrottleTime", String.class, long.class);
    timeoutExtender.setAccessible(true);
  }

  /** Must follow each poll. */
  void recordProgress() {
    Map<String, Progress> latest = new HashMap<>();
    for (KafkaChannel channel : selector.channels()) {
      NetworkReceive receive = channel.currentReceive();
      if (receive != null && receive.bytesRead() > 0) {
        latest.put(channel.id(), updateProgress(channel.id(), receive));
      }
    }
    progressByNode = latest;
  }

  /** Returns whether the consumer may not know of messages that a broker has had for seconds. */
  boolean hasSlowReception() {
    return System.nanoTime() - slowReceptionNanos < OUTDATED_NANOS;
  }

  @SuppressWarnings("ReferenceEquality") // Each response has its own object.
  private Progress updateProgress(String nodeId, NetworkReceive receive) {
    long nowNanos = System.nanoTime();
    Progress previous = progressByNode.get(nodeId);
    if (previous == null || previous.receive != receive) {
      return new Progress(receive, receive.bytesRead(), nowNanos, nowNanos);
    }
    if (previous.sizeBytes == receive.bytesRead()) {
      return previous;
    }
    try {
      timeoutExtender.invoke(
          inFlightRequests, nodeId, TimeUnit.NANOSECONDS.toMillis(nowNanos - previous.updateNanos));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot extend the timeout of a Kafka request", e);
    }
    if (nowNanos - previous.startNanos > SLOW_RECEPTION_NANOS) {
      slowReceptionNanos = nowNanos;
    }
    return new Progress(receive, receive.bytesRead(), previous.startNanos, nowNanos);
  }
}
