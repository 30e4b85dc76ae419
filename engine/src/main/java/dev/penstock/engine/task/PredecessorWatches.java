package dev.penstock.engine.task;

import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.link.RemoteCursor;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Watches the cursors of the predecessors for which this server's gates wait. Gates with the same
 * predecessors share a watch, so n flows that wait for each other cost n requests.
 */
final class PredecessorWatches {
  /** Selects every partition, because any of them can have had a key of another ingestor. */
  private static final long ALL_PARTITIONS = -1;

  /** The cursors of one slice item on one partition or on all. */
  final class Watch {
    private final String key;
    private final long partitionId;
    private final Map<CursorKey, RemoteCursor> pendingCursors = new LinkedHashMap<>();
    private final Set<CursorKey> finishedCursors = new HashSet<>();

    /** The gates of one lane have the same waiter, and each removes it once. */
    private final List<Runnable> waiters = new ArrayList<>();

    private boolean isIncomplete;

    private Watch(String key, long partitionId) {
      this.key = key;
      this.partitionId = partitionId;
    }

    boolean isFinished() {
      return pendingCursors.isEmpty() && !isIncomplete;
    }

    /** Removes {@code waiter}, and stops watching if it was the last one. */
    void removeWaiter(Runnable waiter) {
      if (waiters.remove(waiter) && waiters.isEmpty()) {
        pendingCursors.values().forEach(RemoteCursor::close);
        Map<Long, Watch> watches = Objects.requireNonNull(watchesByKey.get(key));
        watches.remove(partitionId);
        if (watches.isEmpty()) {
          watchesByKey.remove(key);
        }
      }
    }

    /**
     * Drops the cursors that {@code item} no longer lists. A retired segment's logs may be deleted
     * and never answer. A redirected segment can be listed again, so neither counts as finished.
     */
    private void update(SliceItem.Predecessors item) {
      Set<CursorKey> unlistedCursors = new LinkedHashSet<>(pendingCursors.keySet());
      for (SliceItem.Predecessor segment : item.segments()) {
        boolean hasIngestor = segment.ingestorKey() != 0;
        long ingestorKey = hasIngestor ? segment.ingestorKey() : item.ingestorKey();
        int partitionCount = hasIngestor ? segment.partitionCount() : item.partitionCount();
        long firstId = partitionId == ALL_PARTITIONS ? ingestorKey : partitionId;
        long endId = firstId + (partitionId == ALL_PARTITIONS ? partitionCount : 1);
        for (long id = firstId; id < endId; id++) {
          CursorKey cursor = new CursorKey(segment.nodeKey(), id, segment.openRevision());
          if (!unlistedCursors.remove(cursor) && !finishedCursors.contains(cursor)) {
            long logId = segment.getLogId(id);
            pendingCursors.put(
                cursor,
                RemoteCursor.watch(links.getLink(logId), cursor, () -> finishCursor(cursor)));
          }
        }
      }
      boolean wasIncomplete = isIncomplete;
      isIncomplete =
          item.incompletePartitionIds().stream()
              .anyMatch(id -> partitionId == ALL_PARTITIONS || id == partitionId);
      unlistedCursors.forEach(this::dropCursor);
      if (wasIncomplete && isFinished()) {
        List.copyOf(waiters).forEach(Runnable::run);
      }
    }

    private void finishCursor(CursorKey cursor) {
      finishedCursors.add(cursor);
      dropCursor(cursor);
    }

    private void dropCursor(CursorKey cursor) {
      RemoteCursor pending = pendingCursors.remove(cursor);
      if (pending != null) {
        pending.close();
        if (isFinished()) {
          List.copyOf(waiters).forEach(Runnable::run);
        }
      }
    }
  }

  private final LogLinks links;
  private final Map<String, SliceItem.Predecessors> items = new HashMap<>();
  private final Map<String, Map<Long, Watch>> watchesByKey = new HashMap<>();

  PredecessorWatches(LogLinks links) {
    this.links = links;
  }

  void putItem(SliceItem.Predecessors item) {
    items.put(item.getKey(), item);
    watchesByKey
        .getOrDefault(item.getKey(), Map.of())
        .values()
        .forEach(watch -> watch.update(item));
  }

  Optional<SliceItem.Predecessors> findItem(String key) {
    return Optional.ofNullable(items.get(key));
  }

  void removeItem(SliceItem.Predecessors item) {
    items.remove(item.getKey());
  }

  /**
   * Returns the watch on the predecessors in the slice item {@code key} that can have had keys of
   * {@code partitionId}. It runs {@code waiter} when they have finished.
   */
  Watch addWaiter(String key, long partitionId, Runnable waiter) {
    SliceItem.Predecessors item =
        Objects.requireNonNull(items.get(key), () -> "No slice item: key=" + key);
    long watchedId =
        FlowNode.getNodeKey(partitionId) == item.ingestorKey() ? partitionId : ALL_PARTITIONS;
    Watch watch =
        watchesByKey
            .computeIfAbsent(key, _ -> new TreeMap<>())
            .computeIfAbsent(watchedId, _ -> new Watch(key, watchedId));
    if (watch.waiters.isEmpty()) {
      watch.update(item);
    }
    watch.waiters.add(waiter);
    return watch;
  }
}
