package dev.penstock.engine.task;

import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Delivers replayed records over a connection of their own, so that live records never queue behind
 * them. Used only on the event loop.
 */
final class ReplayDelivery {
  private final SinkConnection connection;
  private final Consumer<Inspector.DeliveryResult> callback;
  private final List<RecordFailure> rejected = new ArrayList<>();
  private final EventLoop.Timer timeout;
  private int pendingCount;
  private boolean isFinished;

  private ReplayDelivery(
      EventLoop loop,
      SinkConnection connection,
      int pendingCount,
      Consumer<Inspector.DeliveryResult> callback) {
    this.connection = connection;
    this.callback = callback;
    this.pendingCount = pendingCount;
    timeout =
        loop.schedule(
            Inspector.DELIVERY_TIMEOUT.toNanos(),
            () ->
                finish(
                    Objects.requireNonNullElse(
                        connection.getError(),
                        "no acknowledgement within "
                            + Inspector.DELIVERY_TIMEOUT.toSeconds()
                            + " s")));
  }

  /** Sends {@code request} to the sink of {@code task}, which is null if it does not run here. */
  static void start(
      EventLoop loop,
      Connectors connectors,
      SliceItem.@Nullable Task task,
      LongFunction<Collection<SliceItem.Flow>> flowsByIngestorKey,
      Inspector.DeliveryRequest request,
      Consumer<Inspector.DeliveryResult> callback) {
    String sinkJson = task == null ? null : task.sinkJsonByDestination().get(request.destination());
    if (task == null || sinkJson == null || task.repair().paused()) {
      callback.accept(
          new Inspector.DeliveryResult(List.of(), "the emitter has been moved, edited or paused"));
      return;
    }
    SinkConnection connection =
        connectors.openExclusiveSink(task.nodeId(), JsonMapper.shared().readTree(sinkJson));
    ReplayDelivery delivery =
        new ReplayDelivery(loop, connection, request.records().size(), callback);
    JsonNode logic = JsonMapper.shared().readTree(request.logicJson());
    for (byte[] records : request.records()) {
      Records decoded = BatchCodec.decodeRecords(records);
      long ingestorKey = FlowNode.getNodeKey(decoded.origin().partitionId());
      PendingOriginals originals =
          new PendingOriginals(
              loop,
              () -> flowsByIngestorKey.apply(ingestorKey),
              request.destination(),
              decoded.origin().revision());
      connection.send(
          EmitterOutput.createDelivery(
                  decoded,
                  logic,
                  request.keyFields(),
                  /* isCorrection= */ true,
                  SinkConnection.Permit.UNCONDITIONAL,
                  failures -> loop.execute(() -> delivery.onDelivered(failures)))
              .asReplay(originals));
    }
    connection.flush();
  }

  private void onDelivered(List<RecordFailure> failures) {
    if (!isFinished) {
      rejected.addAll(failures);
      if (--pendingCount == 0) {
        timeout.cancel();
        finish(null);
      }
    }
  }

  private void finish(@Nullable String error) {
    isFinished = true;
    connection.close();
    callback.accept(new Inspector.DeliveryResult(rejected, error));
  }
}
