package dev.penstock.log.storage;

import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where each entry of one log is stored. Used only on the event loop. */
final class ExtentMap {
  /** The entries from {@code firstOffset} to {@code endOffset} are read from {@code source}. */
  static final class Extent {
    final long firstOffset;
    final EntrySource source;
    long endOffset;

    private Extent(long firstOffset, long endOffset, EntrySource source) {
      this.firstOffset = firstOffset;
      this.endOffset = endOffset;
      this.source = source;
    }
  }

  private final TreeMap<Long, Extent> extents = new TreeMap<>();
  private final IdentityHashMap<EntrySource, Integer> extentCounts = new IdentityHashMap<>(2);
  private final Consumer<EntrySource> onUnreferenced;

  /** The extent that was put last, unless a range has been removed since. Most lookups hit it. */
  private @Nullable Extent newest;

  ExtentMap(Consumer<EntrySource> onUnreferenced) {
    this.onUnreferenced = onUnreferenced;
  }

  Collection<Extent> getExtents() {
    return extents.values();
  }

  boolean containsSource(EntrySource source) {
    return extentCounts.containsKey(source);
  }

  @Nullable Extent findExtent(long offset) {
    if (newest != null && offset >= newest.firstOffset && offset < newest.endOffset) {
      return newest;
    }
    Map.Entry<Long, Extent> floor = extents.floorEntry(offset);
    return floor != null && offset < floor.getValue().endOffset ? floor.getValue() : null;
  }

  /** Returns the extents that overlap a range that is not empty. */
  List<Extent> listExtents(long firstOffset, long endOffset) {
    Extent first = findExtent(firstOffset);
    return List.copyOf(
        extents.subMap(first == null ? firstOffset : first.firstOffset, endOffset).values());
  }

  /** Makes {@code source} the location of a range that is not empty. */
  Extent putRange(long firstOffset, long endOffset, EntrySource source) {
    removeRange(firstOffset, endOffset);
    newest = addExtent(firstOffset, endOffset, source);
    return newest;
  }

  void removeRange(long firstOffset, long endOffset) {
    newest = null;
    Map.Entry<Long, Extent> entry;
    while ((entry = extents.lowerEntry(endOffset)) != null
        && entry.getValue().endOffset > firstOffset) {
      Extent extent = entry.getValue();
      extents.remove(extent.firstOffset);
      if (extent.firstOffset < firstOffset) {
        addExtent(extent.firstOffset, firstOffset, extent.source);
      }
      if (extent.endOffset > endOffset) {
        addExtent(endOffset, extent.endOffset, extent.source);
      }
      if (extentCounts.merge(extent.source, -1, Integer::sum) == 0) {
        extentCounts.remove(extent.source);
        onUnreferenced.accept(extent.source);
      }
    }
  }

  private Extent addExtent(long firstOffset, long endOffset, EntrySource source) {
    Extent extent = new Extent(firstOffset, endOffset, source);
    extents.put(firstOffset, extent);
    extentCounts.merge(source, 1, Integer::sum);
    return extent;
  }
}
