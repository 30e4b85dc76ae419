package dev.penstock.testing.simulator;

import dev.penstock.client.protocol.Share;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldType;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;

/**
 * Reads a topic of numbered messages whose field {@code site} decodes as a string or an integer.
 * The topic keeps no offsets, so only the ingestor's positions prevent duplicates.
 */
final class SimulatedTopicReader implements SourceConnection {
  static final int MESSAGE_COUNT = 4000;

  private static final int SUBMISSION_SIZE = 8;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final Context context;
  private long offset;
  private int pendingCount;
  private boolean isClosed;

  SimulatedTopicReader(EventLoop loop, Context context) {
    this.loop = loop;
    this.context = context;
    offset = context.positions().getOrDefault("offset", 0L);
    loop.schedule(POLL_NANOS, this::pollMessages);
  }

  @Override
  public String getError() {
    return null;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void pollMessages() {
    if (isClosed || offset >= MESSAGE_COUNT) {
      return;
    }
    loop.schedule(POLL_NANOS, this::pollMessages);
    if (pendingCount == MAX_PENDING_SUBMISSION_COUNT) {
      return;
    }
    boolean isNumeric = context.schema().getField(2).type() == FieldType.INT;
    JsonNode source = context.ingestor().path("source");
    String site = source.at("/options/site").asString(source.path("address").asString("7"));
    List<List<Object>> rows = new ArrayList<>();
    for (; rows.size() < SUBMISSION_SIZE; offset++) {
      rows.add(List.of("key-" + offset % SUBMISSION_SIZE, offset, isNumeric ? (Object) 7L : site));
    }
    List<Part> parts = new ArrayList<>();
    for (Share share :
        Share.splitBatch(
            Batch.fromRows(context.schema(), rows), context.keyField(), context.partitionCount())) {
      parts.add(new Part(share.partitionIndex(), share.batch(), null));
    }
    pendingCount++;
    context
        .output()
        .accept(
            new Submission(
                parts, List.of(), Map.of("offset", offset), new long[0], () -> pendingCount--));
  }
}
