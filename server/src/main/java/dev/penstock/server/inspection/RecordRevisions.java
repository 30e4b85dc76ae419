package dev.penstock.server.inspection;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** The revision of each record number, so that a record in several logs counts once. */
final class RecordRevisions {
  private final Map<Long, RangeMap<Long, Long>> revisionsByPartition = new HashMap<>();

  /** Adds the records of {@code entry} from {@code minNumber} on. */
  void addEntry(LogReader.Entry entry, long minNumber) {
    getRevisions(entry.getOrigin().partitionId())
        .put(
            createRange(
                Math.max(minNumber, entry.getOrigin().firstRecordNumber()),
                entry.header().mark().nextRecordNumber()),
            entry.getOrigin().revision());
  }

  long countRecords(
      long partitionId, long firstNumber, long endNumber, LongPredicate acceptsRevision) {
    return getRevisions(partitionId)
        .subRangeMap(createRange(firstNumber, endNumber))
        .asMapOfRanges()
        .entrySet()
        .stream()
        .filter(entry -> acceptsRevision.test(entry.getValue()))
        .mapToLong(entry -> entry.getKey().upperEndpoint() - entry.getKey().lowerEndpoint())
        .sum();
  }

  private static Range<Long> createRange(long firstNumber, long endNumber) {
    return Range.closedOpen(firstNumber, Math.max(firstNumber, endNumber));
  }

  private RangeMap<Long, Long> getRevisions(long partitionId) {
    return revisionsByPartition.computeIfAbsent(partitionId, _ -> TreeRangeMap.create());
  }
}
