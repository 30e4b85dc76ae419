package dev.penstock.server.replay;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.repair.StatedSuffixes;
import dev.penstock.server.replay.ReplayCursor.Range;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes again the windows and resampled intervals that the live graph has emitted, by evaluating
 * each record under its own revision. Blocks; confined to one thread.
 */
final class DeliveredIntervals implements AutoCloseable {
  private final ReplayContext context;
  private final PartitionMerger merger;
  private final ScratchJunctions scratch;
  private final List<StateHistory.Boundary> boundaries;
  private final ArrayDeque<FormerGraphs.Version> laterVersions;
  private final IdentityHashMap<FlowGraph, ReplayIds> idsByFlow = new IdentityHashMap<>();
  private final StateHistory history;

  /** The cache of an installation holds only one version of each node. */
  private final Function<FlowNode, Junction> compiledVersions;

  private final List<Range> ranges;

  /** No entry from this revision on is read. */
  private final long endRevision;

  private final DiscardedRecords discards;
  private final @Nullable DeliveredOutputs outputs;
  private FormerGraphs.Version version;
  private long timeNanos;

  /**
   * {@code ranges} are those of the replay. Their partitions are read up to {@code endRevision},
   * and beyond the ranges only with {@code readsToHead}.
   *
   * @param outputs null, or continues the evaluation up to the emitter
   */
  DeliveredIntervals(
      ReplayContext context,
      StateHistory history,
      List<Range> ranges,
      List<ReplayJob.Split> splits,
      long endRevision,
      boolean readsToHead,
      ScratchJunctions.IntervalListener listener,
      @Nullable DeliveredOutputs outputs) {
    this.outputs = outputs;
    merger = new PartitionMerger(splits);
    this.history = history;
    this.ranges = ranges;
    this.endRevision = endRevision;
    this.context = context;
    boundaries = history.getBoundaries();
    compiledVersions = context.services.createJunctionCache();
    discards = new DiscardedRecords(context, history, (_, _) -> false);
    scratch =
        new ScratchJunctions(
            context,
            compiledVersions,
            history,
            this::getIds,
            outputs == null ? _ -> {} : outputs::addOutputs,
            listener);
    if (outputs != null) {
      scratch.setFormerVersions(
          compiledVersions, (holder, rows) -> outputs.evaluateHeldRows(scratch, holder, rows));
    }
    merger.addRanges(context, ranges);
    if (readsToHead) {
      merger.extendRanges();
    }
    List<Origin> origins = readFirstOrigins(merger);
    laterVersions = new ArrayDeque<>(readVersions(context, origins, outputs));
    addDisconnectedIngestors(
        origins.stream().mapToLong(Origin::ingestTimeNanos).min().orElse(Long.MAX_VALUE));
    version = laterVersions.remove();
    startVersion();
    boundaries.stream()
        .filter(boundary -> boundary.revision() <= version.revision())
        .forEach(scratch::switchStream);
  }

  /** Reports a gap if the history does not show the ids of the requested outputs. */
  static void checkHistory(ReplayContext context, List<Range> ranges) {
    PartitionMerger merger = new PartitionMerger();
    merger.addRanges(context, ranges);
    readVersions(context, readFirstOrigins(merger), null);
  }

  private static List<Origin> readFirstOrigins(PartitionMerger merger) {
    return merger.getInputs().stream()
        .flatMap(input -> Stream.ofNullable(input.reader.peekEntry()))
        .map(LogReader.Entry::getOrigin)
        .toList();
  }

  private static List<FormerGraphs.Version> readVersions(
      ReplayContext context, List<Origin> origins, @Nullable DeliveredOutputs outputs) {
    return new FormerGraphs(
            context,
            origins.stream().mapToLong(Origin::revision).min().orElse(Long.MAX_VALUE),
            outputs != null,
            outputs != null && outputs.wasRedirected)
        .getVersions();
  }

  /** A window's first record can be from an ingestor that only a bad change had connected. */
  private void addDisconnectedIngestors(long startNanos) {
    Set<String> ingestorIds = new TreeSet<>();
    laterVersions.forEach(later -> ingestorIds.addAll(later.flowsByIngestor().keySet()));
    context.flows.flows().forEach(flow -> ingestorIds.remove(flow.getIngestor().nodeId()));
    for (String ingestorId : ingestorIds) {
      ReplayContext other = context.findIngestor(ingestorId);
      if (other != null) {
        merger.addRanges(
            other,
            ReplayedPartition.listPartitions(other.flows).stream()
                .map(partition ->
                    other.callWithRetries(() ->
                        findRange(
                            ReplayedPartition.findPartition(
                                other.readCurrentFlows(), partition.getId()),
                            startNanos)))
                .toList());
      }
    }
  }

