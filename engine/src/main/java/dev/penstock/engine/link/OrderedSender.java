package dev.penstock.engine.link;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.protocol.RowOrder;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Holds the rows of a lane that shares its sink with others, reports them to the partition's
 * primary, and sends each when that grants it.
 */
public final class OrderedSender implements LogLink.Participant {
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final Pattern COPY_INDEX = Pattern.compile("/(\\d+)(?=/|$)");

  /** The rows of one step. */
  private static final class HeldRecords {
    final Records records;
    final long endRecordNumber;
    final RevisionRange revisions;

    final long sizeBytes;
    final BiConsumer<Records, Runnable> sink;
    final Runnable onDone;
    int admittedCount;
    int deliveredCount;

    HeldRecords(
        Records records, StreamHeader header, BiConsumer<Records, Runnable> sink, Runnable onDone) {
      this.records = records;
      endRecordNumber = header.mark().nextRecordNumber();
      revisions = header.getRevisionRange();

      this.sink = sink;
      this.onDone = onDone;
      sizeBytes = records.getSizeBytes();
    }

    RowOrder getOrder(int index) {
      BytesColumn suffixes = records.suffixes();
      return new RowOrder(
          Math.min(
              records.origin().firstRecordNumber() + records.originRows()[index], endRecordNumber),
          suffixes == null
              ? List.of()
              : COPY_INDEX
                  .matcher(suffixes.getString(index))
                  .results()
                  .map(match -> Long.valueOf(match.group(1)))
                  .toList());
    }
  }

  private record Row(long rowId, HeldRecords held, int index, RowOrder order) {}

  private final LogLink link;
  private final EventLoop loop;
  private final HeldRowBudget budget;
  private final long nodeKey;
  private final long generation;
  private final String destination;
  private final long unrepairedRevision;
  private final Runnable wakeLane;
  private final ArrayDeque<HeldRecords> unadmitted = new ArrayDeque<>();

  /** The admitted rows by id: all undelivered ones, those without a grant, and those to send. */
  private final NavigableMap<Long, Row> undeliveredRows = new TreeMap<>();

  private final NavigableMap<Long, Row> waitingRows = new TreeMap<>();
  private final NavigableMap<Long, Row> grantedRows = new TreeMap<>();

  private final List<Long> deliveredRowIds = new ArrayList<>();
  private LogRequest.LaneProgress laneProgress = LogRequest.LaneProgress.NONE;
  private LogRequest.LaneProgress reportedProgress = LogRequest.LaneProgress.NONE;

  /**
   * That of the last admitted row. It never decreases, although the copies of merged inputs can.
   */
  private RowOrder lastOrder = RowOrder.of(0);

  private long deferredRevision = Long.MAX_VALUE;
  private long nextRowId;
  private long firstUnreportedRowId;
  private long sessionId;
  private long sequence;
  private long heldBytes;

  /** The delivered rows, halved for each second before {@link #decayNanos}. */
  private double recentlyDeliveredCount;

  private long decayNanos;
  private long lastGrantNanos;
  private boolean isReportScheduled;
  private boolean isClosed;

  /** Opens a session with the primary of {@code link}, which is the lane's partition. */
  public OrderedSender(
      LogLink link,
      long nodeKey,
      long generation,
      String destination,
      long unrepairedRevision,
      Runnable wakeLane) {
    this.link = link;
    this.nodeKey = nodeKey;
    this.generation = generation;
    this.destination = destination;
    this.unrepairedRevision = unrepairedRevision;
    this.wakeLane = wakeLane;
    loop = link.getLinks().getLoop();
    decayNanos = loop.getMonotonicNanos();
    budget = link.getLinks().heldRows;
    resend();
  }

  /**
   * Takes the rows of the lane's next step.
   *
   * @param sink sends a part of {@code records}, and runs its second argument after the
   *     acknowledgement
   * @param onDone runs once every part is acknowledged
   */
  public void addRecords(
      Records records, StreamHeader header, BiConsumer<Records, Runnable> sink, Runnable onDone) {
    HeldRecords held = new HeldRecords(records, header, sink, onDone);
    heldBytes += held.sizeBytes;
    budget.addUsage(0, held.sizeBytes);
    unadmitted.add(held);
    admitRows();
  }

  /** Sets how far the lane has passed its rows to {@link #addRecords} or has delivered them. */
  public void setProgress(LogRequest.LaneProgress progress) {
    if (!progress.equals(laneProgress)) {
      laneProgress = progress;
      scheduleReport();
    }
  }

  /** The lane calls this unless it is paused. */
  public void sendGrantedRows() {
    while (!grantedRows.isEmpty()) {
      HeldRecords held = grantedRows.firstEntry().getValue().held();
      List<Row> rows = new ArrayList<>();
      while (!grantedRows.isEmpty() && grantedRows.firstEntry().getValue().held().equals(held)) {
        rows.add(grantedRows.pollFirstEntry().getValue());
      }
      held.sink.accept(
          rows.size() == held.records.getRowCount()
              ? held.records
              : held.records.selectRows(rows.stream().mapToInt(Row::index).toArray(), rows.size()),
          () -> finishRows(held, rows));
    }
  }

  public boolean isFull() {
    return !unadmitted.isEmpty()
        || !budget.admitsStep(heldBytes, undeliveredRows.size(), (long) recentlyDeliveredCount);
  }

  /** See {@link LogResponse.RowsGranted#deferredRevision}. */
  public long getDeferredRevision() {
    return isClosed ? Long.MAX_VALUE : deferredRevision;
  }

