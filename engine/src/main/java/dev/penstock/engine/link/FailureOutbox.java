package dev.penstock.engine.link;

import com.google.common.hash.Hashing;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.execution.WriteWindow;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.operator.FailedRecords;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Forwards a log owner's failed records to the dead-letter log. They are first committed with the
 * owner's own entry, so a record is never both counted and dead-lettered, nor neither.
 */
public final class FailureOutbox {
  private static final long MAX_INLINE_BYTES = 256 << 10;

  private final List<StateUpdate.UnsentRows> stagedRows = new ArrayList<>();
  private final LogWriter writer;
  private final String nodeId;
  private final Function<String, DeadLetterWriter> createWriter;
  private final Map<String, DeadLetterWriter> writersByNodeId = new TreeMap<>();
  private final Runnable onProgress;

  public FailureOutbox(LogLinks links, ServingLog log, Runnable onProgress) {
    this(links, log, null, onProgress);
  }

  /** Creates an outbox that counts its unacknowledged letters in {@code usage}. */
  public FailureOutbox(
      LogLinks links, ServingLog log, WriteWindow.@Nullable Usage usage, Runnable onProgress) {
    this.writer = log.getWriter();
    this.nodeId = log.getItem().nodeId();
    this.createWriter =
        id -> new DeadLetterWriter(links, log.getLogId(), id, id.equals(nodeId), usage);
    this.onProgress = onProgress;
    for (StateUpdate unsent : List.copyOf(writer.getState().getUnsentFailures())) {
      if (!(unsent instanceof StateUpdate.UnsentRows rows)) {
        forward((StateUpdate.UnsentFailures) unsent);
      } else if (rows.position()
          <= writer.getState().getStream(rows.partitionId()).head().position()) {
        forward(rows);
      } else {
        // The entry did not commit, so its input is processed again.
        removeUnsent(rows.offset());
      }
    }
  }

  /**
   * Appends a junction's failures in entries of their own if they are too large for the entry at
   * {@code position}, which the caller must append next. Returns the failures that belong in that
   * entry.
   */
  public List<RecordFailure> stageLargeFailures(
      long partitionId, long position, List<RecordFailure> failures) {
    if (!(failures instanceof FailedRecords rows)
        || FailedRecords.estimateSizeBytes(rows) <= MAX_INLINE_BYTES) {
      return failures.isEmpty() ? failures : List.copyOf(failures);
    }
    for (FailedRecords.Chunk chunk : rows.getChunks()) {
      StateUpdate.UnsentRows unsent =
          new StateUpdate.UnsentRows(
              writer.getUniqueEndOffset(),
              partitionId,
              position,
              BatchCodec.encodeRecords(chunk.records()),
              chunk.errors(),
              chunk.part());
      writer.appendUpdates(List.of(unsent), false);
      stagedRows.add(unsent);
    }
    return List.of();
  }

  /** Runs {@code append} with the updates for its entry, to which the failures are added. */
  public void appendWithFailures(
      List<RecordFailure> failures, List<StateUpdate> updates, Runnable append) {
    if (failures.isEmpty()) {
      append.run();
      stagedRows.forEach(rows -> writer.runAfterCommit(() -> forward(rows)));
      stagedRows.clear();
      return;
    }
    StateUpdate.UnsentFailures unsent =
        new StateUpdate.UnsentFailures(writer.getUniqueEndOffset(), failures);
    updates.add(unsent);
    append.run();
    writer.runAfterCommit(() -> forward(unsent));
  }

  /** Runs {@code action} once every failure appended so far is in the dead-letter log. */
  public void runWhenEmpty(Runnable action) {
    Runnable countDown = createCountDown(writersByNodeId.size() + 1, action);
    writersByNodeId.values().forEach(letters -> letters.runWhenWritten(countDown));
    countDown.run();
  }

  public boolean isFull() {
    return !writersByNodeId.isEmpty()
        && writersByNodeId.values().stream().anyMatch(DeadLetterWriter::isFull);
  }

  public @Nullable String getError() {
    return writersByNodeId.values().stream()
        .map(DeadLetterWriter::getError)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  public void close() {
    writersByNodeId.values().forEach(DeadLetterWriter::close);
  }

  private void forward(StateUpdate.UnsentRows rows) {
    FailedRecords.Chunk chunk =
        new FailedRecords.Chunk(
            BatchCodec.decodeRecords(rows.records()), rows.errors(), rows.part());
    forward(new StateUpdate.UnsentFailures(rows.offset(), new FailedRecords(List.of(chunk))));
  }

  private void forward(StateUpdate.UnsentFailures unsent) {
    Map<String, List<RecordFailure>> failuresByNodeId = groupFailures(unsent.failures());
    Runnable countDown =
        createCountDown(
            failuresByNodeId.size(),
            () -> {
              removeUnsent(unsent.offset());
              onProgress.run();
            });
    failuresByNodeId.forEach((id, failures) ->
        writersByNodeId
            .computeIfAbsent(id, createWriter)
            .write(
                new LogRequest.LetterGroup(getStreamId(id), unsent.offset(), failures), countDown));
  }

  /**
   * Each node's letters are sent separately, so each needs its own position in a dead-letter log.
   */
  private long getStreamId(String failedNodeId) {
    return failedNodeId.equals(nodeId)
        ? 0
        : Hashing.farmHashFingerprint64().hashString(failedNodeId, StandardCharsets.UTF_8).asLong();
  }

  private Map<String, List<RecordFailure>> groupFailures(List<RecordFailure> failures) {
    // FailedRecords holds only the owner's failures, and iterating it would render every row.
    if (failures instanceof FailedRecords || failures.isEmpty()) {
      return Map.of(nodeId, failures);
    }
    return failures.stream()
        .collect(
            Collectors.groupingBy(
                failure -> Objects.requireNonNullElse(failure.upstreamNodeId(), nodeId),
                TreeMap::new,
                Collectors.toList()));
  }

  /** Returns a callback that runs {@code action} on call number {@code count}. */
  private static Runnable createCountDown(int count, Runnable action) {
    int[] pendingCount = {count};
    return () -> {
      if (--pendingCount[0] == 0) {
        action.run();
      }
    };
  }

  private void removeUnsent(long offset) {
    writer.appendUpdates(List.of(new StateUpdate.UnsentFailures(offset, List.of())), false);
  }
}
