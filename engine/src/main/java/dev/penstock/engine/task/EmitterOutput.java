package dev.penstock.engine.task;

import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.link.DeadLetterWriter;
import dev.penstock.engine.link.OrderedSender;
import dev.penstock.engine.link.SendLease;
import dev.penstock.engine.program.Program;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.DelayStage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.EmitterRepair;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The task of an emitter: one sink connection for each destination that a segment retains. */
final class EmitterOutput implements TaskOutput {
  /** Accounts for a delivery's objects, so that many small deliveries are bounded too. */
  private static final int DELIVERY_OVERHEAD_BYTES = 1024;

  private static final int COLUMN_OVERHEAD_BYTES = 64;

  /** A sink is stalled once it has acknowledged nothing for this long. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The connection to one destination. Each has its own window, so none delays another. */
  private final class Sink implements SendLease.Listener {
    final String emitterId;
    final SinkConnection connection;

    /** Replaces {@link #windows} for a sink that has a {@code rollAfter}. */
    final RollBuffers.@Nullable Buffer buffer;

    long rollAfterNanos;
    String json;
    long inFlightBytes;
    long lastProgressNanos;
    boolean hasRefused;
    boolean isClosed;

    Sink(SliceItem.Task item, String destination, String json) {
      this.json = json;
      emitterId = item.nodeId();
      JsonNode settings = JsonMapper.shared().readTree(json);
      SinkConnection prepared = move == null ? null : move.takeConnection(json);
      connection = prepared != null ? prepared : preparedSinks.openSink(item.nodeId(), settings);
      rollAfterNanos = connectors.getRollAfter(settings).toNanos();
      buffer =
          rollAfterNanos == 0
              ? null
              : rollBuffers.addConnection(
                  FlowNode.getNodeKey(item.taskId()), destination, connection);
    }

    void updateSettings(String newJson) {
      json = newJson;
      JsonNode settings = JsonMapper.shared().readTree(json);
      connection.updateSettings(settings);
      rollAfterNanos = connectors.getRollAfter(settings).toNanos();
      requestRoll();
    }

    void requestRoll() {
      if (buffer != null) {
        buffer.requestRoll();
      }
    }

    /** A roll buffer holds its deliveries for long, so all that they retain counts. */
    long measureDelivery(Records records) {
      return DELIVERY_OVERHEAD_BYTES
          + (buffer == null
              ? records.batch().getSizeBytes()
              : records.getSizeBytes()
                  + (long) Integer.BYTES * records.getRowCount()
                  + (long) COLUMN_OVERHEAD_BYTES * records.batch().schema().size());
    }

    private void chargeBudget(long deltaBytes) {
      if (buffer == null) {
        windows.addBytes(deltaBytes);
      } else {
        buffer.addPendingBytes(deltaBytes);
      }
    }

    boolean hasOpenWindow() {
      return buffer != null
          ? buffer.hasCapacity(inFlightBytes, connection)
          : windows.hasCapacity(
              inFlightBytes, loop.getMonotonicNanos() - lastProgressNanos > STALL_NANOS);
    }

    void addInFlightBytes(long deltaBytes) {
      if (isClosed) {
        return;
      }
      if (deltaBytes < 0 || inFlightBytes == 0) {
        long nowNanos = loop.getMonotonicNanos();
        if (deltaBytes < 0 && buffer == null) {
          loop.recordDelay(DelayStage.SINK, emitterId, nowNanos - lastProgressNanos);
        }
        lastProgressNanos = nowNanos;
      }
      inFlightBytes += deltaBytes;
      chargeBudget(deltaBytes);
      if (hasRefused && hasOpenWindow()) {
        hasRefused = false;
        wakeLanes.run();
      }
    }

    @Override
    public void onResumed() {
      connection.recheckPermits();
    }

    @Override
    public void onCancelled(long pendingBytes) {
      addInFlightBytes(-pendingBytes);
      connection.recheckPermits();
    }

