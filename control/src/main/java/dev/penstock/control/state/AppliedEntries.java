package dev.penstock.control.state;

import dev.penstock.control.protocol.EntryId;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The ids of the consensus entries from which the state derives, for the latest terms. */
public final class AppliedEntries {
  private static final int MAX_TERM_COUNT = 4096;

  /** Both ends are inclusive. */
  public record SequenceRange(long first, long last) {}

  final TreeMap<Long, SequenceRange> rangesByTerm = new TreeMap<>();

  public void addEntry(long term, long sequence) {
    rangesByTerm.merge(
        term,
        new SequenceRange(sequence, sequence),
        (known, added) ->
            new SequenceRange(
                Math.min(known.first, added.first), Math.max(known.last, added.last)));
    if (rangesByTerm.size() > MAX_TERM_COUNT) {
      rangesByTerm.pollFirstEntry();
    }
  }

  public @Nullable EntryId findLatestId() {
    return rangesByTerm.isEmpty()
        ? null
        : new EntryId(rangesByTerm.lastKey(), rangesByTerm.lastEntry().getValue().last);
  }

  /**
   * Returns false if the entry is certain not to have been applied. Old snapshots record no ids.
   */
  public boolean mayContain(EntryId id) {
    if (rangesByTerm.isEmpty() || id.term() < rangesByTerm.firstKey()) {
      return true;
    }
    SequenceRange range = rangesByTerm.get(id.term());
    return range != null
        && id.sequence() <= range.last
        && (id.sequence() >= range.first || id.term() == rangesByTerm.firstKey());
  }
}
