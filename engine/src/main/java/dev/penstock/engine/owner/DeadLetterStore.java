package dev.penstock.engine.owner;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.LetterExtent;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.state.DeadLetterTable;
import dev.penstock.engine.state.LetterFingerprints;
import dev.penstock.graph.NodeIds;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.operator.FailedRecords;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Appends to, reads from and purges a serving dead-letter log. Many pipelines share it, and each
 * has a quota: at most as much as the log still has free. So a flood stops only its own pipeline.
 */
public final class DeadLetterStore {
  private static final long MAX_PIPELINE_BYTES = 1L << 30;
  private static final long MAX_LOG_BYTES = 4L << 30;

  /** The letters of one log get this fraction of the disk space for records. */
  private static final int DISK_DIVISOR = 8;

  /** What an entry costs beside its letters, on disk and in the index. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private static final int MAX_PAGE_LETTER_COUNT = 1000;
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final LogWriter writer;
  private final DeadLetterTable table;
  private final LetterCompactor compactor;

  /** The extents that start below this position no longer grow, because a purge is counting one. */
  private long sealedPosition;

  /** The least size of the letters since the disk has been full. */
  private long bytesBeforeReserve = Long.MAX_VALUE;

  private boolean isClosed;

  DeadLetterStore(EventLoop loop, LogWriter writer) {
    this.loop = loop;
    this.writer = writer;
    table = writer.getState().getDeadLetters();
    compactor = new LetterCompactor(loop, writer);
    compactor.start();
  }

  /** Returns the approximate encoded size of {@code failures}. */
  public static long estimateSizeBytes(List<RecordFailure> failures) {
    return FailedRecords.estimateSizeBytes(failures);
  }

  /** Passes true once the letters are durable, or false if a limit refuses them. */
  void appendLetters(LogRequest.AppendLetters request, Consumer<Boolean> callback) {
    List<StateUpdate> updates = new ArrayList<>();
    List<RecordFailure> failures = new ArrayList<>();
    for (LogRequest.LetterGroup group : request.groups()) {
      if (group.position() < 0) {
        addUnorderedLetters(request, group, failures, updates);
      } else if (group.position()
          > table.getWriterPosition(request.writerId(), group.partitionId())) {
        int endIndex = group.firstIndex() + group.failures().size();
        int writtenCount =
            table.getWrittenLetterCount(request.writerId(), group.partitionId(), group.position());
        group.failures().stream()
            .skip(Math.max(0, writtenCount - group.firstIndex()))
            .filter(letter -> !isRepeated(request.nodeId(), group, letter))
            .forEach(failures::add);
        updates.add(
            group.isLast()
                ? new StateUpdate.WriterPosition(
                    request.writerId(), group.partitionId(), group.position())
                : new StateUpdate.WriterProgress(
                    request.writerId(),
                    group.partitionId(),
                    group.position(),
                    Math.max(writtenCount, endIndex)));
      }
    }
    if (!failures.isEmpty()) {
      if (!hasCapacity(NodeIds.getPipeline(request.nodeId()))) {
        callback.accept(false);
        return;
      }
      addLetters(request.nodeId(), failures, updates);
      writer.appendUpdates(updates, false);
    }
    writer.runAfterCommit(() -> callback.accept(true));
  }

  private void addUnorderedLetters(
      LogRequest.AppendLetters request,
      LogRequest.LetterGroup group,
      List<RecordFailure> failures,
      List<StateUpdate> updates) {
    LogRequest.LetterSource source = group.source();
    // An earlier task may have written the whole position in order.
    if (source == null
        || source.position() <= table.getWriterPosition(request.writerId(), group.partitionId())
        || table.getFingerprints().isPassed(request.nodeId(), source.cursor(), source.position())) {
      return;
    }
    List<RecordFailure> added =
        group.failures().stream()
            .filter(letter -> !isRepeated(request.nodeId(), group, letter))
            .toList();
    failures.addAll(added);
    updates.add(
        new StateUpdate.RepeatableLetters(
            request.nodeId(),
            source.cursor(),
            source.position(),
            added.stream().mapToLong(LetterFingerprints::computeFingerprint).toArray(),
            source.committedPosition()));
  }

