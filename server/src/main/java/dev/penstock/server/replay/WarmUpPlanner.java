package dev.penstock.server.replay;

import com.google.common.math.LongMath;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.Durations;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.replay.ReplayCursor.Range;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.slice.Barrier;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Extends a replay's ranges by the records that build its state, and reports if those are too few.
 * Blocks; used once.
 */
final class WarmUpPlanner {
  private static final long UNBOUNDED = Long.MAX_VALUE;

  private final ReplayContext context;
  private final ReplayRequest request;
  private final StateHistory history;
  private final List<String> notes;
  private long startNanos = Long.MAX_VALUE;

  /** The state lacks records from before this ingest time; 0 if it lacks none. */
  private long completeFromNanos;

  private String cause = "";

  /** The readers that lack records of the state. */
  private final List<LogReader> incompleteReaders = new ArrayList<>();

  private HistoryCheck.Plan plan = HistoryCheck.Plan.EMPTY;

  WarmUpPlanner(ReplayContext context, List<String> notes) {
    this.context = context;
    this.notes = notes;
    request = context.request;
    history = new StateHistory(context);
  }

  /**
   * Returns for how much ingest time a record usually affects the outputs of {@code nodes}, or
   * {@link Long#MAX_VALUE}.
   */
  static long computeHorizonNanos(ReplayContext context, List<FlowNode> nodes) {
    return computeHorizonNanos(context, nodes, _ -> true);
  }

  /** Counts only the steps whose type {@code isCounted}. */
  static long computeHorizonNanos(
      ReplayContext context, List<FlowNode> nodes, Predicate<String> isCounted) {
    long sumNanos = 0;
    for (FlowNode node : nodes) {
      for (String stateName : context.junctions.apply(node).getStateLayouts().keySet()) {
        String type = stateName.split("\\.", 2)[0];
        long stepNanos =
            GraphJson.MAPPER
                .readTree(node.logicJson())
                .path("steps")
                .valueStream()
                .filter(step -> step.has(type))
                .mapToLong(step -> computeHorizonNanos(type, step.path(type)))
                .max()
                .orElse(UNBOUNDED);
        sumNanos = LongMath.saturatedAdd(sumNanos, isCounted.test(type) ? stepNanos : 0);
      }
    }
    return sumNanos;
  }

  private static long computeHorizonNanos(String type, JsonNode step) {
    long heldNanos = 2 * readNanos(step, "size", 0) + readNanos(step, "lateness", 0);
    return switch (type) {
      case "deduplicate" -> readNanos(step, "within", UNBOUNDED);
      case "window", "sort" ->
          step.has("gap")
              ? UNBOUNDED
              : heldNanos
                  + readNanos(step, "idleTimeout", heldNanos)
                  + readNanos(step, "correctFor", 0)
                  + readNanos(step, "maxClockSkew", TimeUnit.MINUTES.toNanos(10))
                  + readNanos(step, "maxHoldTime", 0);
      case "resample" ->
          LongMath.saturatedAdd(
              readNanos(step, "expireAfter", UNBOUNDED),
              readNanos(step, "every", 0)
                  + readNanos(step, "correctFor", 0)
                  + readNanos(step, "maxClockSkew", TimeUnit.MINUTES.toNanos(10)));
      default -> UNBOUNDED;
    };
  }

  /** Returns the stated or default {@code idleTimeout} of a junction that holds rows. */
  static long getIdleNanos(FlowNode holder) {
    JsonNode step = Objects.requireNonNull(holder.getLogic().holdingStep()).properties();
    long heldNanos = 2 * readNanos(step, "size", 0) + readNanos(step, "lateness", 0);
    return readNanos(
        step,
        "idleTimeout",
        holder.getLogic().hasSort() ? heldNanos : Math.max(heldNanos, TimeUnit.MINUTES.toNanos(1)));
  }

  private static long readNanos(JsonNode step, String name, long defaultNanos) {
    return Durations.parseNanos(step.path(name).asString("")).orElse(defaultNanos);
  }

  /** Returns a range for each partition, parents before their children. */
  List<Range> extendRanges(List<Range> requested) {
    for (Range range : requested) {
      LogReader.Entry first =
          context
              .createReader(
                  ReplayedPartition.findPartition(context.flows, range.partitionId()).partition())
              .findFirstEntry(range.offset(), range.endOffset());
      if (first != null) {
        startNanos = Math.min(startNanos, first.getOrigin().ingestTimeNanos());
      }
    }
    if (context.hasWindow()) {
      includeIdleWindows();
    }
    startNanos = Math.min(startNanos, BlockingRuntime.getCurrent().getEpochNanos());
    List<Range> ranges =
        ReplayedPartition.listPartitions(context.flows).stream().map(this::createRange).toList();
    plan = ExactnessCheck.checkReplay(context, history, ranges, startNanos);
    checkLength();
    if (!plan.warmUpLogic().isEmpty()) {
      notes.add(
          "The warm-up evaluates records before the range under the steps that the state got them with, and not the current ones");
    }
    plan.omittedIngestorIds()
        .forEach(ingestorId ->
            notes.add(
                "The outputs of "
                    + ingestorId
                    + " are not delivered again, because the range has not affected them"));
    return ranges;
  }

  /** Call it after {@link #extendRanges}. */
  HistoryCheck.Plan getPlan() {
    return plan;
  }

  /** An idle timeout can emit a window of the range before the range's first record. */
  private void includeIdleWindows() {
    long rangeStartNanos =
        history.getBoundaries().stream()
            .filter(boundary -> boundary.revision() == request.fromRevision())
            .mapToLong(StateHistory.Boundary::timeNanos)
            .reduce(request.fromNanos(), Math::max);
    if (rangeStartNanos > 0) {
      startNanos = Math.min(startNanos, rangeStartNanos);
    }
  }

