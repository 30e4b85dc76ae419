package dev.penstock.server.inspection;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.feed.EntrySlices;
import dev.penstock.operator.Junction;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.SliceItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the records that one log still holds, from its primary. Blocks; confined to one thread. */
public final class LogReader {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int PROBE_BYTES = 16 << 10;
  private static final int MAX_TAIL_BYTES = 4 << 20;
  private static final int FIRST_TAIL_ENTRY_COUNT = 2;

  /** An entry with records or a barrier. */
  public record Entry(StreamHeader header, byte[] payload) {
    public Origin getOrigin() {
      return header.origin();
    }

    public long getOffset() {
      return header.mark().nextOffset() - 1;
    }

    /** Returns the number of the ingestor's records that precede the entry in its stream. */
    public long getPrecedingRecordCount() {
      return header.mark().getRecordCount() - getRecordCount();
    }

    /** Returns the number of the ingestor's records from which the entry derives. */
    public long getRecordCount() {
      return header.mark().nextRecordNumber() - header.origin().firstRecordNumber();
    }
  }

  private final ReplicaPages pages;
  private final SliceItem.Location log;
  private final EntryBody.Decoder decoder = new EntryBody.Decoder();

  public LogReader(Inspector inspector, SliceItem.Location log) {
    this(inspector, log, List.of());
  }

  /** Also reads the entries that the primary lacks and one of {@code replicas} has. */
  public LogReader(Inspector inspector, SliceItem.Location log, List<String> replicas) {
    pages = new ReplicaPages(inspector, log, replicas);
    this.log = log;
  }

  public static List<Entry> getEntries(Inspector.EntryPage page) {
    return page.payloads().stream()
        .map(payload -> new Entry(EntryFormat.readHeader(payload), payload))
        .toList();
  }

  /** Throws a 503 if the entries that this reader has missed can be on an unreachable replica. */
  public void requireReplicas() {
    if (pages.hasSilentReplica()) {
      throw new HttpProblem(
          503, "A replica that can hold the missing records does not answer: logId=" + log.logId());
    }
  }

  public Inspector.EntryPage readBounds() {
    return pages.readPage(0, 0);
  }

  public Inspector.EntryPage readPage(long offset) {
    return pages.readPage(offset, PAGE_BYTES);
  }

  public Inspector.EntryPage readPage(long offset, int maxBytes) {
    return pages.readPage(offset, Math.clamp(maxBytes, PROBE_BYTES, PAGE_BYTES));
  }

  /** Returns the entry's records, divided as for a task so that the same size limits apply. */
  public List<Junction.Output> decodeRecords(Entry entry) {
    Junction.Output output = decoder.decode(entry.payload(), entry.getOrigin());
    if (output == null
        || entry.getOrigin().partitionId() != log.logId()
        || entry.header().mark().revisions() != null) {
      return output == null ? List.of() : List.of(output);
    }
    return EntrySlices.splitRecords(
            entry.header(), output.records(), EngineLimits.DEFAULT.sliceBytes())
        .stream()
        .map(records -> new Junction.Output(records, null, List.of()))
        .toList();
  }

  /** Returns the first stream entry in {@code [offset, endOffset)}, or null. */
  public @Nullable Entry findFirstEntry(long offset, long endOffset) {
    for (long next = offset; next < endOffset; ) {
      Inspector.EntryPage page = pages.readPage(next, PROBE_BYTES);
      if (!page.payloads().isEmpty()) {
        Entry first = getEntries(page).getFirst();
        return first.getOffset() < endOffset ? first : null;
      }
      next = page.nextOffset() > next ? page.nextOffset() : endOffset;
    }
    return null;
  }

  /**
   * Returns a partition's first entry with {@code isReached}, which holds for all later ones, or
   * null.
   */
  public @Nullable Entry searchEntry(Inspector.EntryPage bounds, Predicate<Origin> isReached) {
    return searchEntries(bounds, entry -> isReached.test(entry.getOrigin()));
  }

  /** Returns a partition's first entry that ends after {@code recordNumber}, or null. */
  @Nullable Entry searchRecord(Inspector.EntryPage bounds, long recordNumber) {
    return searchEntries(bounds, entry -> entry.header().mark().nextRecordNumber() > recordNumber);
  }

  /** Returns a partition's first entry from {@code start} on that has records, or null. */
  public @Nullable Entry searchRecordsFrom(Inspector.EntryPage bounds, Entry start) {
    return searchEntries(
        bounds, entry -> entry.header().mark().getRecordCount() > start.getPrecedingRecordCount());
  }