  private boolean isRepeated(String nodeId, LogRequest.LetterGroup group, RecordFailure letter) {
    LogRequest.LetterSource source = group.source();
    return source != null
        && table.getFingerprints().containsLetter(nodeId, source.cursor(), letter);
  }

  /** Removes a node's letters below {@code endPosition}. */
  public void purgeLetters(String nodeId, long endPosition, Runnable onDurable) {
    if (isClosed) {
      return;
    }
    List<StateUpdate> updates = new ArrayList<>();
    table.getExtents(nodeId).stream()
        .takeWhile(extent -> extent.endPosition() <= endPosition)
        .forEach(extent -> updates.add(extent.createRemoval()));
    LetterExtent split = table.findExtent(nodeId, endPosition);
    if (split == null) {
      updates.addAll(table.getFingerprints().createRemovals(nodeId));
    }
    if (split == null || split.firstPosition() >= endPosition) {
      finishPurge(updates, onDurable);
    } else if (!split.isIndexed()) {
      updates.add(split.createRemoval());
      updates.add(
          LetterExtent.createUnindexed(
              nodeId, endPosition, split.endPosition(), split.sizeBytes()));
      finishPurge(updates, onDurable);
    } else {
      sealedPosition = writer.getLog().getEndOffset();
      LetterReader.readExtent(
          loop,
          writer,
          split,
          endPosition,
          rest -> purgeStart(split, endPosition, rest, onDurable));
    }
  }

  /** Reads a page of a node's committed letters. The page is empty only at their end. */
  public void readLetters(
      String nodeId, long position, Consumer<Inspector.DeadLetterPage> callback) {
    readPage(nodeId, position, new ArrayList<>(), page -> completePage(nodeId, page, callback));
  }

  /** Adds the end and the count of one moment, and passes the page once they are committed. */
  private void completePage(
      String nodeId, Inspector.DeadLetterPage page, Consumer<Inspector.DeadLetterPage> callback) {
    LetterExtent last = table.findLastExtent(nodeId);
    long endPosition = last == null ? 0 : last.endPosition();
    long letterCount = table.getExtents(nodeId).stream().mapToLong(LetterExtent::letterCount).sum();
    Runnable answer =
        () ->
            callback.accept(
                new Inspector.DeadLetterPage(
                    page.records(), page.nextOffset(), endPosition, letterCount));
    if (endPosition <= writer.getLog().getCommitOffset()) {
      answer.run();
    } else {
      writer.runAfterCommit(answer);
    }
  }

  void close() {
    isClosed = true;
    compactor.close();
  }

  /**
   * The quota is a part of the disk of its own, so it still holds while other logs' backlogs have
   * reduced every log to an equal share.
   */
  private boolean hasCapacity(String pipeline) {
    ReplicatedLog log = writer.getLog();
    long capacityBytes = log.getDiskCapacityBytes();
    long reserveBytes = log.getDiskReserveBytes(0);
    long liveBytes = table.getLiveBytes();
    long quotaBytes = Math.min(MAX_LOG_BYTES, Math.max(capacityBytes / DISK_DIVISOR, reserveBytes));
    // Without the reserve, one failing record would keep a junction from emptying a full disk.
    bytesBeforeReserve =
        capacityBytes > 0 ? Long.MAX_VALUE : Math.min(bytesBeforeReserve, liveBytes);
    boolean hasReserve = capacityBytes <= 0 && liveBytes - bytesBeforeReserve < reserveBytes;
    long freeBytes = (hasReserve ? MAX_LOG_BYTES : quotaBytes) - liveBytes;
    return (!log.isFull() || log.isOutOfSpace())
        && table.getPipelineBytes(pipeline) < Math.min(MAX_PIPELINE_BYTES, freeBytes);
  }

