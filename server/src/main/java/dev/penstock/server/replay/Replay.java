package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.repair.StatedSuffixes;
import dev.penstock.server.replay.ReplayCursor.Range;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.Barrier;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/**
 * One step of a replay: about a second of an emitter's retained input, evaluated under the current
 * revision and delivered again. All progress is in the text {@code next}, so any server can run the
 * following step. Confined to one thread.
 */
public final class Replay {
  private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_DELIVERIES_PER_SECOND = 4;
  private static final long FIRST_DELIVERY_RECORD_COUNT = 100;
  private static final int MAX_DELIVERY_GROWTH = 4;

  /**
   * Which records to replay, and how.
   *
   * @param allowPartial whether to skip, instead of refusing, what the log no longer holds
   */
  public record Request(
      long fromRevision,
      long fromNanos,
      long beforeRevision,
      boolean allowPartial,
      long recordsPerSecond,
      StatedSuffixes suffixes) {
    boolean hasStarted(Origin origin) {
      return origin.revision() >= fromRevision && origin.ingestTimeNanos() >= fromNanos;
    }

    boolean hasEnded(Origin origin) {
      return origin.revision() >= beforeRevision;
    }
  }

  private final ClusterServices services;
  private final NodeFlows flows;
  private final Request request;
  private final Function<FlowNode, Junction> junctions;
  private final Redelivery redelivery;
  private final Map<Long, ReplayIds> idsByIngestor = new HashMap<>();
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private final Map<Long, LogReader> readersByLogId = new HashMap<>();
  private long startNanos;

  /** How many records the sink is expected to acknowledge well within a delivery's timeout. */
  private long deliveryRecordCount = FIRST_DELIVERY_RECORD_COUNT;

  /** The records that have been evaluated since the last delivery. */
  private long queuedRecordCount;

  public Replay(ClusterServices services, NodeFlows flows, Request request) {
    this.services = services;
    this.flows = flows;
    this.request = request;
    junctions = services.createJunctionCache();
    redelivery = new Redelivery(services);
  }

  /** Finds the requested records in each partition, parents before their children. */
  public void findRanges() {
    new ReplayHistory(services.control(), flows, request).findGaps().forEach(this::reportGap);
    for (FlowGraph flow : flows.flows()) {
      for (FlowGraph.Layout layout : flow.layouts()) {
        findRanges(flow, layout);
      }
    }
  }

  private void findRanges(FlowGraph flow, FlowGraph.Layout layout) {
    for (FlowGraph.Partition partition : layout.partitions()) {
      LogReader reader = getReader(partition);
      Inspector.EntryPage bounds = reader.readBounds();
      LogReader.Entry oldest = reader.findFirstEntry(bounds.startOffset(), bounds.endOffset());
      if (oldest == null) {
        if ((bounds.head().getRecordCount() > 0 || layout.lacksParent())
            && bounds.head().ingestTimeNanos() >= request.fromNanos()) {
          reportGap(flow, "it holds no record");
        }
        continue;
      }
      Origin origin = oldest.getOrigin();
      if (oldest.getPrecedingRecordCount() > 0 && request.hasStarted(origin)) {
        reportGap(
            flow,
            "its oldest record has revision %s and time %s"
                .formatted(origin.revision(), Instant.ofEpochSecond(0, origin.ingestTimeNanos())));
      } else if (layout.lacksParent()) {
        checkDeletedParent(flow, oldest);
      }
      LogReader.Entry first = reader.searchEntry(bounds, request::hasStarted);
      LogReader.Entry end =
          request.beforeRevision() > flows.revision()
              ? null
              : reader.searchEntry(bounds, request::hasEnded);
      if (hasDeletedRecords(reader, bounds, end == null ? bounds.endOffset() : end.getOffset())) {
        reportGap(flow, "it has dropped records that follow an older backlog");
      }
      if (first != null && !request.hasEnded(first.getOrigin())) {
        requireSuffixes(flow, reader, bounds, first.getOrigin());
        long endRecordCount =
            end == null ? bounds.head().getRecordCount() : end.getPrecedingRecordCount();
        ranges.add(
            new Range(
                partition.log().logId(),
                first.getOffset(),
                end == null ? bounds.endOffset() : end.getOffset(),
                endRecordCount - first.getPrecedingRecordCount(),
                0));
      }
    }
  }