  private Range findRange(ReplayedPartition partition, long startNanos) {
    LogReader reader = context.createReader(partition.partition());
    Inspector.EntryPage bounds = reader.readBounds();
    LogReader.Entry first =
        reader.searchEntry(
            bounds,
            origin -> origin.ingestTimeNanos() >= startNanos || context.request.hasStarted(origin));
    return new Range(
        partition.getId(),
        first == null ? bounds.endOffset() : first.getOffset(),
        bounds.endOffset(),
        0,
        0);
  }

  private ReplayIds getIds(FlowGraph flow) {
    // The replay's own outputs have the stated suffixes.
    StatedSuffixes stated =
        outputs == null
            ? new StatedSuffixes(null, Map.of())
            : new StatedSuffixes(context.request.idSuffix(), context.request.inputSuffixes());
    return idsByFlow.computeIfAbsent(flow, _ -> context.readIds(flow, version.revision(), stated));
  }

  private void startVersion() {
    scratch.replaceFlows(version.flowsByIngestor().values(), version.revision());
    if (outputs != null) {
      outputs.startVersion(scratch, version);
    }
  }

  /** Returns the ingest time of the latest entry. */
  long getTimeNanos() {
    return timeNanos;
  }

  /** Returns the revision whose logic evaluates the entries. */
  long getRevision() {
    return version.revision();
  }

  long getMemoryBytes() {
    return scratch.getMemoryBytes();
  }

  /** Returns whether all entries and changes have been passed. */
  boolean isFinished() {
    return laterVersions.isEmpty() && !merger.hasEntry(origin -> origin.revision() < endRevision);
  }

  /** Passes one entry or change, and returns false if there is none up to {@code untilNanos}. */
  boolean passNext(long untilNanos) {
    PartitionMerger.Next next = merger.findNext(laterVersions.peek(), endRevision);
    PartitionMerger.Input input = next.input();
    if (next.isChangeDue() && laterVersions.element().timeNanos() <= untilNanos) {
      passChange(laterVersions.remove());
      return true;
    }
    if (input == null || next.timeNanos() > untilNanos) {
      return false;
    }
    timeNanos = Math.max(timeNanos, next.timeNanos());
    scratch.setPendingNanos(next.pendingNanos());
    if (outputs != null) {
      outputs.passEntry(Objects.requireNonNull(input.reader.peekEntry()).getOrigin());
    }
    evaluateEntry(scratch, input, null, discards);
    return true;
  }

  /** Evaluates the next entry under {@code former}, or else under {@link #version}. */
  private void evaluateEntry(
      ScratchJunctions junctions,
      PartitionMerger.Input input,
      @Nullable FlowGraph former,
      DiscardedRecords skipped) {
    FlowGraph flow = version.flowsByIngestor().get(input.partition.getIngestorId());
    LogReader.Entry entry = Objects.requireNonNull(input.reader.peekEntry());
    List<Records> batches = input.reader.takeRecords();
    if (flow == null || (former != null && former.nodes().isEmpty())) {
      return;
    }
    long suffixRevision = Math.max(entry.getOrigin().revision(), version.revision());
    FlowNode ingestor = Objects.requireNonNullElse(former, flow).getIngestor();
    for (Records records : batches) {
      Records projected = context.projectRecords(ingestor, records, _ -> {});
      if (projected != null) {
        skipped.divideRecords(
            entry,
            projected,
            (part, omittedKeys) ->
                junctions.evaluateRecords(flow, former, part, suffixRevision, omittedKeys));
      }
    }
  }

  /** Emits the windows of the keys that have been idle up to {@code nowNanos}. */
  void emitIdleWindows(long nowNanos) {
    listHolders().forEach(node -> scratch.emitIdleRows(node, nowNanos));
  }

  /** Emits the windows that the live graph has yet to emit. */
  void emitOpenWindows() {
    listHolders().forEach(node -> scratch.releaseRows(node, version.revision(), timeNanos));
  }