    void close() {
      isClosed = true;
      chargeBudget(-inFlightBytes);
      if (buffer != null) {
        buffer.removeConnection(connection);
      }
      connection.close();
    }
  }

  private final EventLoop loop;
  private final Connectors connectors;
  private final PreparedSinks preparedSinks;
  private final @Nullable IncomingMove move;
  private final SinkWindows windows;
  private final RollBuffers rollBuffers;
  private final Counters counters;
  private final DeadLetterWriter deadLetters;
  private final ReprocessingFailures reprocessingFailures;
  private final Runnable wakeLanes;
  private final Map<String, Sink> sinks = new TreeMap<>();
  private EmitterRepair repair;
  private boolean isPaused;
  private boolean isClosed;

  EmitterOutput(
      TaskContext context,
      SliceItem.Task item,
      Connectors connectors,
      PreparedSinks preparedSinks,
      @Nullable IncomingMove move,
      SinkWindows windows,
      RollBuffers rollBuffers,
      Counters counters,
      Runnable wakeLanes) {
    this.loop = context.loop();
    this.connectors = connectors;
    this.preparedSinks = preparedSinks;
    this.move = move;
    this.windows = windows;
    this.rollBuffers = rollBuffers;
    this.counters = counters;
    this.wakeLanes = wakeLanes;
    repair = item.repair();
    deadLetters = new DeadLetterWriter(context.links(), item.taskId(), item.nodeId());
    reprocessingFailures = new ReprocessingFailures(context, item, wakeLanes);
  }

  @Override
  public void onSliceChanged(SliceItem.Task item, Collection<SliceItem.Flow> flows) {
    repair = item.repair();
    isPaused = item.repair().paused();
    for (String destination : List.copyOf(sinks.keySet())) {
      if (!item.sinkJsonByDestination().containsKey(destination)) {
        Objects.requireNonNull(sinks.remove(destination)).close();
      }
    }
    item.sinkJsonByDestination()
        .forEach((destination, json) -> {
          Sink sink = sinks.get(destination);
          if (sink == null) {
            sinks.put(destination, new Sink(item, destination, json));
          } else if (!sink.json.equals(json)) {
            sink.updateSettings(json);
          } else if (isPaused) {
            sink.requestRoll();
          }
        });
  }

  @Override
  public boolean hasCapacity(Program program, long partitionId) {
    Sink sink = sinks.get(program.getNode().destination());
    if (sink == null) {
      return false;
    }
    boolean hasWindow = sink.hasOpenWindow();
    if (!hasWindow) {
      sink.hasRefused = true;
      sink.requestRoll();
    }
    return hasWindow && !reprocessingFailures.isFull();
  }

  @Override
  public boolean isPaused() {
    return isPaused;
  }

  @Override
  public boolean processRecords(Program program, Step step, Runnable onDone) {
    counters.addStep(step);
    Records records = step.getInputRecords();
    Runnable onSent = reprocessingFailures.writeFailures(program, step, onDone);
    if (records != null) {
      submitRecords(program, step, records, onSent == null ? onDone : onSent);
    } else if (onSent != null) {
      onSent.run();
    }
    return records != null || onSent != null;
  }

  @Override
  public void onStepPassed(String destination, SegmentCursors cursors, Mark @Nullable [] marks) {
    Sink sink = sinks.get(destination);
    if (sink != null
        && sink.buffer != null
        && (marks == null || cursors.deferAdvance(marks, sink.rollAfterNanos, sink::requestRoll))) {
      sink.requestRoll();
    }
  }

  private void submitRecords(Program program, Step step, Records records, Runnable onDone) {
    SendLease lease = step.getLease();
    StepLetters letters = step.getLetters();
    OrderedSender sender = step.findSender();
    if (sender == null) {
      sendRecords(program, records, lease, letters, onDone);
      return;
    }
    sender.addRecords(
        records,
        step.getHeader(),
        (part, onPartDone) -> {
          lease.markUsed();
          sendRecords(program, part, lease, letters, onPartDone);
        },
        onDone);
  }

