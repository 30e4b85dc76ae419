package dev.penstock.engine.task;

import com.google.common.hash.Hashing;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.link.DeadLetterWriter;
import dev.penstock.engine.program.Program;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes the dead letters of a backlog that an emitter reprocesses. The tasks of the junctions
 * upstream passed those records under the earlier logic, so only the emitter sees these failures.
 */
final class ReprocessingFailures {
  private final TaskContext context;
  private final SliceItem.Task task;
  private final Runnable wakeLanes;
  private final Map<String, DeadLetterWriter> writersByNodeId = new TreeMap<>();

  ReprocessingFailures(TaskContext context, SliceItem.Task task, Runnable wakeLanes) {
    this.context = context;
    this.task = task;
    this.wakeLanes = wakeLanes;
  }

  /**
   * Writes the failures of the program's inputs and, if {@code step} is reprocessed, those
   * upstream. Returns null if there are none. Otherwise {@code onDone} runs once they are durable
   * and the caller has run the result.
   */
  @Nullable Runnable writeFailures(Program program, Step step, Runnable onDone) {
    Origin origin = step.getEntry().getHeader().origin();
    boolean isReprocessed = task.repair().isReprocessed(origin);
    if (!isReprocessed && step.getInputFailures().isEmpty()) {
      return null;
    }
    Map<String, List<RecordFailure>> failuresByNodeId =
        new TreeMap<>(isReprocessed ? step.getResult().failuresByNodeId() : Map.of());
    if (!step.getInputFailures().isEmpty()) {
      failuresByNodeId.put(program.getNode().nodeId(), step.getInputFailures());
    }
    if (failuresByNodeId.isEmpty()) {
      return null;
    }
    int[] pendingCount = {failuresByNodeId.size() + 1};
    Runnable countDown =
        () -> {
          if (--pendingCount[0] == 0) {
            onDone.run();
          }
        };
    failuresByNodeId.forEach((nodeId, failures) ->
        writersByNodeId
            .computeIfAbsent(
                nodeId,
                _ -> new DeadLetterWriter(context.links(), task.taskId(), nodeId, false, null))
            .write(
                step.getLetters().createGroup(getStreamId(program, origin, nodeId), failures),
                () -> {
                  countDown.run();
                  wakeLanes.run();
                }));
    return countDown;
  }

  /**
   * Identifies the letters whose positions ascend. Segments can overlap, and another repair can
   * fail on the same positions again.
   */
  private static long getStreamId(Program program, Origin origin, String failedNodeId) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putLong(origin.partitionId())
        .putLong(origin.revision())
        .putUnencodedChars(program.getNode().signature())
        .putUnencodedChars(failedNodeId)
        .hash()
        .asLong();
  }

  boolean isFull() {
    return !writersByNodeId.isEmpty()
        && writersByNodeId.values().stream().anyMatch(DeadLetterWriter::isFull);
  }

  @Nullable String getError() {
    return writersByNodeId.values().stream()
        .map(DeadLetterWriter::getError)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  void close() {
    writersByNodeId.values().forEach(DeadLetterWriter::close);
  }
}