  /** Adds the letters to the node's last extent, unless that is full, sealed or a copy. */
  private void addLetters(String nodeId, List<RecordFailure> failures, List<StateUpdate> updates) {
    long offset = writer.getLog().getEndOffset();
    long sizeBytes = estimateSizeBytes(failures) + ENTRY_OVERHEAD_BYTES;
    LetterExtent last = table.findLastExtent(nodeId);
    if (last == null
        || !last.isIndexed()
        || last.firstPosition() < sealedPosition
        || last.getStartOffset() >= last.endPosition()
        || LetterExtent.isFull(last.offsets().size(), last.sizeBytes())) {
      last = new LetterExtent(nodeId, offset, offset, List.of(), 0, 0, table.getWrittenBytes());
    }
    updates.add(new StateUpdate.Letters(nodeId, failures, 0));
    updates.add(
        new LetterExtent(
            nodeId,
            last.firstPosition(),
            offset + 1,
            Stream.concat(last.offsets().stream(), Stream.of(offset)).toList(),
            last.letterCount() + failures.size(),
            last.sizeBytes() + sizeBytes,
            last.precedingBytes()));
    updates.add(new StateUpdate.WrittenLetterBytes(table.getWrittenBytes() + sizeBytes));
  }

  /**
   * Replaces {@code extent} with its {@code rest} from {@code position}, and purges what precedes
   * it.
   */
  private void purgeStart(
      LetterExtent extent, long position, LetterReader.Result rest, Runnable onDurable) {
    if (isClosed || !table.isCurrent(extent) || rest.nextPosition() < extent.endPosition()) {
      loop.schedule(RETRY_NANOS, () -> purgeLetters(extent.nodeId(), position, onDurable));
      return;
    }
    List<Long> offsets = extent.offsets().stream().filter(offset -> offset >= position).toList();
    List<StateUpdate> updates = new ArrayList<>();
    table.getExtents(extent.nodeId()).stream()
        .takeWhile(earlier -> earlier.firstPosition() < position)
        .forEach(earlier -> updates.add(earlier.createRemoval()));
    updates.add(
        new LetterExtent(
            extent.nodeId(),
            position,
            extent.endPosition(),
            offsets,
            rest.getLetterCount(),
            rest.getSizeBytes() + (long) rest.groups().size() * ENTRY_OVERHEAD_BYTES,
            extent.precedingBytes()));
    finishPurge(updates, onDurable);
  }

  private void finishPurge(List<StateUpdate> updates, Runnable onDurable) {
    if (!updates.isEmpty()) {
      writer.appendUpdates(updates, true);
      compactor.start();
    }
    writer.runAfterCommit(onDurable);
  }

  private void readPage(
      String nodeId,
      long position,
      List<RecordFailure> letters,
      Consumer<Inspector.DeadLetterPage> callback) {
    LetterExtent extent = table.findExtent(nodeId, position);
    if (isClosed) {
      return;
    }
    if (extent == null || isPageFull(letters)) {
      callback.accept(new Inspector.DeadLetterPage(letters, position));
      return;
    }
    LetterReader.readExtent(
        loop,
        writer,
        extent,
        position,
        result -> {
          for (StateUpdate.Letters group : result.groups()) {
            letters.addAll(group.failures());
            if (isPageFull(letters)) {
              callback.accept(new Inspector.DeadLetterPage(letters, group.position() + 1));
              return;
            }
          }
          if (result.nextPosition() > Math.max(position, extent.firstPosition())
              || !table.isCurrent(extent)) {
            readPage(nodeId, result.nextPosition(), letters, callback);
          } else if (!letters.isEmpty()) {
            // The next entry is unreadable. A request for it times out until the log has repaired
            // it.
            callback.accept(new Inspector.DeadLetterPage(letters, position));
          }
        });
  }

  private static boolean isPageFull(List<RecordFailure> letters) {
    return letters.size() >= MAX_PAGE_LETTER_COUNT || estimateSizeBytes(letters) >= MAX_PAGE_BYTES;
  }
}