  private void sendRecords(
      Program program, Records records, SendLease lease, StepLetters letters, Runnable onDone) {
    int rowCount = records.getRowCount();
    counters.inputCount += rowCount;
    counters.deliveryCount++;
    Sink sink = Objects.requireNonNull(sinks.get(program.getNode().destination()));
    long sizeBytes = sink.measureDelivery(records);
    sink.addInFlightBytes(sizeBytes);
    lease.addDelivery(sink, sizeBytes);
    Origin origin = records.origin();
    Runnable onFinished =
        () -> {
          if (!lease.isCancelled()) {
            lease.removeDelivery(sizeBytes);
            sink.addInFlightBytes(-sizeBytes);
            onDone.run();
          }
        };
    sink.connection.send(
        createDelivery(
            records,
            program.getLogic(),
            program.getNode().keyFields(),
            repair.isReprocessed(records.origin()),
            lease,
            rejected ->
                loop.execute(() -> onDelivered(origin, rowCount, rejected, letters, onFinished))));
    if (sink.buffer != null) {
      sink.buffer.onSent(sizeBytes, records.origin().ingestTimeNanos(), sink.rollAfterNanos);
    }
  }

  @Override
  public @Nullable String getError() {
    if (isPaused) {
      return "Paused by an operator";
    }
    Map<String, String> sinkErrors = getSinkErrors();
    if (!sinkErrors.isEmpty()) {
      return sinkErrors.entrySet().stream()
          .map(error ->
              (sinks.size() == 1 ? "" : "Destination " + error.getKey() + ": ") + error.getValue())
          .collect(Collectors.joining("; "));
    }
    return deadLetters.getError() != null
        ? deadLetters.getError()
        : reprocessingFailures.getError();
  }

  @Override
  public @Nullable String getWarning() {
    return sinks.values().stream()
        .map(sink -> sink.connection.getWarning())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  @Override
  public Map<String, String> getSinkErrors() {
    Map<String, String> errors = new TreeMap<>();
    sinks.forEach(
        (destination, sink) -> errors.compute(destination, (_, _) -> sink.connection.getError()));
    return errors;
  }

  @Override
  public void close() {
    isClosed = true;
    sinks.values().forEach(Sink::close);
    deadLetters.close();
    reprocessingFailures.close();
  }

  /** Creates a delivery with the {@code format} and {@code onReject} of an emitter's logic. */
  static SinkConnection.Delivery createDelivery(
      Records records,
      JsonNode logic,
      @Nullable KeyFields keyFields,
      boolean isCorrection,
      SinkConnection.Permit permit,
      Consumer<List<RecordFailure>> onDone) {
    return new SinkConnection.Delivery(
        records,
        logic.path("format").asString("json"),
        logic.path("onReject").asString("").equals("deadLetter"),
        onDone,
        permit,
        logic.has("url")
            ? new SinkConnection.Headers(logic.path("url").asString(), logic.path("headers"))
            : null,
        keyFields,
        isCorrection,
        /* hasPendingOriginals= */ null,
        /* replayEndNumber= */ 0,
        logic.has("timestampUnit") ? logic.path("timestampUnit").asString() : null);
  }

  private void onDelivered(
      Origin origin,
      int rowCount,
      List<RecordFailure> rejected,
      StepLetters letters,
      Runnable onFinished) {
    if (isClosed) {
      return;
    }
    counters.addDelivery(origin.revision(), rowCount - rejected.size(), rejected.size());
    counters.addLatency(
        rowCount - rejected.size(), loop.getEpochNanos() - origin.ingestTimeNanos());
    if (rejected.isEmpty()) {
      onFinished.run();
    } else {
      // Deliveries finish out of order, so their positions cannot identify duplicates.
      deadLetters.write(letters.createUnorderedGroup(origin.partitionId(), rejected), onFinished);
    }
  }
}