  /** Returns whether an undelivered row has at least {@code revision}. */
  public boolean holdsRowsFrom(long revision) {
    return Stream.concat(unadmitted.stream(), undeliveredRows.values().stream().map(Row::held))
        .anyMatch(held -> held.records.origin().revision() >= revision);
  }

  public boolean hasUndeliveredRows() {
    return !undeliveredRows.isEmpty();
  }

  /** Returns whether rows have been waiting for another lane for seconds. */
  public boolean isStalled() {
    return !waitingRows.isEmpty() && loop.getMonotonicNanos() - lastGrantNanos > STALL_NANOS;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Ends the session. The remaining rows need no grant. */
  public void close() {
    if (!isClosed) {
      isClosed = true;
      link.send(new LogRequest.EndRowReports(link.getLogId(), sessionId));
      link.leave(sessionId, this);
      grantedRows.putAll(waitingRows);
      waitingRows.clear();
    }
  }

  /** Ends the session of a lane that has cancelled its deliveries. */
  public void abandonRows() {
    close();
    budget.addUsage(-undeliveredRows.size(), -heldBytes);
  }

  @Override
  public void resend() {
    long previousId = sessionId;
    sessionId = link.allocateId();
    link.join(sessionId, this);
    link.leave(previousId, this);
    sequence = 0;
    deferredRevision = Long.MAX_VALUE;
    firstUnreportedRowId = 0;
    deliveredRowIds.clear();
    scheduleReport();
    wakeLane.run();
  }

  @Override
  public void onResponse(LogResponse response) {
    lastGrantNanos = loop.getMonotonicNanos();
    LogResponse.RowsGranted grant = (LogResponse.RowsGranted) response;
    deferredRevision = grant.deferredRevision();
    for (long rowId : grant.rowIds()) {
      Row row = waitingRows.remove(rowId);
      if (row != null) {
        grantedRows.put(rowId, row);
      }
    }
    wakeLane.run();
  }

  private void countDeliveredRows(int count) {
    long nowNanos = loop.getMonotonicNanos();
    recentlyDeliveredCount =
        count + recentlyDeliveredCount * StrictMath.pow(0.5, (nowNanos - decayNanos) / 1e9);
    decayNanos = nowNanos;
  }

  private void admitRows() {
    countDeliveredRows(0);
    if (waitingRows.isEmpty()) {
      lastGrantNanos = loop.getMonotonicNanos();
    }
    while (!unadmitted.isEmpty()
        && budget.admitsRow(undeliveredRows.size(), (long) recentlyDeliveredCount)) {
      budget.addUsage(1, 0);
      HeldRecords held = unadmitted.getFirst();
      lastOrder = RowOrder.max(lastOrder, held.getOrder(held.admittedCount));
      Row row = new Row(nextRowId++, held, held.admittedCount++, lastOrder);
      undeliveredRows.put(row.rowId(), row);
      (isClosed ? grantedRows : waitingRows).put(row.rowId(), row);
      if (held.admittedCount == held.records.getRowCount()) {
        unadmitted.remove();
      }
    }
    scheduleReport();
  }

  private void finishRows(HeldRecords held, List<Row> rows) {
    for (Row row : rows) {
      undeliveredRows.remove(row.rowId());
      if (row.rowId() < firstUnreportedRowId) {
        deliveredRowIds.add(row.rowId());
      }
    }
    budget.addUsage(-rows.size(), 0);
    countDeliveredRows(rows.size());
    held.deliveredCount += rows.size();
    if (held.deliveredCount == held.records.getRowCount()) {
      heldBytes -= held.sizeBytes;
      budget.addUsage(0, -held.sizeBytes);
      held.onDone.run();
    }
    admitRows();
    wakeLane.run();
  }

  private void scheduleReport() {
    if (!isReportScheduled) {
      isReportScheduled = true;
      loop.execute(this::sendReport);
    }
  }

  private void sendReport() {
    isReportScheduled = false;
    if (isClosed) {
      return;
    }
    HeldRecords next = unadmitted.peek();
    if (!hasUndeliveredRows() && lastOrder.recordNumber() > laneProgress.nextRow().recordNumber()) {
      // Rows of an older revision have passed the deferred ones.
      lastOrder = laneProgress.nextRow();
    }
    reportedProgress =
        next == null
            ? new LogRequest.LaneProgress(
                laneProgress.passedRevision(),
                RowOrder.max(laneProgress.nextRow(), lastOrder),
                laneProgress.waitingRevision(),
                laneProgress.oldestRevision())
            : new LogRequest.LaneProgress(
                reportedProgress.passedRevision(),
                RowOrder.max(next.getOrder(next.admittedCount), lastOrder),
                laneProgress.waitingRevision(),
                reportedProgress.oldestRevision());
    List<LogRequest.PendingRow> addedRows =
        undeliveredRows.tailMap(firstUnreportedRowId).values().stream()
            .map(OrderedSender::describeRow)
            .toList();
    link.send(
        new LogRequest.ReportRows(
            link.getLogId(),
            sessionId,
            sequence++,
            nodeKey,
            generation,
            destination,
            reportedProgress,
            addedRows,
            List.copyOf(deliveredRowIds),
            unrepairedRevision));
    firstUnreportedRowId = nextRowId;
    deliveredRowIds.clear();
  }

  private static LogRequest.PendingRow describeRow(Row row) {
    Records records = row.held().records;
    return new LogRequest.PendingRow(
        row.rowId(),
        records.origin().revision(),
        row.order(),
        Keys.hashKey(records.keys(), row.index()),
        row.held().revisions);
  }
}
