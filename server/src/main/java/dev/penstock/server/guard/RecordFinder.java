package dev.penstock.server.guard;

import dev.penstock.core.data.Records;
import dev.penstock.engine.api.Inspector;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Reads single records of one partition by binary search, without blocking. Used once. */
final class RecordFinder {
  private static final int PAGE_BYTES = 64 << 10;

  private final Inspector inspector;
  private final Executor executor;
  private final SliceItem.Location log;
  private final LogReader reader;
  private final List<Records> found = new ArrayList<>();

  RecordFinder(Inspector inspector, Executor executor, SliceItem.Location log) {
    this.inspector = inspector;
    this.executor = executor;
    this.log = log;
    reader = new LogReader(inspector, log);
  }

  /** Returns, in order, those of the records {@code numbers} that the log still holds. */
  CompletableFuture<List<Records>> findRecords(NavigableSet<Long> numbers) {
    return inspector
        .readEntries(log.primary(), log.logId(), 0, 0)
        .thenComposeAsync(
            bounds -> searchRange(numbers, bounds.startOffset(), bounds.endOffset()), executor);
  }

  private CompletableFuture<List<Records>> searchRange(
      NavigableSet<Long> numbers, long startOffset, long endOffset) {
    if (numbers.isEmpty() || startOffset >= endOffset) {
      return CompletableFuture.completedFuture(found);
    }
    long middleOffset = (startOffset + endOffset) >>> 1;
    return readEntries(middleOffset, endOffset)
        .thenComposeAsync(
            entries -> {
              if (entries.isEmpty()) {
                return searchRange(numbers, startOffset, middleOffset);
              }
              long firstNumber = entries.getFirst().getOrigin().firstRecordNumber();
              long endNumber = entries.getLast().header().mark().nextRecordNumber();
              return searchRange(
                      new TreeSet<>(numbers.headSet(firstNumber, false)), startOffset, middleOffset)
                  .thenComposeAsync(
                      _ -> {
                        entries.forEach(entry -> collectRecords(entry, numbers));
                        return searchRange(
                            new TreeSet<>(numbers.tailSet(endNumber, true)),
                            entries.getLast().getOffset() + 1,
                            endOffset);
                      },
                      executor);
            },
            executor);
  }

  /** Returns the first page from {@code offset} that has stream entries, or none. */
  private CompletableFuture<List<LogReader.Entry>> readEntries(long offset, long endOffset) {
    return inspector
        .readEntries(log.primary(), log.logId(), offset, PAGE_BYTES)
        .thenComposeAsync(
            page ->
                page.payloads().isEmpty()
                        && page.nextOffset() > offset
                        && page.nextOffset() < endOffset
                    ? readEntries(page.nextOffset(), endOffset)
                    : CompletableFuture.completedFuture(LogReader.getEntries(page)),
            executor);
  }

  private void collectRecords(LogReader.Entry entry, NavigableSet<Long> numbers) {
    if (numbers
        .subSet(entry.getOrigin().firstRecordNumber(), entry.header().mark().nextRecordNumber())
        .isEmpty()) {
      return;
    }
    for (Junction.Output output : reader.decodeRecords(entry)) {
      Records records = output.records();
      int[] rows =
          IntStream.range(0, records.getRowCount())
              .filter(row -> numbers.contains(records.getRecordNumber(row)))
              .toArray();
      if (rows.length > 0) {
        found.add(records.selectRows(rows, rows.length));
      }
    }
  }
}
