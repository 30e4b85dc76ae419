package dev.penstock.engine.state;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.LetterExtent;
import dev.penstock.graph.NodeIds;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The state of a dead-letter log: where each node's letters are, and what each writer has sent. */
public final class DeadLetterTable {
  private static final int ESTIMATED_WRITER_BYTES = 48;
  private static final int ESTIMATED_EXTENT_BYTES = 128;

  private record Writer(long writerId, long partitionId) {}

  private final Map<Writer, StateUpdate.WriterProgress> writerProgress = new LinkedHashMap<>();
  private final Map<Writer, StateUpdate.WriterPosition> writerPositions = new LinkedHashMap<>();

  /** Each node's extents by their first position. */
  private final Map<String, TreeMap<Long, LetterExtent>> extentsByNode = new HashMap<>();

  private final TreeSet<LetterExtent> extentsByOffset =
      new TreeSet<>(
          Comparator.comparingLong(LetterExtent::getStartOffset)
              .thenComparing(LetterExtent::nodeId)
              .thenComparingLong(LetterExtent::firstPosition));
  private final TreeSet<LetterExtent> unindexedExtents =
      new TreeSet<>(extentsByOffset.comparator());
  private final Map<String, Long> letterCountsByNode = new TreeMap<>();
  private final Map<String, Long> bytesByPipeline = new HashMap<>();
  private final LetterFingerprints fingerprints = new LetterFingerprints();
  private long liveBytes;
  private long writtenBytes;

  /** Returns the last position that the writer has reported on the partition, or -1. */
  public long getWriterPosition(long writerId, long partitionId) {
    StateUpdate.WriterPosition position = writerPositions.get(new Writer(writerId, partitionId));
    return position == null ? -1 : position.position();
  }

  /** Returns how many letters of an incomplete position the writer has reported. */
  public int getWrittenLetterCount(long writerId, long partitionId, long position) {
    StateUpdate.WriterProgress progress = writerProgress.get(new Writer(writerId, partitionId));
    return progress != null && progress.position() == position ? progress.letterCount() : 0;
  }

  public LetterFingerprints getFingerprints() {
    return fingerprints;
  }

  /** Returns a view of a node's extents, oldest first. */
  public Collection<LetterExtent> getExtents(String nodeId) {
    TreeMap<Long, LetterExtent> extents = extentsByNode.get(nodeId);
    return extents == null ? List.of() : extents.values();
  }

  /** Returns the node's first extent that ends above {@code position}, or null. */
  public @Nullable LetterExtent findExtent(String nodeId, long position) {
    TreeMap<Long, LetterExtent> extents = extentsByNode.get(nodeId);
    if (extents == null) {
      return null;
    }
    Map.Entry<Long, LetterExtent> entry = extents.floorEntry(position);
    if (entry == null || entry.getValue().endPosition() <= position) {
      entry = extents.higherEntry(position);
    }
    return entry == null ? null : entry.getValue();
  }

  public @Nullable LetterExtent findLastExtent(String nodeId) {
    TreeMap<Long, LetterExtent> extents = extentsByNode.get(nodeId);
    return extents == null ? null : extents.lastEntry().getValue();
  }

  /** Returns whether no update has replaced or removed {@code extent}. */
  public boolean isCurrent(LetterExtent extent) {
    return extent.equals(findExtent(extent.nodeId(), extent.firstPosition()));
  }

  /** Returns the extent with the lowest offset, or null. */
  public @Nullable LetterExtent findOldestExtent() {
    return extentsByOffset.isEmpty() ? null : extentsByOffset.first();
  }

  public @Nullable LetterExtent findUnindexedExtent() {
    return unindexedExtents.isEmpty() ? null : unindexedExtents.first();
  }

  public Map<String, Long> copyLetterCounts() {
    return new TreeMap<>(letterCountsByNode);
  }

  public long getPipelineBytes(String pipeline) {
    return bytesByPipeline.getOrDefault(pipeline, 0L);
  }

