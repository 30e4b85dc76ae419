package dev.penstock.connectors.mqtt;

import io.reactivex.Flowable;
import io.reactivex.processors.UnicastProcessor;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;

/**
 * Releases each message once its key's previous message is acknowledged. The busiest key needs one
 * round trip per message, so it goes first, and the other keys are spread over those round trips.
 * After its construction it is confined to the link's I/O thread.
 *
 * @param <M> the client library's message
 */
final class KeySequencer<M> {
  private final UnicastProcessor<M> released = UnicastProcessor.create();

  /** The unreleased messages of each key that has none in flight, longest first. */
  private final PriorityQueue<ArrayDeque<M>> idleKeys =
      new PriorityQueue<>((first, second) -> Integer.compare(second.size(), first.size()));

  private final IdentityHashMap<M, ArrayDeque<M>> keysByInFlight = new IdentityHashMap<>();
  private final int maxInFlightCount;
  private int unreleasedCount;

  KeySequencer(List<MqttLink.Outgoing> messages, Function<MqttLink.Outgoing, M> converter) {
    Map<Long, ArrayDeque<M>> messagesByKey = new LinkedHashMap<>();
    for (MqttLink.Outgoing message : messages) {
      messagesByKey
          .computeIfAbsent(message.keyHash(), _ -> new ArrayDeque<>(1))
          .add(converter.apply(message));
    }
    idleKeys.addAll(messagesByKey.values());
    unreleasedCount = messages.size();
    maxInFlightCount = Math.ceilDiv(unreleasedCount, idleKeys.element().size());
    releaseMessages();
  }

  Flowable<M> getReadyMessages() {
    return released;
  }

  void acknowledgeMessage(M message) {
    ArrayDeque<M> successors = keysByInFlight.remove(message);
    if (successors != null && !successors.isEmpty()) {
      idleKeys.add(successors);
    }
    releaseMessages();
  }

  /** Releases no further message. */
  void abort() {
    idleKeys.clear();
    keysByInFlight.clear();
    released.onComplete();
  }

  private void releaseMessages() {
    while (keysByInFlight.size() < maxInFlightCount && !idleKeys.isEmpty()) {
      ArrayDeque<M> messages = idleKeys.remove();
      M message = messages.remove();
      keysByInFlight.put(message, messages);
      unreleasedCount--;
      released.onNext(message);
    }
    if (unreleasedCount == 0) {
      released.onComplete();
    }
  }
}
