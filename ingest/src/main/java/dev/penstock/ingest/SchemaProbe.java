package dev.penstock.ingest;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks an ingestor's primaries for its schema, without the control plane. Used on the event loop.
 */
final class SchemaProbe {
  /** Short, because a producer that follows a failover waits for the result. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** No producer has an empty id. */
  private static final String PRODUCER_ID = "n:";

  private final Consumer<AppendOutcome.@Nullable StaleSchema> callback;
  private boolean finished;

  /** {@code callback} receives the first answer, or null after the timeout. */
  SchemaProbe(Consumer<AppendOutcome.@Nullable StaleSchema> callback) {
    this.callback = callback;
  }

  /** Sends an empty batch without the key field, which a primary refuses with its own schema. */
  void queryPrimaries(EventLoop loop, Forwarder forwarder, IngestorRoute route) {
    Batch batch =
        Batch.fromRows(
            Schema.of(new Field(route.keyField().equals("a") ? "b" : "a", FieldType.BOOL, true)),
            List.of());
    Set<String> queriedServers = new HashSet<>();
    for (int index = 0; index < route.primaries().size(); index++) {
      String server = route.primaries().get(index).name();
      if (queriedServers.add(server)) {
        AppendRequest request =
            new AppendRequest(route.firstPartitionId() + index, PRODUCER_ID, 0, -1, 0, batch);
        Runnable abandonAttempt = forwarder.forwardRequest(server, request, this::handleOutcome);
        loop.schedule(TIMEOUT_NANOS, abandonAttempt);
      }
    }
    loop.schedule(TIMEOUT_NANOS, () -> finishProbe(null));
  }

  private void handleOutcome(AppendOutcome outcome) {
    if (outcome instanceof AppendOutcome.StaleSchema schema) {
      finishProbe(schema);
    }
  }

  private void finishProbe(AppendOutcome.@Nullable StaleSchema schema) {
    if (!finished) {
      finished = true;
      callback.accept(schema);
    }
  }
}