  private @Nullable Entry searchEntries(Inspector.EntryPage bounds, Predicate<Entry> isReached) {
    return searchStream(log.logId(), bounds.startOffset(), bounds.endOffset(), isReached);
  }

  /** As {@link #searchEntry}, among one stream's entries in {@code [startOffset, endOffset)}. */
  @Nullable Entry searchStream(
      long partitionId, long startOffset, long endOffset, Predicate<Entry> isReached) {
    Entry found = null;
    for (long low = startOffset, high = endOffset; low < high; ) {
      long middle = (low + high) >>> 1;
      Entry entry = findFirstEntry(middle, high);
      while (entry != null && entry.getOrigin().partitionId() != partitionId) {
        entry = findFirstEntry(entry.getOffset() + 1, high);
      }
      if (entry != null && !isReached.test(entry)) {
        low = entry.getOffset() + 1;
      } else {
        found = entry != null ? entry : found;
        high = middle;
      }
    }
    return found;
  }

  /**
   * Returns the newest records, oldest first: at most {@code maxRecordCount}, and none before an
   * entry that fails {@code isRecent}.
   */
  public List<Junction.Output> readTail(int maxRecordCount, Predicate<Origin> isRecent) {
    return readTail(maxRecordCount, isRecent, null);
  }

  /** Like the other {@code readTail}, but returns and counts only the rows of {@code key}. */
  public List<Junction.Output> readTail(
      int maxRecordCount, Predicate<Origin> isRecent, @Nullable KeySelector key) {
    ArrayDeque<Junction.Output> tail = new ArrayDeque<>();
    Inspector.EntryPage bounds = readBounds();
    int remainingCount = maxRecordCount;
    long sizeBytes = 0;
    long endOffset = bounds.endOffset();
    for (long entryCount = FIRST_TAIL_ENTRY_COUNT;
        endOffset > bounds.startOffset();
        entryCount *= 2) {
      long startOffset = Math.max(bounds.startOffset(), endOffset - entryCount);
      List<Entry> entries = readRange(startOffset, endOffset);
      for (Entry entry : entries.reversed()) {
        if (remainingCount == 0
            || sizeBytes > MAX_TAIL_BYTES
            || !isRecent.test(entry.getOrigin())) {
          return List.copyOf(tail);
        }
        for (Junction.Output output : decodeRecords(entry).reversed()) {
          if (remainingCount > 0 && sizeBytes <= MAX_TAIL_BYTES) {
            tail.addFirst(
                selectLastRows(
                    key == null ? output : selectRows(output, key.selectRows(output.records())),
                    remainingCount));
            remainingCount -= tail.getFirst().records().getRowCount();
            sizeBytes += output.records().batch().getSizeBytes();
          }
        }
      }
      endOffset = remainingCount == 0 ? 0 : startOffset;
    }
    return List.copyOf(tail);
  }

  /**
   * Returns the entries in {@code [offset, endOffset)}, or the first {@link #MAX_TAIL_BYTES} of
   * them.
   */
  private List<Entry> readRange(long offset, long endOffset) {
    List<Entry> entries = new ArrayList<>();
    long sizeBytes = 0;
    for (long next = offset; next < endOffset && sizeBytes <= MAX_TAIL_BYTES; ) {
      Inspector.EntryPage page = readPage(next);
      for (Entry entry : getEntries(page)) {
        if (entry.getOffset() < endOffset) {
          entries.add(entry);
          sizeBytes += entry.payload().length;
        }
      }
      next = page.nextOffset() > next ? page.nextOffset() : endOffset;
    }
    return entries;
  }

  private static Junction.Output selectLastRows(Junction.Output output, int maxRowCount) {
    int rowCount = output.records().getRowCount();
    return rowCount <= maxRowCount
        ? output
        : selectRows(output, IntStream.range(rowCount - maxRowCount, rowCount).toArray());
  }

  private static Junction.Output selectRows(Junction.Output output, int[] rows) {
    byte[] routes = output.routes() == null ? null : new byte[rows.length];
    for (int i = 0; routes != null && i < rows.length; i++) {
      routes[i] = Objects.requireNonNull(output.routes())[rows[i]];
    }
    return new Junction.Output(output.records().selectRows(rows, rows.length), routes, List.of());
  }
}
