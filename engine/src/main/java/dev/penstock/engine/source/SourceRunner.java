package dev.penstock.engine.source;

import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.connector.SourceConnection.Submission;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.core.format.IngestorOptions;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.partition.Partition;
import dev.penstock.engine.partition.ShareOutbox;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs an ingestor's source during one generation of its partition 0.
 *
 * <p>A submission becomes one entry of that partition: its own rows, the other partitions' shares,
 * the dead letters, and the new positions or identities. A deposed primary cannot commit the entry,
 * and its successor starts from the positions in the log, so nothing is skipped or appended twice.
 */
final class SourceRunner {

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** What a connection depends on. */
  private record Version(
      JsonNode source, JsonNode format, Schema schema, Map<String, String> options) {}

  /** An appended submission, whose entry lies before {@code endOffset}. */
  private record Appended(long endOffset, Runnable onDurable) {}

  private final EventLoop loop;
  private final Partition partition;
  private final ServingLog log;
  private final LogWriter writer;
  private final Connectors connectors;
  private final ShareOutbox outbox;
  private final SourceHandover handover;
  private final ArrayDeque<Submission> waiting = new ArrayDeque<>();
  private final ArrayDeque<Appended> appended = new ArrayDeque<>();
  private EventLoop.Timer timer = () -> {};
  private String definitionJson = "";
  private JsonNode definition = JsonMapper.shared().missingNode();
  private @Nullable IdentityFilter identities;
  private @Nullable Version version;
  private @Nullable SourceConnection connection;
  private long connectionNumber;
  private long committedEndOffset;
  private long recordCount;
  private long failureCount;
  private long identityFieldsHash;
  private long duplicateCount;

  SourceRunner(
      EventLoop loop, Partition partition, Connectors connectors, SourceHandover handover) {
    this.loop = loop;
    this.partition = partition;
    this.connectors = connectors;
    this.handover = handover;
    log = partition.getLog();
    writer = log.getWriter();

    outbox = partition.getOutbox();
    outbox.addDeliveryListener(this::completeSubmissions);
  }

  /** Follows the ingestor's definition and logic, and appends what the limits allow. */
  void advance() {
    timer.cancel();
    boolean isSettled = applyDefinition();
    while (!waiting.isEmpty()
        && appended.size() < SourceConnection.MAX_PENDING_SUBMISSION_COUNT
        && (waiting.getFirst().ignoresBacklog()
            ? partition.canStoreSourceState()
            : partition.findSourceLimit() == null)) {
      appendSubmission(waiting.remove());
    }
    if (!isSettled || !waiting.isEmpty()) {
      timer = loop.schedule(POLL_NANOS, this::advance);
    }
  }

  Inspector.TaskStatus getStatus() {
    String error = waiting.isEmpty() ? null : partition.findSourceLimit();
    error = error == null ? outbox.getRefusal() : error;
    error = error == null && connection != null ? connection.getError() : error;
    return new Inspector.TaskStatus(
        log.getLogId(),
        log.getItem().nodeId(),
        writer.getGeneration(),
        recordCount + failureCount,
        recordCount,
        failureCount,
        0,
        List.of(),
        error == null ? handover.findError(log.getLogId()) : error,
        Map.of(),
        duplicateCount + (connection == null ? 0 : connection.getDuplicateCount()),
        0,
        connection == null ? null : connection.getWarning(),
        List.of(),
        null,
        List.of(),
        0,
        0);
  }

  void close() {
    timer.cancel();
    closeConnection();
  }

  /** Returns false while only one of a change's definition and barrier has arrived. */
  private boolean applyDefinition() {
    if (!definitionJson.equals(log.getItem().definitionJson())) {
      definitionJson = log.getItem().definitionJson();
      definition = JsonMapper.shared().readTree(definitionJson);
    }
    Barrier.IngestorLogic logic = writer.getState().getPartition().getLogic();
    if (!definition.has("source")
        || (logic == null && partition.getRevision() > 0)
        || handover.isSuccessor(log.getLogId())) {
      closeConnection();
      identities = null;
      return true;
    }
    if (logic == null
        || !isDeclared(logic.schema())
        || !logic.options().equals(IngestorOptions.readOptions(definition.path("options")))) {
      closeConnection();
      return false;
    }
    Version latest =
        new Version(
            definition.path("source"), definition.path("format"), logic.schema(), logic.options());
    if (!latest.equals(version)) {
      closeConnection();
      version = latest;
      identityFieldsHash =
          definition
              .at("/source/identity")
              .valueStream()
              .map(name -> name + ":" + definition.path("schema").path(name.asString()))
              .sorted()
              .toList()
              .hashCode();
      handover.storeSnapshots(log);
      connection = openConnection(logic, connectionNumber);
    }
    return true;
  }