  private Range createRange(ReplayedPartition partition) {
    LogReader reader = context.createReader(partition.partition());
    Inspector.EntryPage bounds = reader.readBounds();
    boolean readsToHead =
        request.beforeRevision() > request.revision()
            || LaterCorrections.isNeeded(context)
            || context.listNodes().stream().anyMatch(FlowNode::holdsRows);
    LogReader.Entry end = readsToHead ? null : reader.searchEntry(bounds, request::hasEnded);
    long endOffset = end == null ? bounds.endOffset() : end.getOffset();
    long firstRevision = history.getFirstRevision(partition.flow());
    long correctionNanos = LaterCorrections.mergesIngestors(context) ? startNanos : Long.MAX_VALUE;
    Predicate<Origin> isNeeded =
        origin ->
            origin.revision() >= firstRevision
                || request.hasStarted(origin)
                || origin.ingestTimeNanos() >= correctionNanos;
    long requestedNanos =
        request.warmUpNanos() == ReplayRequest.UNLIMITED ? 0 : startNanos - request.warmUpNanos();
    LogReader.Entry needed = reader.searchEntry(bounds, isNeeded);
    LogReader.Entry first =
        requestedNanos == 0
            ? needed
            : reader.searchEntry(
                bounds, isNeeded.and(origin -> origin.ingestTimeNanos() >= requestedNanos));
    if (countPreceding(first, bounds) > countPreceding(needed, bounds)) {
      recordShortage(requestedNanos, "warmUp (--warm-up) omits earlier records");
    }
    LogReader.Entry oldest =
        reader.findFirstEntry(bounds.findContiguousOffset(endOffset), bounds.endOffset());
    boolean lacksRecords =
        countPreceding(oldest, bounds) > 0
            || partition.flow().layouts().get(partition.layoutIndex()).lacksParent();
    if (lacksRecords
        && firstRevision != Long.MAX_VALUE
        && (oldest == null || followsRevision(oldest, firstRevision))) {
      incompleteReaders.add(reader);
      recordShortage(
          oldest == null ? bounds.head().ingestTimeNanos() : oldest.getOrigin().ingestTimeNanos(),
          "the log of " + partition.getIngestorId() + " no longer holds earlier records");
    }
    if (oldest == null
        || (first != null
            && first.getOffset() < oldest.getOffset()
            && !request.hasStarted(first.getOrigin()))) {
      first = oldest;
    }
    checkRestore(partition, reader, bounds, first);
    return new Range(
        partition.getId(),
        first == null ? endOffset : first.getOffset(),
        endOffset,
        Math.max(0, countPreceding(end, bounds) - countPreceding(first, bounds)),
        0);
  }

  /**
   * A restored cluster tags the ids of some outputs of the backup's records, and a replay does not.
   */
  private void checkRestore(
      ReplayedPartition partition,
      LogReader reader,
      Inspector.EntryPage bounds,
      LogReader.@Nullable Entry first) {
    RestoreEpoch epoch = RestoreEpoch.fromGeneration(partition.partition().log().generation());
    boolean canTagIds =
        context.flows.flows().size() > 1
            || !DuplicateOrderCheck.findUnkeyedJunctions(context).isEmpty()
            || context.listNodes().stream()
                .anyMatch(node -> node.holdsRows() || node.getLogic().relayKey() != null);
    LogReader.Entry records =
        first != null && epoch.isRestored() && canTagIds
            ? reader.searchRecordsFrom(bounds, first)
            : null;
    if (records != null && records.getOrigin().firstRecordNumber() < epoch.getMinRecordNumber()) {
      context.reportGap(
          "The replay reads records of %s from before the cluster was restored, so an output that was open at the backup can get a second id"
              .formatted(partition.getIngestorId()));
    }
  }

  /** Returns whether records of {@code revision} or a later one can precede {@code entry}. */
  private static boolean followsRevision(LogReader.Entry entry, long revision) {
    Barrier barrier = EntryFormat.readBarrier(entry.payload());
    return barrier == null
        ? entry.getOrigin().revision() >= revision
        : barrier.revision() > revision;
  }

  static long countPreceding(LogReader.@Nullable Entry entry, Inspector.EntryPage bounds) {
    return entry == null ? bounds.head().getRecordCount() : entry.getPrecedingRecordCount();
  }

  private void recordShortage(long timeNanos, String newCause) {
    if (timeNanos > completeFromNanos) {
      completeFromNanos = timeNanos;
      cause = newCause;
    }
  }

  private void checkLength() {
    if (completeFromNanos == 0) {
      return;
    }
    List<FlowNode> nodes = context.listStatefulNodes();
    long horizonNanos = computeHorizonNanos(context, nodes);
    long lengthNanos = Math.max(0, startNanos - completeFromNanos);
    String nodeIds = nodes.stream().map(FlowNode::nodeId).collect(Collectors.joining(" and "));
    if (lengthNanos < horizonNanos) {
      incompleteReaders.forEach(context::requireReplicas);
      context.reportGap(
          "The warm-up of %d s is too short for an exact result: the state of %s needs %s, but %s"
              .formatted(
                  TimeUnit.NANOSECONDS.toSeconds(lengthNanos),
                  nodeIds,
                  horizonNanos == UNBOUNDED
                      ? "every record since it started"
                      : Math.ceilDiv(horizonNanos, 1_000_000_000) + " s",
                  cause));
    } else {
      notes.add(
          "The warm-up covers the %d s for which %s keeps a record, but %s. The result is exact unless duplicates kept arriving throughout it, or a key's event time stood still or went back"
              .formatted(TimeUnit.NANOSECONDS.toSeconds(horizonNanos), nodeIds, cause));
    }
  }
}
