package dev.penstock.server.guard;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest failures that the samples have had with the change. A window's id is that of its first
 * record, which a temporary window can lack, so windows are also indexed by key.
 */
final class SampledFailures {
  private static final int MAX_ENTRY_COUNT = 20_000;

  /**
   * @param finding what follows if the live flow has the failure too; null if nothing does
   * @param isNew whether the record passes without the change
   */
  record Entry(@Nullable Finding finding, boolean isNew) {}

  private record Index(String nodeId, @Nullable String sourceId, @Nullable String windowKey) {}

  private final SequencedMap<Index, Entry> entries = new LinkedHashMap<>();

  void addEntry(FailedRecord failure, Entry entry) {
    entries.put(new Index(failure.nodeId(), failure.getSourceId(), null), entry);
    String windowKey = failure.findWindowKey();
    if (windowKey != null) {
      // If a key's windows have both new and existing failures, a live one can be either.
      entries.merge(
          new Index(failure.nodeId(), null, windowKey),
          entry,
          (earlier, next) ->
              earlier.isNew() == next.isNew()
                  ? earlier.finding() == null ? next : earlier
                  : new Entry(failure.createFinding(FailedRecord.UNREPRODUCED), false));
    }
    while (entries.size() > MAX_ENTRY_COUNT) {
      entries.pollFirstEntry();
    }
  }

  @Nullable Entry findEntry(FailedRecord failure) {
    Entry entry = entries.get(new Index(failure.nodeId(), failure.getSourceId(), null));
    return entry != null
        ? entry
        : entries.get(new Index(failure.nodeId(), null, failure.findWindowKey()));
  }
}