  private boolean isDeclared(Schema schema) {
    JsonNode declared = definition.path("schema");
    return declared.size() == schema.size()
        && schema.fields().stream()
            .allMatch(
                field -> declared.path(field.name()).asString("").equals(field.getTypeName()));
  }

  private SourceConnection openConnection(Barrier.IngestorLogic logic, long number) {
    return connectors.openSource(
        new SourceConnection.Context(
            log.getItem().nodeId(),
            definition,
            logic.schema(),
            logic.keyField(),
            definition.path("partitions").asInt(1),
            writer.getState().getPartition().getSource().copyPositions(),
            writer.getState().getPartition().getSource().getMessages().copyHashes(),
            RestoreEpoch.fromGeneration(writer.getGeneration()),
            log.getItem().hasRestoredSource(),
            log.getItem().restoreGaps(),
            submission ->
                loop.execute(() -> {
                  if (number == connectionNumber) {
                    waiting.add(submission);
                    advance();
                  }
                })));
  }

  private void closeConnection() {
    if (connection != null) {
      duplicateCount += connection.getDuplicateCount();
      connection.close();
    }
    connection = null;
    version = null;
    connectionNumber++;
    waiting.clear();
  }

  /** Created on first use, because the ring may be copied from a predecessor until then. */
  private IdentityFilter getIdentityFilter() {
    if (identities == null) {
      identities = new IdentityFilter(writer.getState().getPartition().getSource().getIdentities());
    }
    return identities;
  }

  private void appendSubmission(Submission submission) {
    IdentityFilter filter = getIdentityFilter();
    Map<Integer, Batch> batches = new TreeMap<>();
    List<SourceConnection.Undecodable> undecodables = submission.undecodables();
    for (SourceConnection.Part part : submission.parts()) {
      Batch batch = part.batch();
      if (part.identities() != null) {
        filter.setFieldsHash(identityFieldsHash);
        int[] rows = filter.selectNewRows(part.identities());
        batch = rows.length == batch.rowCount() ? batch : batch.selectRows(rows, rows.length);
        if (part.partitionIndex() == 0) {
          undecodables = undecodables.stream().map(letter -> letter.selectRows(rows)).toList();
        }
      }
      duplicateCount += part.batch().rowCount() - batch.rowCount();
      if (batch.rowCount() > 0) {
        batches.put(part.partitionIndex(), batch);
        recordCount += batch.rowCount();
      }
    }
    failureCount += undecodables.size();
    List<StateUpdate> updates = new ArrayList<>();
    filter.collectUpdate(updates);
    if (submission.messageHashes().length > 0) {
      updates.add(
          writer
              .getState()
              .getPartition()
              .getSource()
              .getMessages()
              .createAppend(submission.messageHashes()));
    }
    submission
        .positions()
        .forEach((name, value) -> updates.add(new StateUpdate.SourcePosition(name, value)));
    Batch ownBatch = batches.remove(0);
    List<EncodedShare> shares = new ArrayList<>();
    batches.forEach((index, batch) ->
        shares.add(new EncodedShare(log.getLogId() + index, BatchCodec.encode(batch))));
    partition.getWriter().appendFromSource(ownBatch, shares, undecodables, updates);
    appended.add(new Appended(writer.getUniqueEndOffset(), submission.onDurable()));
    completeAfterCommit();
  }

  private void completeAfterCommit() {
    long endOffset = writer.getUniqueEndOffset();
    writer.runAfterCommit(() -> {
      committedEndOffset = endOffset;
      completeSubmissions();
    });
  }

  private void completeSubmissions() {
    long durableEndOffset =
        Math.min(
            committedEndOffset,
            outbox.getFirstSequence(StateUpdate.UnsentRequest.SOURCE_PRODUCER_ID));
    while (!appended.isEmpty() && appended.getFirst().endOffset() <= durableEndOffset) {
      appended.remove().onDurable().run();
    }
  }
}
