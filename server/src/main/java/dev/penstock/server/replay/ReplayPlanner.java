package dev.penstock.server.replay;

import com.google.common.math.IntMath;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.replay.ReplayCursor.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds what a replay reads, and divides that among the primaries of its partitions. Blocks. */
public final class ReplayPlanner {
  private ReplayPlanner() {}

  /** Throws a 409 if the replay cannot run as requested. */
  public static ReplayJob planReplay(String replayId, String author, ReplayContext context) {
    context.requireReplayable();
    ReplayRequest request = context.request;
    List<String> notes = new ArrayList<>();
    if (request.installState()) {
      notes.add(StateInstaller.describeInstallation(context));
    }
    if (request.beforeRevision() != context.statedRequest.beforeRevision()) {
      notes.add(
          "The replay continues beyond beforeRevision, because later intervals and corrections depend on the records of the range");
    }
    HistoryCheck.Plan plan = HistoryCheck.Plan.EMPTY;
    boolean hasState = !context.listStatefulNodes().isEmpty();
    RangeFinder finder = new RangeFinder(context);
    List<Range> ranges = hasState ? finder.findRanges() : finder.findStatelessRanges();
    if (hasState && (!ranges.isEmpty() || request.installState() || context.hasWindow())) {
      WarmUpPlanner warmUp = new WarmUpPlanner(context, notes);
      ranges = warmUp.extendRanges(ranges);
      plan = warmUp.getPlan();
    }
    Map<Long, ReplayedPartition> partitions =
        ReplayedPartition.listPartitions(context.flows).stream()
            .collect(Collectors.toMap(ReplayedPartition::getId, partition -> partition));
    int divisor = countIndependentGroups(context);
    Map<Long, String> serversByGroup = new HashMap<>();
    Map<String, List<Range>> rangesByServer = new TreeMap<>();
    for (Range range : ranges) {
      ReplayedPartition partition = Objects.requireNonNull(partitions.get(range.partitionId()));
      String server =
          serversByGroup.computeIfAbsent(
              selectGroup(partition, divisor), _ -> partition.partition().log().primary());
      rangesByServer.computeIfAbsent(server, _ -> new ArrayList<>()).add(range);
    }
    List<ReplayPart> parts = new ArrayList<>();
    rangesByServer.forEach((server, own) ->
        parts.add(
            new ReplayPart(
                server,
                hasState ? ReplayPart.Phase.WARMING_UP : ReplayPart.Phase.REPLAYING,
                new ReplayCursor(own, 0).format(),
                0,
                ReplayPart.Counts.NONE.withRecords(
                    0, 0, own.stream().mapToLong(Range::recordCount).sum()),
                List.of(),
                0,
                null)));
    notes.addAll(0, context.gaps);
    return new ReplayJob(
        replayId,
        author,
        context.statedRequest,
        ReplayJob.State.PLANNED,
        0,
        0,
        context.gaps.isEmpty(),
        hasState,
        notes,
        parts,
        0,
        List.of(),
        plan.warmUpLogic(),
        plan.omittedIngestorIds(),
        plan.splits(),
        false);
  }

  /** Returns whether the part with {@code ranges} rebuilds the state of a junction's log. */
  static boolean rebuildsLog(ReplayContext context, List<Range> ranges, long logId) {
    int divisor = Math.max(1, countIndependentGroups(context));
    return ranges.stream()
        .anyMatch(
            range -> computeGroup(range.partitionId(), divisor) == computeGroup(logId, divisor));
  }

  private static long computeGroup(long logId, int divisor) {
    return (logId - FlowNode.getNodeKey(logId)) % divisor;
  }

  /**
   * Returns the n for which partitions share state only if their indexes are equal modulo n, or 0
   * if none do.
   */
  private static int countIndependentGroups(ReplayContext context) {
    int divisor =
        context.listStatefulNodes().stream().mapToInt(FlowNode::logCount).reduce(0, IntMath::gcd);
    boolean needsOnePart =
        context.request.recordsPerSecond() != ReplayRequest.UNLIMITED
            || context.request.installState()
            || LaterCorrections.spansPartitions(context)
            || (divisor != 0
                && (context.flows.flows().stream().anyMatch(flow -> flow.layouts().size() > 1)
                    || context.listNodes().stream()
                        .anyMatch(node -> node.getLogic().relayKey() != null)));
    return needsOnePart ? 1 : divisor;
  }

  /** A key moves between the layouts of an ingestor, so one server reads those in order. */
  private static long selectGroup(ReplayedPartition partition, int divisor) {
    if (divisor != 0) {
      return computeGroup(partition.getId(), divisor);
    }
    return partition.flow().layouts().size() > 1
        ? partition.flow().getIngestor().nodeKey()
        : partition.getId();
  }
}