  /**
   * Refuses the replay before its first delivery if a later record of the partition needs a stated
   * suffix.
   */
  private void requireSuffixes(
      FlowGraph flow, LogReader reader, Inspector.EntryPage bounds, Origin first) {
    long ingestorKey = FlowNode.getNodeKey(first.partitionId());
    for (long revision : getIds(flow).listAmbiguousRevisions(ingestorKey, first.revision())) {
      LogReader.Entry start =
          reader.searchEntry(
              bounds, origin -> origin.revision() >= revision && request.hasStarted(origin));
      LogReader.Entry entry = start == null ? null : reader.searchRecordsFrom(bounds, start);
      if (entry != null && !request.hasEnded(entry.getOrigin())) {
        var _ = getIds(flow).restoreSuffixes(ingestorKey, entry.getOrigin().revision());
      }
    }
  }

  /** Reports a gap if the replay starts before {@code first}, the first entry of a child. */
  private void checkDeletedParent(FlowGraph flow, LogReader.Entry first) {
    Barrier barrier = EntryFormat.readBarrier(first.payload());
    long revision = barrier == null ? first.getOrigin().revision() : barrier.revision();
    if (revision > request.fromRevision()
        && first.getOrigin().ingestTimeNanos() >= request.fromNanos()) {
      reportGap(flow, "its partitions from before revision " + revision + " have been deleted");
    }
  }

  private ReplayIds getIds(FlowGraph flow) {
    return idsByIngestor.computeIfAbsent(
        flow.getIngestor().nodeKey(),
        _ ->
            new ReplayIds(
                services.control(),
                flow.nodes(),
                flow.getIngestor().nodeKey(),
                request.fromRevision(),
                request.suffixes()));
  }

  /** Returns whether a deleted range below {@code endOffset} can have held requested records. */
  private boolean hasDeletedRecords(LogReader reader, Inspector.EntryPage bounds, long endOffset) {
    long gapEndOffset = bounds.findContiguousOffset(endOffset);
    if (gapEndOffset == bounds.startOffset()) {
      return false;
    }
    LogReader.Entry next = reader.findFirstEntry(gapEndOffset, bounds.endOffset());
    return next == null
        ? bounds.head().ingestTimeNanos() >= request.fromNanos()
        : request.hasStarted(next.getOrigin());
  }

  /** Continues after the step that returned {@code next}. */
  public void restoreRanges(String next) {
    ReplayCursor cursor = ReplayCursor.parse(next);
    ranges.addAll(cursor.ranges());
    deliveryRecordCount = Math.max(deliveryRecordCount, cursor.deliveryRecordCount());
  }

  /**
   * Replays pages for about a second, with one delivery in flight and within the requested rate.
   */
  public void runStep() {
    startNanos = System.nanoTime();
    while (!ranges.isEmpty() && !isStepOver()) {
      Range rest = replayPage(ranges.removeFirst());
      if (rest.offset() < rest.endOffset()) {
        ranges.addFirst(rest);
      }
      deliverRecords();
    }
  }

  private boolean isStepOver() {
    return System.nanoTime() - startNanos >= STEP_NANOS;
  }

  private long getDeliveryLimit() {
    return Math.clamp(
        request.recordsPerSecond() / MIN_DELIVERIES_PER_SECOND, 1, deliveryRecordCount);
  }

  /** Delivers what is queued, adapts the next delivery to the sink's speed, and keeps the rate. */
  private void deliverRecords() {
    long deliveryStartNanos = System.nanoTime();
    boolean hasOutputs = redelivery.hasOutputs();
    redelivery.deliverOutputs();
    if (hasOutputs && queuedRecordCount >= getDeliveryLimit()) {
      double growth =
          Inspector.DELIVERY_TIMEOUT.toNanos() / 2.0 / (System.nanoTime() - deliveryStartNanos);
      deliveryRecordCount =
          Math.max(
              FIRST_DELIVERY_RECORD_COUNT,
              (long) (queuedRecordCount * Math.min(growth, MAX_DELIVERY_GROWTH)));
    }
    queuedRecordCount = 0;
    long dueNanos =
        TimeUnit.SECONDS.toNanos(redelivery.getInputCount()) / request.recordsPerSecond();
    Futures.awaitDelay(Duration.ofNanos(dueNanos - (System.nanoTime() - startNanos)));
  }

  public ObjectNode renderProgress() {
    ObjectNode document =
        redelivery
            .renderCounts()
            .put("revision", flows.revision())
            .put("remainingRecords", ranges.stream().mapToLong(Range::recordCount).sum());
    Documents.putStrings(document, "notes", notes);
    if (!ranges.isEmpty()) {
      document.put("next", new ReplayCursor(List.copyOf(ranges), deliveryRecordCount).format());
    }
    return document;
  }

