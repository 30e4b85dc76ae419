package dev.penstock.repair;

import dev.penstock.control.api.ControlException.Code;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.core.data.Origin;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/**
 * One step of a replay: about a second of a node's retained input, evaluated under the current
 * revision and delivered again. All progress is in the text {@code next}, so any server can run the
 * following step. Confined to one thread.
 */
public final class Replay {
  private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MIN_DELIVERIES_PER_SECOND = 4;
  private static final String NEXT_VERSION = "v1";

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
      long recordsPerSecond) {
    boolean hasStarted(Origin origin) {
      return origin.revision() >= fromRevision && origin.ingestTimeNanos() >= fromNanos;
    }

    boolean hasEnded(Origin origin) {
      return origin.revision() >= beforeRevision;
    }
  }

  /** What remains of one log. */
  private record Range(long logId, long offset, long endOffset, long recordCount) {
    String format() {
      return logId + "." + offset + "." + endOffset + "." + recordCount;
    }
  }

  private final RepairContext context;
  private final NodeFlows flows;
  private final Request request;
  private final Function<FlowNode, Junction> junctions;
  private final Redelivery redelivery;
  private final PastGraphs pastGraphs;
  private final Map<Long, LogReplay.Source> sources;
  private final Map<Long, LogReplay> logReplays = new HashMap<>();
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private long pacedCount;

  public Replay(RepairContext context, NodeFlows flows, Request request) {
    this.context = context;
    this.flows = flows;
    this.request = request;
    junctions = context.createJunctionCache();
    redelivery = new Redelivery(context);
    pastGraphs = new PastGraphs(context, flows.revision());
    sources = LogReplay.listSources(flows);
  }

  /** Finds the requested records in each partition, and the logs of the junctions upstream. */
  public void findRanges() {
    new ReplayHistory(context.control(), flows, request).findGaps().forEach(this::reportGap);
    long firstNanos = Long.MAX_VALUE;
    for (LogReplay.Source source : sources.values()) {
      if (source.isPartition()) {
        firstNanos = Math.min(firstNanos, findPartitionRange(source));
      }
    }
    for (LogReplay.Source source : sources.values()) {
      if (!source.isPartition() && firstNanos != Long.MAX_VALUE) {
        findJunctionRange(source, firstNanos);
      }
    }
  }

  /** Returns the ingest time of the range's first entry, or the maximum if there is no range. */
  private long findPartitionRange(LogReplay.Source source) {
    LogReader reader = new LogReader(context.inspector(), source.log());
    Inspector.EntryPage bounds = reader.readBounds();
    LogReader.Entry oldest = reader.findFirstEntry(bounds.startOffset(), bounds.endOffset());
    if (oldest == null) {
      if (bounds.head().getRecordCount() > 0
          && bounds.head().ingestTimeNanos() >= request.fromNanos()) {
        reportMissingStart(source, bounds, "it holds no record");
      }
      return Long.MAX_VALUE;
    }
    if (oldest.getPrecedingRecordCount() > 0 && request.hasStarted(oldest.getOrigin())) {
      reportMissingStart(source, bounds, describeOldest(oldest));
    }
    LogReader.Entry first = reader.searchEntry(bounds, request::hasStarted);
    if (first == null || request.hasEnded(first.getOrigin())) {
      return Long.MAX_VALUE;
    }
    LogReader.Entry end =
        request.beforeRevision() > flows.revision()
            ? null
            : reader.searchEntry(bounds, request::hasEnded);
    long endRecordCount =
        end == null ? bounds.head().getRecordCount() : end.getPrecedingRecordCount();
    ranges.add(
        new Range(
            source.log().logId(),
            first.getOffset(),
            end == null ? bounds.endOffset() : end.getOffset(),
            endRecordCount - first.getPrecedingRecordCount()));
    return first.getOrigin().ingestTimeNanos();
  }

  /** A junction's log interleaves partitions and so revisions, which rules out a binary search. */
  private void findJunctionRange(LogReplay.Source source, long firstNanos) {
    LogReader reader = new LogReader(context.inspector(), source.log());
    Inspector.EntryPage bounds = reader.readBounds();
    LogReader.Entry oldest = reader.findFirstEntry(bounds.startOffset(), bounds.endOffset());
    if (oldest == null) {
      if (bounds.head().ingestTimeNanos() >= firstNanos) {
        reportMissingStart(source, bounds, "it holds no record");
      }
      return;
    }
    if (oldest.header().previousPosition() >= 0
        && oldest.getOrigin().ingestTimeNanos() > firstNanos) {
      reportMissingStart(source, bounds, describeOldest(oldest));
    }
    ranges.add(new Range(source.log().logId(), oldest.getOffset(), bounds.endOffset(), 0));
  }

  private static String describeOldest(LogReader.Entry oldest) {
    Origin origin = oldest.getOrigin();
    return "its oldest record has revision %s and time %s"
        .formatted(origin.revision(), Instant.ofEpochSecond(0, origin.ingestTimeNanos()));
  }

  /** Continues after the step that returned {@code next}. */
  public void restoreRanges(String next) {
    List<String> parts = List.of(next.split("_", -1));
    for (String part : parts.subList(1, parts.size())) {
      if (!part.matches("\\d{1,19}(\\.\\d{1,18}){3}")) {
        ranges.clear();
        break;
      }
      long[] values =
          Arrays.stream(part.split("\\.", -1)).mapToLong(Long::parseUnsignedLong).toArray();
      ranges.add(new Range(values[0], values[1], values[2], values[3]));
    }
    if (!parts.getFirst().equals(NEXT_VERSION) || ranges.isEmpty()) {
      throw new RepairException(
          Code.INVALID, "Invalid property 'next'; expected the value from the previous response");
    }
  }

  /**
   * Replays pages for about a second, with one delivery in flight and within the requested rate.
   */
  public void runStep() {
    long startNanos = System.nanoTime();
    while (!ranges.isEmpty() && System.nanoTime() - startNanos < STEP_NANOS) {
      Range rest = replayPage(ranges.removeFirst());
      if (rest.offset() < rest.endOffset()) {
        ranges.addFirst(rest);
      }
      redelivery.deliverOutputs();
      long dueNanos = TimeUnit.SECONDS.toNanos(pacedCount) / request.recordsPerSecond();
      if (!ranges.isEmpty()) {
        LockSupport.parkNanos(
            Math.min(dueNanos - (System.nanoTime() - startNanos), MAX_PAUSE_NANOS));
      }
    }
  }

  public ObjectNode renderProgress() {
    ObjectNode document =
        redelivery
            .renderCounts()
            .put("revision", flows.revision())
            .put("remainingRecords", ranges.stream().mapToLong(Range::recordCount).sum());
    notes.forEach(document.putArray("notes")::add);
    if (!ranges.isEmpty()) {
      document.put(
          "next",
          ranges.stream()
              .map(Range::format)
              .collect(Collectors.joining("_", NEXT_VERSION + "_", "")));
    }
    return document;
  }

  /** Replays the range's first entries, and returns the rest of the range. */
  private Range replayPage(Range range) {
    LogReplay.Source source = sources.get(range.logId());
    if (source == null) {
      throw new RepairException(
          Code.CONFLICT,
          "A log of the replay no longer reaches "
              + flows.node().nodeId()
              + "; start the replay again");
    }
    LogReplay replay =
        logReplays.computeIfAbsent(
            range.logId(),
            _ ->
                new LogReplay(
                    context, flows, source, junctions, pastGraphs, redelivery, this::reportGap));
    Inspector.EntryPage page = replay.getReader().readPage(range.offset());
    if (page.startOffset() > range.offset()) {
      reportMissingStart(source, page, "it has dropped records that the replay had not reached");
      replay.skipEntries(range.offset(), page.startOffset());
    }
    long nextOffset =
        Math.min(
            range.endOffset(),
            page.nextOffset() > range.offset() ? page.nextOffset() : Long.MAX_VALUE);
    long recordCount = 0;
    for (LogReader.Entry entry : LogReader.getEntries(page)) {
      if (entry.getOffset() >= nextOffset
          || recordCount > request.recordsPerSecond() / MIN_DELIVERIES_PER_SECOND) {
        nextOffset = Math.min(nextOffset, entry.getOffset());
        break;
      }
      if (request.hasStarted(entry.getOrigin()) && !request.hasEnded(entry.getOrigin())) {
        replay.evaluateEntry(entry);
        recordCount += entry.getRecordCount();
      } else {
        replay.skipEntries(entry.getOffset(), entry.getOffset() + 1);
      }
    }
    replay.appendRows(nextOffset);
    pacedCount += recordCount;
    redelivery.addInputCount(source.isPartition() ? recordCount : 0);
    return new Range(
        range.logId(),
        nextOffset,
        range.endOffset(),
        Math.max(0, range.recordCount() - recordCount));
  }

  private void reportMissingStart(LogReplay.Source source, Inspector.EntryPage page, String cause) {
    String nodeId = source.node().nodeId();
    if (page.backfilling()) {
      throw new RepairException(
          Code.UNAVAILABLE,
          "%s is still copying the retained records of %s; repeat the request"
              .formatted(source.log().primary(), nodeId));
    }
    reportGap("The log of " + nodeId + " no longer holds the start of the replay: " + cause);
  }

  private void reportGap(String detail) {
    if (!request.allowPartial()) {
      throw new RepairException(
          Code.CONFLICT, detail + ". To replay the rest, set allowPartial (--allow-partial)");
    }
    notes.add(detail);
  }
}
