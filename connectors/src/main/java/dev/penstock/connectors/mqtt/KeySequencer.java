package dev.penstock.connectors.mqtt;

import io.reactivex.Flowable;
import io.reactivex.processors.UnicastProcessor;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Releases each message once its key's previous message is acknowledged. After its construction it
 * is confined to the link's I/O thread.
 *
 * @param <M> the client library's message
 */
final class KeySequencer<M> {
  private final UnicastProcessor<M> ready = UnicastProcessor.create();
  private final IdentityHashMap<M, M> successors;

  KeySequencer(List<MqttLink.Outgoing> messages, Function<MqttLink.Outgoing, M> converter) {
    successors = new IdentityHashMap<>(messages.size());
    Map<Long, M> lastByKey = new HashMap<>();
    for (MqttLink.Outgoing outgoing : messages) {
      M message = converter.apply(outgoing);
      M previous = lastByKey.put(outgoing.keyHash(), message);
      if (previous == null) {
        ready.onNext(message);
      } else {
        successors.put(previous, message);
      }
    }
    completeIfAllReleased();
  }

  Flowable<M> getReadyMessages() {
    return ready;
  }

  void acknowledgeMessage(M message) {
    M successor = successors.remove(message);
    if (successor != null) {
      ready.onNext(successor);
      completeIfAllReleased();
    }
  }

  /** Releases no further message. */
  void abort() {
    successors.clear();
    ready.onComplete();
  }

  private void completeIfAllReleased() {
    if (successors.isEmpty()) {
      ready.onComplete();
    }
  }
}
