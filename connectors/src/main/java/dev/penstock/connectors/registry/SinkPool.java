package dev.penstock.connectors.registry;

import dev.penstock.connectors.SinkStream;
import dev.penstock.core.connector.SinkConnection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Lets the instances of an emitter share a few streams to each destination, so that its
 * connections, threads and requests do not grow with the number of partitions. An instance stays on
 * one stream, which keeps its order. Thread-safe.
 */
final class SinkPool {
  private record Key(String nodeId, String destination) {}

  private static final class SharedStream {
    final SinkStream stream;
    JsonNode settings;
    int userCount;

    SharedStream(SinkStream stream, JsonNode settings) {
      this.stream = stream;
      this.settings = settings;
    }
  }

  private final Map<Key, List<SharedStream>> streamsByKey = new HashMap<>();

  synchronized SinkConnection openConnection(
      String nodeId,
      String destination,
      JsonNode sink,
      int maxStreamCount,
      boolean isCommitted,
      Supplier<SinkStream> streamFactory) {
    Key key = new Key(nodeId, destination);
    List<SharedStream> streams = streamsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    // A removed emitter and its successor may have one id and different settings.
    List<SharedStream> candidates =
        streams.stream().filter(shared -> shared.settings.equals(sink)).toList();
    SharedStream chosen;
    if (candidates.size() < maxStreamCount) {
      chosen = new SharedStream(streamFactory.get(), sink);
      streams.add(chosen);
      if (candidates.isEmpty()) {
        chosen.stream.setSessionDeferred(!isCommitted);
        chosen.stream.connectEagerly();
      }
    } else {
      chosen = Collections.min(candidates, Comparator.comparingInt(shared -> shared.userCount));
    }
    chosen.userCount++;
    return new Connection(key, chosen);
  }

  /** One instance's use of a stream. */
  private final class Connection implements SinkConnection {
    private final Key key;
    private final SharedStream shared;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private boolean hasSent;

    Connection(Key key, SharedStream shared) {
      this.key = key;
      this.shared = shared;
    }

    @Override
    public void send(Delivery delivery) {
      hasSent = true;
      shared.stream.send(new SinkStream.Item(delivery, isClosed));
    }

    @Override
    public void flush() {
      shared.stream.flush();
    }

    @Override
    public void recheckPermits() {
      shared.stream.removeAbandoned();
    }

    @Override
    public void updateSettings(JsonNode sink) {
      synchronized (SinkPool.this) {
        if (!shared.settings.equals(sink)) {
          shared.settings = sink;
          shared.stream.updateSettings(sink);
        }
      }
    }

    @Override
    public @Nullable String getError() {
      return shared.stream.getError();
    }

    @Override
    public @Nullable String getWarning() {
      return shared.stream.getWarning();
    }

    @Override
    public boolean isConnecting() {
      return shared.stream.isConnecting();
    }

    @Override
    public void startSession() {
      shared.stream.setSessionDeferred(false);
    }

    @Override
    public void close() {
      if (isClosed.getAndSet(true)) {
        return;
      }
      synchronized (SinkPool.this) {
        if (--shared.userCount == 0) {
          shared.stream.close();
          Objects.requireNonNull(streamsByKey.get(key)).remove(shared);
          streamsByKey.remove(key, List.of());
        } else if (hasSent) {
          shared.stream.removeAbandoned();
        }
      }
    }
  }
}
