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
import java.util.Set;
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
  private final EventLoop loop;
  private final Set<ReplayDelivery> running;
  private final SinkConnection connection;
  private final Consumer<Inspector.DeliveryResult> callback;
  private final List<RecordFailure> rejected = new ArrayList<>();
  private final long leaseId;
  private final long startNanos;
  private volatile long leaseStartNanos;
  private EventLoop.Timer timer;
  private int pendingCount;

  private ReplayDelivery(
      EventLoop loop,
      Set<ReplayDelivery> running,
      SinkConnection connection,
      Inspector.DeliveryRequest request,
      Consumer<Inspector.DeliveryResult> callback) {
    this.loop = loop;
    this.running = running;
    this.connection = connection;
    this.callback = callback;
    pendingCount = request.records().size();
    leaseId = request.leaseId();
    leaseStartNanos = request.leaseStartNanos();
    startNanos = loop.getMonotonicNanos();
    timer = loop.schedule(0, this::checkDeadlines);
  }

  /**
   * Sends {@code request} to the sink of {@code task}, which is null if it does not run here.
   * {@code running} holds the unfinished deliveries.
   */
  static void start(
      EventLoop loop,
      Set<ReplayDelivery> running,
      Connectors connectors,
      SliceItem.@Nullable Task task,
      LongFunction<Collection<SliceItem.Flow>> flowsByIngestorKey,
      Inspector.DeliveryRequest request,
      Consumer<Inspector.DeliveryResult> callback) {
    if (request.records().isEmpty()) {
      running.forEach(delivery -> delivery.renewLease(request));
      callback.accept(new Inspector.DeliveryResult(List.of(), null, loop.getMonotonicNanos()));
      return;
    }
    String sinkJson = task == null ? null : task.sinkJsonByDestination().get(request.destination());
    if (task == null || sinkJson == null || task.repair().paused()) {
      callback.accept(
          new Inspector.DeliveryResult(
              List.of(), "the emitter has been moved, edited or paused", loop.getMonotonicNanos()));
      return;
    }
    JsonNode sink = JsonMapper.shared().readTree(sinkJson);
    if (!request.endNumbers().isEmpty()) {
      // Only this emitter has written rows for the replayed partitions.
      sink.asObject()
          .remove(
              List.of(
                  SinkConnection.UNSHARED_FIELDS_PROPERTY,
                  SinkConnection.FORMER_UNSHARED_PROPERTY));
    }
    SinkConnection connection = connectors.openExclusiveSink(task.nodeId(), sink);
    ReplayDelivery delivery = new ReplayDelivery(loop, running, connection, request, callback);
    running.add(delivery);
    JsonNode logic = JsonMapper.shared().readTree(request.logicJson());
    for (byte[] records : request.records()) {
      Records decoded = BatchCodec.decodeRecords(records);
      long ingestorKey = FlowNode.getNodeKey(decoded.origin().partitionId());
      long endNumber = request.endNumbers().getOrDefault(decoded.origin().partitionId(), 0L);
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
                  () -> delivery.getRemainingNanos(delivery.leaseStartNanos) > 0,
                  failures -> loop.execute(() -> delivery.onDelivered(failures)))
              .asReplay(
                  originals,
                  request.hasRebuiltState() && endNumber == 0
                      ? SinkConnection.Delivery.REBUILT_STATE
                      : endNumber));
    }
    connection.flush();
  }

  /** Thread-safe. A start in the future is a time of another clock. */
  private long getRemainingNanos(long leaseNanos) {
    long ageNanos = loop.getMonotonicNanos() - leaseNanos;
    return leaseNanos == Inspector.DeliveryRequest.NO_LEASE || ageNanos < 0
        ? 0
        : Inspector.DELIVERY_LEASE.toNanos() - ageNanos;
  }

  /** An expired lease stays so, because its connection has stopped sending. */
  private void renewLease(Inspector.DeliveryRequest renewal) {
    long remainingNanos = getRemainingNanos(leaseStartNanos);
    if (renewal.leaseId() == leaseId
        && remainingNanos > 0
        && getRemainingNanos(renewal.leaseStartNanos()) > remainingNanos) {
      leaseStartNanos = renewal.leaseStartNanos();
    }
  }

  private void checkDeadlines() {
    long timeoutNanos =
        startNanos + Inspector.DELIVERY_TIMEOUT.toNanos() - loop.getMonotonicNanos();
    long remainingNanos = Math.min(timeoutNanos, getRemainingNanos(leaseStartNanos));
    if (remainingNanos > 0) {
      timer = loop.schedule(remainingNanos, this::checkDeadlines);
    } else if (timeoutNanos > 0) {
      finish("the lease of the replay has expired");
    } else {
      finish(
          Objects.requireNonNullElse(
              connection.getError(),
              "no acknowledgement within " + Inspector.DELIVERY_TIMEOUT.toSeconds() + " s"));
    }
  }

  private void onDelivered(List<RecordFailure> failures) {
    if (running.contains(this)) {
      rejected.addAll(failures);
      if (--pendingCount == 0) {
        timer.cancel();
        finish(null);
      }
    }
  }

  private void finish(@Nullable String error) {
    running.remove(this);
    connection.close();
    callback.accept(new Inspector.DeliveryResult(rejected, error, loop.getMonotonicNanos()));
  }
}
