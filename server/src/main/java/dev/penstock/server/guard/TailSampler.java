package dev.penstock.server.guard;

import com.google.common.base.Throwables;
import dev.penstock.core.data.Records;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.Mark;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an equal share of the records that each partition has gained since the previous sample.
 * Confined to its executor.
 */
final class TailSampler {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int MAX_PARTITION_BYTES = 2 << 20;
  private static final int MAX_SAMPLE_BYTES = 16 << 20;

  /** One partition, and how far it has been sampled. */
  private static final class Position {
    long nextOffset;
    long recordCount;

    /** The fraction of a record that earlier samples owe. */
    double credit;
  }

  /** The newest entries of one partition, oldest first. */
  private static final class Tail {
    final SliceItem.Location log;
    final Position position;
    final Inspector.EntryPage bounds;
    final List<LogReader.Entry> entries = new ArrayList<>();
    long quota;
    long remainingBytes;

    Tail(SliceItem.Location log, Position position, Inspector.EntryPage bounds) {
      this.log = log;
      this.position = position;
      this.bounds = bounds;
    }

    long countNewRecords() {
      return Math.max(0, bounds.head().getRecordCount() - position.recordCount);
    }

    long getStartOffset() {
      return Math.max(position.nextOffset, bounds.startOffset());
    }
  }

  /** One sample, oldest first. {@code error} is set if a partition did not answer. */
  record Sample(List<Records> records, @Nullable String error) {}

  private final Inspector inspector;
  private final Executor executor;
  private final Map<Long, Position> positionsByLogId = new HashMap<>();

  TailSampler(Inspector inspector, Executor executor) {
    this.inspector = inspector;
    this.executor = executor;
  }

  /** Returns about {@code maxRecordCount} records at most. The result never fails. */
  CompletableFuture<Sample> readSample(List<SliceItem.Location> logs, int maxRecordCount) {
    List<String> errors = new ArrayList<>();
    return collectResults(logs.stream().map(this::readBounds).toList(), errors)
        .thenComposeAsync(
            tails -> {
              assignQuotas(tails, maxRecordCount);
              return collectResults(tails.stream().map(this::readTail).toList(), errors);
            },
            executor)
        .thenApplyAsync(
            parts ->
                new Sample(
                    parts.stream()
                        .flatMap(List::stream)
                        .sorted(
                            Comparator.comparingLong(records -> records.origin().ingestTimeNanos()))
                        .toList(),
                    errors.isEmpty() ? null : errors.getFirst()),
            executor);
  }

  private CompletableFuture<Tail> readBounds(SliceItem.Location log) {
    Position position = positionsByLogId.computeIfAbsent(log.logId(), _ -> new Position());
    return inspector
        .readEntries(log.primary(), log.logId(), 0, 0)
        .thenApply(bounds -> new Tail(log, position, bounds));
  }

  /** A partition's history says nothing about its rate, so the first samples are equally large. */
  private static void assignQuotas(List<Tail> tails, int maxRecordCount) {
    long newCount =
        tails.stream()
            .filter(tail -> tail.position.nextOffset > 0)
            .mapToLong(Tail::countNewRecords)
            .sum();
    double share = Math.min(1, (double) maxRecordCount / Math.max(1, newCount));
    for (Tail tail : tails) {
      tail.position.credit +=
          tail.position.nextOffset == 0
              ? Math.min(tail.countNewRecords(), Math.ceilDiv(maxRecordCount, tails.size()))
              : share * tail.countNewRecords();
      tail.quota = (long) tail.position.credit;
      tail.position.credit -= (double) tail.quota;
      tail.remainingBytes = Math.min(MAX_PARTITION_BYTES, MAX_SAMPLE_BYTES / tails.size());
    }
  }

