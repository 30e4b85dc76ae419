package dev.penstock.control.leader;

import dev.penstock.control.protocol.SliceBuckets;
import dev.penstock.slice.SliceItem;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The items that one session has given to its server, and the digests of their buckets. */
final class SentSlice {
  private record Entry(SliceItem item, int bucket, long digest) {}

  private final Map<SliceKey, Entry> entries = new LinkedHashMap<>();
  private final long[] digests = new long[SliceBuckets.COUNT];
  private final BitSet changedBuckets = new BitSet();

  boolean containsKey(SliceKey key) {
    return entries.containsKey(key);
  }

  /** Stores {@code item}, or removes it for null, and adds any difference to {@code part}. */
  void updateItem(SliceKey key, @Nullable SliceItem item, UpdatePart part) {
    Entry previous = entries.get(key);
    if (previous != null) {
      if (item != null && item.equals(previous.item)) {
        // The newer instance shares its memory with the state.
        entries.put(key, new Entry(item, previous.bucket, previous.digest));
        return;
      }
      addDigest(previous.bucket, -previous.digest);
    }
    if (item != null) {
      Entry entry = new Entry(item, SliceBuckets.getBucket(item.getKey()), part.addItem(item));
      entries.put(key, entry);
      addDigest(entry.bucket, entry.digest);
    } else if (previous != null) {
      entries.remove(key);
      part.addRemoval(previous.item.getKey());
    }
  }

  /**
   * Keeps the buckets whose digest is in {@code heldDigests}, and returns those digests. Removes
   * the other items, and passes their keys to {@code onRemoved}.
   */
  Map<Integer, Long> retainBuckets(Map<Integer, Long> heldDigests, Consumer<SliceKey> onRemoved) {
    Map<Integer, Long> keptDigests = new TreeMap<>();
    for (int bucket = 0; bucket < digests.length; bucket++) {
      if (Long.valueOf(digests[bucket]).equals(heldDigests.get(bucket))) {
        keptDigests.put(bucket, digests[bucket]);
      } else {
        digests[bucket] = 0;
      }
    }
    entries
        .entrySet()
        .removeIf(entry -> {
          boolean differs = !keptDigests.containsKey(entry.getValue().bucket);
          if (differs) {
            onRemoved.accept(entry.getKey());
          }
          return differs;
        });
    changedBuckets.clear();
    return keptDigests;
  }

  /** Returns the digests that have changed since the previous call, by bucket. */
  Map<Integer, Long> takeChangedDigests() {
    Map<Integer, Long> changed = new TreeMap<>();
    changedBuckets.stream().forEach(bucket -> changed.put(bucket, digests[bucket]));
    changedBuckets.clear();
    return changed;
  }

  private void addDigest(int bucket, long digest) {
    digests[bucket] += digest;
    changedBuckets.set(bucket);
  }
}