  private void passChange(FormerGraphs.Version next) {
    Map<Long, FlowNode> holdersByKey = Maps.uniqueIndex(listHolders(), FlowNode::nodeKey);
    List<StateHistory.Boundary> passed =
        boundaries.stream()
            .filter(boundary ->
                boundary.revision() > version.revision() && boundary.revision() <= next.revision())
            .toList();
    for (StateHistory.Boundary boundary : passed) {
      FlowNode holder = holdersByKey.get(boundary.node().nodeKey());
      if (holder != null) {
        scratch.emitIdleWindows(boundary, holder);
        if (outputs != null) {
          outputs.emitIdleWindows(scratch, boundary, holder);
        }
      }
    }
    Set<Long> passingKeys =
        passed.stream()
            .filter(boundary -> ScratchJunctions.passesOlderRecords(boundary.stream()))
            .map(boundary -> boundary.node().nodeKey())
            .collect(Collectors.toSet());
    next.releasedKeys().stream()
        .map(holdersByKey::get)
        .filter(Objects::nonNull)
        .forEach(node ->
            scratch.releaseRows(
                node, next.revision(), next.timeNanos(), passingKeys.contains(node.nodeKey())));
    passed.forEach(scratch::switchStream);
    long previousRevision = version.revision();
    version = next;
    startVersion();
    if (!next.installedKeys().isEmpty() && next.revision() < endRevision) {
      repeatInstallation(previousRevision);
    }
  }

  /** Builds the state as the replay did that has installed it at the current {@link #version}. */
  private void repeatInstallation(long previousRevision) {
    List<PathHistory.Repair> repairs = history.getPathHistory().getRepairs();
    PathHistory.Repair replay =
        Iterables.find(
            repairs,
            repair ->
                repair.revision() < version.revision()
                    && repair.revision() >= previousRevision
                    && repair.event().kind() == RepairEvent.Kind.REPLAY_APPLIED
                    && repair.event().installsState()
                    && context.listNodes().stream()
                        .anyMatch(node ->
                            version.installedKeys().contains(node.nodeKey())
                                && repair.upstreamIds().contains(node.nodeId())),
            null);
    List<FlowNode> nodes = ReplayContext.listNodes(version.flowsByIngestor().values());
    FormerFlows formerFlows =
        new FormerFlows(
            context,
            history,
            replay == null ? List.of() : replay.event().warmUpLogic(),
            new FormerFlowPlanner(context, nodes, compiledVersions));
    DiscardedRecords skipped =
        new DiscardedRecords(
            context,
            history,
            (repair, node) ->
                replay != null
                    && repair.revision() < version.revision()
                    && repair.isAppliedTo(node, replay.nodeId()));
    PartitionMerger earlier = new PartitionMerger();
    earlier.addRanges(context, ranges);
    ArrayDeque<StateHistory.Boundary> resets =
        boundaries.stream()
            .filter(boundary ->
                boundary.revision() < version.revision() && !boundary.startedNames().isEmpty())
            .filter(boundary -> version.installedKeys().contains(boundary.node().nodeKey()))
            .collect(Collectors.toCollection(ArrayDeque::new));
    try (ScratchJunctions rebuilt =
        new ScratchJunctions(
            context, compiledVersions, history, this::getIds, _ -> {}, (_, _, _) -> {})) {
      rebuilt.setFormerVersions(formerFlows.junctions, null);
      rebuilt.replaceFlows(version.flowsByIngestor().values(), version.revision());
      earlier.extendRanges();
      while (true) {
        PartitionMerger.Next next = earlier.findNext(resets.peek(), version.revision());
        if (next.isChangeDue()) {
          rebuilt.passBoundary(resets.remove(), false);
        } else if (next.input() != null) {
          PartitionMerger.Input input = next.input();
          Origin origin = Objects.requireNonNull(input.reader.peekEntry()).getOrigin();
          FlowGraph former =
              replay == null || replay.containsRecord(origin)
                  ? null
                  : formerFlows.findFlow(
                      input.partition.getIngestorId(), origin.revision(), next.timeNanos());
          evaluateEntry(rebuilt, input, former, skipped);
        } else {
          break;
        }
      }
      version.installedKeys().forEach(key -> scratch.swapStore(key, rebuilt));
    }
  }

  private List<FlowNode> listHolders() {
    return ReplayContext.listNodes(version.flowsByIngestor().values()).stream()
        .filter(FlowNode::holdsRows)
        .toList();
  }

  @Override
  public void close() {
    scratch.close();
  }
}
