package dev.penstock.engine.shuffle;

import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.protocol.ShuffleMessage;
import dev.penstock.operator.RecordMerger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns frames into entries of the local partitions. A partition accepts the steps of each input in
 * order, and only the rows after the position that it has, so it appends each row once. Used once.
 */
final class FrameBatch {
  private static final long MAX_MERGED_BYTES = 1 << 20;

  /** Stateful steps use one ingest time for all rows of an entry. */
  private static final long MAX_TIME_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The part of a frame that is new.
   *
   * @param indexesByRow the partition of each row, or the partition count for a row that is dropped
   * @param indexes the partitions whose position it advances
   * @param timeNanos its ingest time, but at least that of the input's previous part
   */
  private record Part(ReceivedFrame frame, int[] indexesByRow, BitSet indexes, long timeNanos) {
    long getHeldRevision() {
      return frame.header().heldRevision();
    }
  }

  /** A local partition, with the input positions that the batch has accepted. */
  private static final class Target {
    final ShuffleMember member;
    final Long2LongHashMap positionsByInputId = new Long2LongHashMap(-1);
    long admittedRevision = -1;

    Target(ShuffleMember member) {
      this.member = member;
    }

    LogWriter getWriter() {
      return member.getLog().getWriter();
    }

    long getPosition(long inputId) {
      long position = positionsByInputId.get(inputId);
      return position >= 0 ? position : getWriter().getState().getShuffle().getPosition(inputId);
    }

    boolean admitsRows(long minRevision) {
      if (admittedRevision < minRevision && member.admitsRows(minRevision)) {
        admittedRevision = minRevision;
      }
      return admittedRevision >= minRevision;
    }
  }

  private final ShuffleGroup group;
  private final @Nullable Target[] targets;
  private final List<Part> parts = new ArrayList<>();
  private final Map<Long, Long> timesByInputId = new HashMap<>();

  FrameBatch(ShuffleGroup group, int partitionCount) {
    this.group = group;
    targets = new Target[partitionCount];
  }

  /** Adds what the partitions accept of {@code frame}, and returns whether that is all of it. */
  boolean addFrame(ReceivedFrame frame) {
    ShuffleMessage.Header header = frame.header();
    long[] positions = new long[targets.length];
    BitSet advancedIndexes = new BitSet();
    boolean isAccepted = true;
    for (int i = 0; i < header.indexes().length; i++) {
      int index = (int) header.indexes()[i];
      Target target = findTarget(index);
      positions[index] = target == null ? -1 : target.getPosition(header.inputId());
      if (positions[index] >= header.endPosition()) {
        continue;
      }
      if (target != null
          && positions[index] >= header.previousPositions()[i]
          && target.admitsRows(header.minRevision())) {
        target.positionsByInputId.put(header.inputId(), header.endPosition());
        advancedIndexes.set(index);
      } else {
        positions[index] = Long.MAX_VALUE;
        isAccepted = false;
      }
    }
    if (!advancedIndexes.isEmpty()) {
      long timeNanos = timesByInputId.merge(header.inputId(), frame.getTimeNanos(), Math::max);
      parts.add(new Part(frame, assignRows(frame, positions), advancedIndexes, timeNanos));
    }
    return isAccepted;
  }

  /** Returns the logs that must commit before the accepted frames are durable. */
  List<LogWriter> appendEntries() {
    parts.sort(Comparator.comparingLong(Part::timeNanos));
    for (int start = 0, end; start < parts.size(); start = end) {
      end = findMergeEnd(start);
      appendParts(parts.subList(start, end));
    }
    return Arrays.stream(targets).filter(Objects::nonNull).map(Target::getWriter).toList();
  }

  private @Nullable Target findTarget(int index) {
    ShuffleMember member = targets[index] == null ? group.findMember(index) : null;
    if (member != null) {
      targets[index] = new Target(member);
    }
    return targets[index];
  }

  private int[] assignRows(ReceivedFrame frame, long[] positions) {
    Records records = frame.records();
    int[] indexesByRow = new int[records.getRowCount()];
    for (int row = 0; row < indexesByRow.length; row++) {
      int index = Keys.selectPartition(records.keys(), row, targets.length);
      boolean isNew = frame.header().basePosition() + records.originRows()[row] > positions[index];
      indexesByRow[row] = isNew ? index : targets.length;
    }
    return indexesByRow;
  }

  /** Returns the end of the parts from {@code start} on that can share entries. */
  private int findMergeEnd(int start) {
    Records first = parts.get(start).frame.records();
    long firstNanos = first.getLatestIngestTimeNanos();
    long sizeBytes = first.getSizeBytes();
    for (int end = start + 1; end < parts.size(); end++) {
      Records next = parts.get(end).frame.records();
      sizeBytes += next.getSizeBytes();
      if (sizeBytes > MAX_MERGED_BYTES
          || Math.abs(next.getLatestIngestTimeNanos() - firstNanos) > MAX_TIME_SPREAD_NANOS
          || parts.get(end).getHeldRevision() != parts.get(start).getHeldRevision()
          || !next.batch().schema().equals(first.batch().schema())) {
        return end;
      }
    }
    return parts.size();
  }

  /** Gives each partition that {@code merged} advances one entry. */
  private void appendParts(List<Part> merged) {
    Records all =
        RecordMerger.concatenate(
            merged.stream().map(part -> part.frame.records().markRekeyed()).toList());
    int[][] rowsByIndex = groupRows(merged);
    BitSet indexes = new BitSet();
    merged.forEach(part -> indexes.or(part.indexes));
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      int[] rows = rowsByIndex[index];
      new StreamAppender(Objects.requireNonNull(targets[index]).getWriter(), group.getSummary())
          .appendRows(
              rows.length == all.getRowCount() ? all : all.selectRows(rows, rows.length),
              merged.getFirst().getHeldRevision(),
              createProgress(merged, index));
    }
  }

  private int[][] groupRows(List<Part> merged) {
    int[] counts = new int[targets.length + 1];
    for (Part part : merged) {
      for (int index : part.indexesByRow) {
        counts[index]++;
      }
    }
    int[][] rowsByIndex = new int[counts.length][];
    Arrays.setAll(rowsByIndex, index -> new int[counts[index]]);
    Arrays.fill(counts, 0);
    int row = 0;
    for (Part part : merged) {
      for (int index : part.indexesByRow) {
        rowsByIndex[index][counts[index]++] = row++;
      }
    }
    return rowsByIndex;
  }

  private static StateUpdate.ShuffleProgress createProgress(List<Part> merged, int index) {
    Map<Long, Long> positionsByInputId = new LinkedHashMap<>();
    long gapNanos = 0;
    for (Part part : merged) {
      if (part.indexes.get(index)) {
        ShuffleMessage.Header header = part.frame.header();
        positionsByInputId.put(header.inputId(), header.endPosition());
        if (header.gapNanos() != 0) {
          gapNanos = Math.max(gapNanos, Math.max(header.gapNanos(), part.timeNanos));
        }
      }
    }
    return new StateUpdate.ShuffleProgress(positionsByInputId, gapNanos);
  }
}