  /** Queues the outputs of the range's first entries, and returns the rest of the range. */
  private Range replayPage(Range range) {
    for (FlowGraph flow : flows.flows()) {
      for (FlowGraph.Layout layout : flow.layouts()) {
        for (FlowGraph.Partition partition : layout.partitions()) {
          if (partition.log().logId() == range.partitionId()) {
            return replayPage(range, flow, getReader(partition));
          }
        }
      }
    }
    throw new HttpProblem(
        409,
        "An ingestor of the replay no longer reaches "
            + flows.node().nodeId()
            + "; start the replay again");
  }

  private Range replayPage(Range range, FlowGraph flow, LogReader reader) {
    Inspector.EntryPage page = reader.readPage(range.offset());
    if (page.startOffset() > range.offset()) {
      reportGap(flow, "it has dropped records that the replay had not reached");
    }
    long nextOffset = page.nextOffset() > range.offset() ? page.nextOffset() : range.endOffset();
    long startCount = redelivery.getInputCount();
    long nextNumber = range.firstNumber();
    for (LogReader.Entry entry : LogReader.getEntries(page)) {
      if (entry.getOffset() < range.endOffset()
          && entry.getRecordCount() > 0
          && request.hasStarted(entry.getOrigin())
          && !request.hasEnded(entry.getOrigin())) {
        nextNumber = replayEntry(flow, entry, reader.decodeRecords(entry), nextNumber);
        if (nextNumber < entry.header().mark().nextRecordNumber()) {
          nextOffset = entry.getOffset();
          break;
        }
      }
    }
    return new Range(
        range.partitionId(),
        nextOffset,
        range.endOffset(),
        Math.max(0, range.recordCount() - (redelivery.getInputCount() - startCount)),
        nextNumber);
  }

  /**
   * Replays an entry from {@code firstNumber} until the step is over. Returns the next record
   * number.
   */
  private long replayEntry(
      FlowGraph flow, LogReader.Entry entry, List<Junction.Output> inputs, long firstNumber) {
    List<FlowNode> nodes =
        getIds(flow)
            .restoreSuffixes(
                FlowNode.getNodeKey(entry.getOrigin().partitionId()), entry.getOrigin().revision());
    long inputNumber = entry.getOrigin().firstRecordNumber();
    try (FlowEvaluator evaluator = new FlowEvaluator(junctions, nodes)) {
      for (Junction.Output input : inputs) {
        int rowCount = input.records().getRowCount();
        for (int row = Math.clamp(firstNumber - inputNumber, 0, rowCount); row < rowCount; ) {
          if (redelivery.getInputCount() > 0 && isStepOver()) {
            return inputNumber + row;
          }
          int count = Math.clamp(getDeliveryLimit() - queuedRecordCount, 1, rowCount - row);
          evaluateRecords(
              flow,
              evaluator,
              input.records().selectRows(IntStream.range(row, row + count).toArray(), count));
          redelivery.addInputCount(count);
          row += count;
          queuedRecordCount += count;
          if (queuedRecordCount >= getDeliveryLimit()) {
            deliverRecords();
          }
        }
        inputNumber += rowCount;
      }
    }
    return entry.header().mark().nextRecordNumber();
  }

  private LogReader getReader(FlowGraph.Partition partition) {
    return readersByLogId.computeIfAbsent(
        partition.log().logId(),
        _ -> new LogReader(services.inspector(), partition.log(), partition.replicas()));
  }

  private void evaluateRecords(FlowGraph flow, FlowEvaluator evaluator, Records records) {
    FlowNode ingestor = flow.getIngestor();
    String mismatch = records.batch().schema().findMismatch(ingestor.outputSchema());
    if (mismatch == null) {
      String loss = records.batch().schema().findPossibleRename(ingestor.outputSchema());
      if (loss != null) {
        reportGap("The schema of " + ingestor.nodeId() + " has changed: " + loss);
      }
      Records projected = records.withBatch(records.batch().project(ingestor.outputSchema()));
      evaluator.evaluateInput(
          ingestor,
          projected,
          outputs -> {
            redelivery.addOutputs(flow.nodes(), outputs);
            if (redelivery.isFull()) {
              redelivery.deliverOutputs();
            }
          });
    } else {
      redelivery.addFailures(
          ingestor.nodeId(),
          records.getId(0),
          "The record does not fit the current schema: " + mismatch,
          records.getRowCount());
    }
  }

  private void reportGap(FlowGraph flow, String cause) {
    reportGap(
        "The log of "
            + flow.getIngestor().nodeId()
            + " no longer holds the start of the replay: "
            + cause);
  }

  private void reportGap(String detail) {
    if (!request.allowPartial()) {
      throw new HttpProblem(
          409, detail + ". To replay the rest, set allowPartial (--allow-partial)");
    }
    notes.add(detail);
  }
}
