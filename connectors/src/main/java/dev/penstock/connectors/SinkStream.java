package dev.penstock.connectors;

import dev.penstock.core.connector.SinkConnection;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One ordered stream of deliveries to a destination, which several instances of an emitter may
 * share. It connects on demand. See {@link SinkConnection} for the contract of the other methods.
 */
public interface SinkStream {
  /** A delivery whose rows are no longer sent once {@code isAbandoned} is set. */
  record Item(SinkConnection.Delivery delivery, AtomicBoolean isAbandoned) {}

  void send(Item item);

  default void flush() {}

  /** Drops the queued rows of abandoned items, and sends what has become permitted. */
  void removeAbandoned();

  /** Connects ahead of the first delivery, if the pipeline has connections to spare. */
  void connectEagerly();

  /** Returns whether the attempt that {@link #connectEagerly} has requested is in progress. */
  default boolean isConnecting() {
    return false;
  }

  /** Sets whether a connection without deliveries withholds the emitter's identity. */
  default void setSessionDeferred(boolean isDeferred) {}

  void updateSettings(JsonNode sink);

  @Nullable String getError();

  default @Nullable String getWarning() {
    return null;
  }

  void close();
}
