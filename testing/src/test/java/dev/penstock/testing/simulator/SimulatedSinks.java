package dev.penstock.testing.simulator;

import dev.penstock.core.Problem;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.JsonText;
import dev.penstock.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import tools.jackson.databind.JsonNode;

/** The sinks as one server process reaches them: ordered connections with delays and stalls. */
final class SimulatedSinks implements Connectors {
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final List<Integer> ROLL_AFTER_MILLIS = List.of(0, 150, 150, 1500);
  private static final long STALL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final LongSupplier clock;
  private final RunHistory history;
  private final IntPredicate isStalled;

  SimulatedSinks(EventLoop loop, LongSupplier clock, RunHistory history, IntPredicate isStalled) {
    this.loop = loop;
    this.clock = clock;
    this.history = history;
    this.isStalled = isStalled;
  }

  /** Returns whether a sink rejects the field {@code value} if the emitter isolates rejections. */
  static boolean rejectsValue(Object value) {
    return value instanceof Long number && number % 13 == 0;
  }

  @Override
  public List<Problem> validateEmitter(JsonNode emitter, Schema schema) {
    return List.of();
  }

  @Override
  public List<Problem> validateSource(JsonNode ingestor, Schema schema) {
    return List.of();
  }

  @Override
  public String getDestination(JsonNode sink) {
    String prefix =
        sink.has("host")
            ? sink.path("scheme").asString("http") + "://" + sink.path("host").asString() + "/"
            : "";
    return prefix + sink.path("destination");
  }

  @Override
  public List<Problem> checkEmitter(JsonNode emitter, Schema schema) {
    return emitter.at("/sink/failsCheck").asBoolean(false)
        ? List.of(new Problem("sink", "failsCheck is set"))
        : List.of();
  }

  @Override
  public SinkConnection openSink(String nodeId, JsonNode sink) {
    history.openedSinkCount++;
    int destination = sink.path("destination").asInt();
    return new Connection(
        nodeId,
        destination,
        sink.path("stallId").asInt(destination),
        getRollAfter(sink).isPositive());
  }

  @Override
  public SinkConnection openSinkBeforeCommit(String nodeId, JsonNode sink) {
    return openSink(nodeId, sink);
  }

  @Override
  public Duration getRollAfter(JsonNode sink) {
    return history.hasRollingSinks
        ? Duration.ofMillis(
            ROLL_AFTER_MILLIS.get(sink.path("destination").asInt() % ROLL_AFTER_MILLIS.size()))
        : Duration.ofSeconds(sink.path("rollAfterSeconds").asLong(0));
  }

  @Override
  public SourceConnection openSource(SourceConnection.Context context) {
    return new SimulatedTopicReader(loop, context);
  }

  /** The topic keeps no offsets, so only a successor can finish a removed source. */
  @Override
  public SourceConnection finishSource(SourceConnection.FinalState state, Runnable onFinished) {
    return new SourceConnection() {
      @Override
      public String getError() {
        return "The topic accepts no acknowledgements";
      }

      @Override
      public void close() {}
    };
  }

  private final class Connection implements SinkConnection {
    private final String nodeId;
    private final int destination;

    /** The argument of {@link #isStalled}, so that one address of a destination can stall. */
    private final int stallId;

    private final ArrayDeque<Delivery> queue = new ArrayDeque<>();
    private final List<Delivery> unflushed = new ArrayList<>();
    private final boolean needsFlush;
    private final long openedNanos = clock.getAsLong();
    private boolean isScheduled;

    Connection(String nodeId, int destination, int stallId, boolean needsFlush) {
      this.needsFlush = needsFlush;
      this.stallId = stallId;
      this.nodeId = nodeId;
      this.destination = destination;
    }

    @Override
    public void send(Delivery delivery) {
      long nowNanos = clock.getAsLong();
      history.submissionListener.accept(
          new RunHistory.Submission(
              nodeId, nowNanos, nowNanos - openedNanos, delivery.permit().isGranted()));
      unflushed.add(delivery);
      if (!needsFlush) {
        flush();
      }
    }

    @Override
    public void flush() {
      queue.addAll(unflushed);
      unflushed.clear();
      recheckPermits();
    }

    @Override
    public void recheckPermits() {
      if (!isScheduled) {
        isScheduled = true;
        loop.schedule(drawDelayNanos(), this::deliverQueued);
      }
    }

    @Override
    public void updateSettings(JsonNode sink) {}

    @Override
    public String getError() {
      return null;
    }

    @Override
    public void close() {
      history.closedSinkCount++;
      queue.clear();
    }

    private void deliverQueued() {
      if (!queue.isEmpty() && isStalled.test(stallId)) {
        loop.schedule(STALL_POLL_NANOS, this::deliverQueued);
        return;
      }
      isScheduled = false;
      List<Delivery> permitted = queue.stream().filter(next -> next.permit().isGranted()).toList();
      queue.removeIf(next -> next.permit().isGranted() || next.permit().isCancelled());
      for (Delivery delivery : permitted) {
        Records records = delivery.records();
        history.fences.recordDelivery(
            nodeId, records.origin(), delivery.permit(), clock.getAsLong());
        List<RecordFailure> rejections = new ArrayList<>();
        for (int row = 0; row < records.getRowCount(); row++) {
          Map<String, Object> fields = new TreeMap<>();
          for (int i = 0; i < records.batch().schema().size(); i++) {
            fields.put(
                records.batch().schema().getField(i).name(), records.batch().getValue(row, i));
          }
          boolean isRejected = delivery.isolateRejected() && rejectsValue(fields.get("value"));
          if (isRejected) {
            rejections.add(
                new RecordFailure(
                    records.getId(row),
                    records.getRevision(row),
                    "Rejected by destination=" + destination,
                    JsonText.formatRow(records.batch(), row),
                    Keys.encodeKey(records.keys(), row),
                    records.getIngestTimeNanos(row)));
          }
          history.correctionIndexes.set(history.outputs.size(), delivery.isCorrection());
          history.outputs.add(
              new RunHistory.Output(
                  nodeId,
                  destination,
                  records.getId(row),
                  records.getRevision(row),
                  delivery.format(),
                  fields,
                  clock.getAsLong(),
                  isRejected));
        }
        loop.schedule(drawDelayNanos(), () -> delivery.onDone().accept(rejections));
      }
    }

    private long drawDelayNanos() {
      return loop.getRandom().nextLong(MAX_DELAY_NANOS);
    }
  }
}
