package dev.penstock.engine.state;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate.Cursor;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.slice.CursorKey;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The unfinished cursors of one log. */
public final class CursorTable {
  private static final Comparator<Mark> MARK_ORDER =
      Comparator.comparingLong(Mark::position).thenComparingLong(Mark::nextOffset);

  private final TreeMap<CursorKey, Cursor> cursors =
      new TreeMap<>(
          Comparator.comparingLong(CursorKey::partitionId)
              .thenComparingLong(CursorKey::nodeKey)
              .thenComparingLong(CursorKey::openRevision));
  private final Map<Long, Optional<Mark>> slowestMarkCache = new HashMap<>();
  private final Map<Long, OffsetRanges> unreadBytesCache = new HashMap<>();

  public @Nullable Cursor find(CursorKey key) {
    return cursors.get(key);
  }

  /** Returns the node's cursor on the partition that no barrier has closed, if any. */
  public @Nullable Cursor findOpen(long nodeKey, long partitionId) {
    Map.Entry<CursorKey, Cursor> last =
        cursors.floorEntry(new CursorKey(nodeKey, partitionId, Long.MAX_VALUE));
    boolean isOpen =
        last != null
            && last.getKey().nodeKey() == nodeKey
            && last.getKey().partitionId() == partitionId
            && last.getValue().isOpen();
    return isOpen ? last.getValue() : null;
  }

  /** Returns the cursors of all the node's segments on the partition. */
  public Collection<Cursor> listNodeCursors(long nodeKey, long partitionId) {
    return cursors
        .subMap(
            new CursorKey(nodeKey, partitionId, 0),
            new CursorKey(nodeKey, partitionId, Long.MAX_VALUE))
        .values();
  }

  /** Returns the lowest mark of the partition's cursors, if it has any. */
  public Optional<Mark> getSlowestMark(long partitionId) {
    Optional<Mark> slowest = slowestMarkCache.get(partitionId);
    if (slowest == null) {
      slowest = Optional.ofNullable(findSlowestMark(partitionId));
      slowestMarkCache.put(partitionId, slowest);
    }
    return slowest;
  }

  private @Nullable Mark findSlowestMark(long partitionId) {
    Mark slowest = null;
    for (Cursor cursor : listPartitionCursors(partitionId)) {
      if (slowest == null || MARK_ORDER.compare(cursor.mark(), slowest) < 0) {
        slowest = cursor.mark();
      }
    }
    return slowest;
  }

  /** Returns the bytes of the partition's stream, up to {@code head}, that any cursor must read. */
  public long countUnreadBytes(long partitionId, Mark head) {
    return unreadBytesCache
        .computeIfAbsent(partitionId, this::findUnreadBytes)
        .countBelow(head.byteCount());
  }

  private OffsetRanges findUnreadBytes(long partitionId) {
    return OffsetRanges.of(
        listPartitionCursors(partitionId).stream()
            .map(cursor -> getUnreadRange(cursor, Mark::byteCount))
            .toList());
  }

  static OffsetRanges.Range getUnreadRange(Cursor cursor, ToLongFunction<Mark> coordinate) {
    return new OffsetRanges.Range(
        coordinate.applyAsLong(cursor.mark()),
        cursor.end() == null ? Long.MAX_VALUE : coordinate.applyAsLong(cursor.end()));
  }

  public Collection<Cursor> listPartitionCursors(long partitionId) {
    return cursors
        .subMap(new CursorKey(0, partitionId, 0), new CursorKey(0, partitionId + 1, 0))
        .values();
  }

  public Collection<Cursor> getAll() {
    return cursors.values();
  }

  void put(Cursor cursor) {
    cursors.put(cursor.key(), cursor);
    slowestMarkCache.remove(cursor.key().partitionId());
    unreadBytesCache.remove(cursor.key().partitionId());
  }

  void remove(CursorKey key) {
    cursors.remove(key);
    slowestMarkCache.remove(key.partitionId());
    unreadBytesCache.remove(key.partitionId());
  }
}