  private CompletableFuture<List<Records>> readTail(Tail tail) {
    long endOffset = tail.bounds.endOffset();
    double share = (double) tail.quota / Math.max(1, tail.countNewRecords());
    long entryCount =
        tail.position.nextOffset == 0
            ? 1
            : 1 + (long) (share * (endOffset - tail.getStartOffset()));
    return readBackward(tail, endOffset, entryCount)
        .thenApplyAsync(_ -> finishTail(tail), executor);
  }

  private CompletableFuture<?> readBackward(Tail tail, long endOffset, long entryCount) {
    if (endOffset <= tail.getStartOffset()
        || tail.remainingBytes <= 0
        || tail.entries.stream().mapToLong(LogReader.Entry::getRecordCount).sum() >= tail.quota) {
      return CompletableFuture.completedFuture(tail);
    }
    long startOffset = Math.max(tail.getStartOffset(), endOffset - entryCount);
    return readForward(tail, startOffset, endOffset, 0)
        .thenComposeAsync(_ -> readBackward(tail, startOffset, 4 * entryCount), executor);
  }

  /** Inserts the entries in {@code [offset, endOffset)} at {@code index}. */
  private CompletableFuture<?> readForward(Tail tail, long offset, long endOffset, int index) {
    if (offset >= endOffset || tail.remainingBytes <= 0) {
      return CompletableFuture.completedFuture(tail);
    }
    return inspector
        .readEntries(
            tail.log.primary(),
            tail.log.logId(),
            offset,
            (int) Math.min(PAGE_BYTES, tail.remainingBytes))
        .thenComposeAsync(
            page -> {
              List<LogReader.Entry> entries =
                  LogReader.getEntries(page).stream()
                      .filter(entry -> entry.getOffset() < endOffset)
                      .toList();
              tail.entries.addAll(index, entries);
              entries.forEach(entry -> tail.remainingBytes -= entry.payload().length);
              return readForward(
                  tail,
                  page.nextOffset() > offset ? page.nextOffset() : endOffset,
                  endOffset,
                  index + entries.size());
            },
            executor);
  }

  /**
   * Advances the position, and returns the newest records. Of an entry that exceeds the quota, it
   * takes random rows.
   */
  private List<Records> finishTail(Tail tail) {
    if (tail.entries.isEmpty()) {
      return List.of();
    }
    // The head can include uncommitted records, which belong to the next sample.
    boolean isHeadCommitted = tail.bounds.head().nextOffset() <= tail.bounds.endOffset();
    Mark end = isHeadCommitted ? tail.bounds.head() : tail.entries.getLast().header().mark();
    tail.position.nextOffset = end.nextOffset();
    tail.position.recordCount = end.getRecordCount();
    SplittableRandom random = new SplittableRandom(end.nextOffset());
    LogReader reader = new LogReader(inspector, tail.log);
    List<Records> sample = new ArrayList<>();
    long missingCount = tail.quota;
    for (LogReader.Entry entry : tail.entries.reversed()) {
      if (missingCount <= 0) {
        break;
      }
      double share = (double) missingCount / Math.max(1, entry.getRecordCount());
      missingCount -= entry.getRecordCount();
      for (Junction.Output output : reader.decodeRecords(entry).reversed()) {
        int[] rows =
            IntStream.range(0, output.records().getRowCount())
                .filter(_ -> random.nextDouble() < share)
                .toArray();
        if (rows.length > 0) {
          sample.add(output.records().selectRows(rows, rows.length));
        }
      }
    }
    return sample.reversed();
  }

  /**
   * Returns the results of the futures that succeed, and adds the others' messages to {@code
   * errors}.
   */
  private <T> CompletableFuture<List<T>> collectResults(
      List<CompletableFuture<T>> futures, List<String> errors) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .handleAsync(
            (_, failure) -> {
              if (failure != null) {
                errors.add(String.valueOf(Throwables.getRootCause(failure).getMessage()));
              }
              return futures.stream()
                  .filter(future -> !future.isCompletedExceptionally())
                  .map(CompletableFuture::resultNow)
                  .toList();
            },
            executor);
  }
}