  /** Returns the size of the letters that are not purged. */
  public long getLiveBytes() {
    return liveBytes;
  }

  /** Returns the size of all letters and copies that the log has ever had. */
  public long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the size of the purged letters that an older extent keeps in the log. */
  public long getGarbageBytes() {
    return extentsByOffset.isEmpty()
        ? 0
        : writtenBytes - extentsByOffset.first().precedingBytes() - liveBytes;
  }

  /** Returns false if {@code update} is of another kind. */
  boolean tryApply(StateUpdate update) {
    switch (update) {
      case StateUpdate.WriterPosition position -> putPosition(position);
      case StateUpdate.WriterProgress progress -> putProgress(progress);
      case StateUpdate.RepeatableLetters letters -> fingerprints.applyUpdate(letters);
      case StateUpdate.LetterRange range -> putRange(range);
      case LetterExtent extent -> putExtent(extent);
      case StateUpdate.WrittenLetterBytes(long sizeBytes) -> writtenBytes = sizeBytes;
      default -> {
        return false;
      }
    }
    return true;
  }

  private void putPosition(StateUpdate.WriterPosition position) {
    Writer writer = new Writer(position.writerId(), position.partitionId());
    writerPositions.put(writer, position);
    writerProgress.computeIfPresent(
        writer, (_, progress) -> progress.position() > position.position() ? progress : null);
  }

  private void putProgress(StateUpdate.WriterProgress progress) {
    writerProgress.put(new Writer(progress.writerId(), progress.partitionId()), progress);
  }

  private void putRange(StateUpdate.LetterRange range) {
    List.copyOf(getExtents(range.nodeId())).forEach(extent -> putExtent(extent.createRemoval()));
    putExtent(
        LetterExtent.createUnindexed(
            range.nodeId(), range.startOffset(), range.endOffset(), range.sizeBytes()));
  }

  private void putExtent(LetterExtent extent) {
    TreeMap<Long, LetterExtent> extents =
        extentsByNode.computeIfAbsent(extent.nodeId(), _ -> new TreeMap<>());
    LetterExtent previous = extents.remove(extent.firstPosition());
    if (previous != null) {
      extentsByOffset.remove(previous);
      unindexedExtents.remove(previous);
      addSizes(previous, -1);
    }
    if (extent.firstPosition() < extent.endPosition()) {
      extents.put(extent.firstPosition(), extent);
      extentsByOffset.add(extent);
      if (!extent.isIndexed()) {
        unindexedExtents.add(extent);
      }
      addSizes(extent, 1);
    } else if (extents.isEmpty()) {
      extentsByNode.remove(extent.nodeId());
    }
  }

  long getSizeBytes() {
    return (long) writerPositions.size() * ESTIMATED_WRITER_BYTES
        + (long) extentsByOffset.size() * ESTIMATED_EXTENT_BYTES
        + fingerprints.getSizeBytes();
  }

  void captureWriters(List<StateUpdate> updates) {
    updates.addAll(writerPositions.values());
    updates.addAll(writerProgress.values());
    fingerprints.captureFingerprints(updates);
    if (writtenBytes > 0) {
      updates.add(new StateUpdate.WrittenLetterBytes(writtenBytes));
    }
  }

  List<LetterExtent> copyExtents() {
    return List.copyOf(extentsByOffset);
  }

  private void addSizes(LetterExtent extent, int sign) {
    liveBytes += sign * extent.sizeBytes();
    addToSum(bytesByPipeline, NodeIds.getPipeline(extent.nodeId()), sign * extent.sizeBytes());
    addToSum(letterCountsByNode, extent.nodeId(), (long) sign * extent.letterCount());
  }

  private static void addToSum(Map<String, Long> sums, String key, long amount) {
    if (sums.merge(key, amount, Long::sum) == 0) {
      sums.remove(key);
    }
  }
}
