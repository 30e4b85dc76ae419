package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import com.google.common.collect.Lists;
import dev.penstock.core.data.Records;
import dev.penstock.engine.api.Inspector;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.response.BlockingRuntime;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries of one range in order, one page ahead, and follows the log's primary. Blocks;
 * confined to one thread.
 */
final class RangeReader {
  private final ReplayContext context;
  private final ReplayedPartition partition;
  private final int pageBytes;
  private final LogReader decoder;
  private final ArrayDeque<LogReader.Entry> entries = new ArrayDeque<>();

  /** Used by one read at a time. Null after a failure. */
  private @Nullable LogReader pages;

  private @Nullable CompletableFuture<Inspector.EntryPage> nextPage;
  private long nextOffset;
  private long endOffset;

  RangeReader(ReplayContext context, ReplayCursor.Range range, int pageBytes) {
    this.context = context;
    this.pageBytes = pageBytes;
    partition = ReplayedPartition.findPartition(context.flows, range.partitionId());
    decoder = context.createReader(partition.partition());
    pages = context.createReader(partition.partition());
    nextOffset = range.offset();
    endOffset = range.endOffset();
  }

  ReplayedPartition getPartition() {
    return partition;
  }

  /** Returns the number of the first record after the range. Call it before any other read. */
  long readEndNumber() {
    return readLog(reader -> {
      Inspector.EntryPage bounds = reader.readBounds();
      LogReader.Entry end = reader.findFirstEntry(endOffset, bounds.endOffset());
      return end == null ? bounds.head().nextRecordNumber() : end.getOrigin().firstRecordNumber();
    });
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Returns the next entry, or null at the end of the range. */
  LogReader.@Nullable Entry peekEntry() {
    while (entries.isEmpty() && nextOffset < endOffset) {
      Inspector.EntryPage page = awaitResult(nextPage != null ? nextPage : startRead());
      if (page.startOffset() > nextOffset) {
        context.reportGap(
            partition.flow(), "it has dropped records that the replay had not reached");
      }
      nextOffset =
          page.nextOffset() > nextOffset ? Math.min(page.nextOffset(), endOffset) : endOffset;
      nextPage = nextOffset < endOffset ? startRead() : null;
      LogReader.getEntries(page).stream()
          .filter(entry -> entry.getOffset() < endOffset)
          .forEach(entries::add);
      entries.forEach(entry -> context.addClockStep(entry.getOrigin()));
    }
    return entries.peek();
  }

  /** Removes the result of {@link #peekEntry}, and returns its records. */
  List<Records> takeRecords() {
    LogReader.Entry entry = entries.remove();
    return entry.getRecordCount() == 0
        ? List.of()
        : Lists.transform(decoder.decodeRecords(entry), Junction.Output::records);
  }

  /** Moves the end of the range to that of the committed entries. */
  void extendRange() {
    if (nextPage != null) {
      awaitResult(nextPage);
    }
    endOffset = Math.max(endOffset, readLog(LogReader::readBounds).endOffset());
  }

  private CompletableFuture<Inspector.EntryPage> startRead() {
    long offset = nextOffset;
    return BlockingRuntime.getCurrent()
        .startTask(() -> readLog(reader -> readPage(reader, offset)));
  }

  private Inspector.EntryPage readPage(LogReader reader, long offset) {
    Inspector.EntryPage page = reader.readPage(offset, pageBytes);
    if (page.startOffset() > offset) {
      context.requireReplicas(reader);
    }
    return page;
  }

  private <T> T readLog(Function<LogReader, T> read) {
    return context.callWithRetries(() -> {
      LogReader reader =
          pages != null
              ? pages
              : context.createReader(
                  ReplayedPartition.findPartition(context.readCurrentFlows(), partition.getId())
                      .partition());
      pages = null;
      T result = read.apply(reader);
      pages = reader;
      return result;
    });
  }
}
