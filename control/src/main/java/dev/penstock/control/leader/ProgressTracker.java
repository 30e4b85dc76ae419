package dev.penstock.control.leader;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.PendingRecord;
import dev.penstock.control.state.SegmentId;
import dev.penstock.control.state.StateDelta;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem.RemovedSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Derives activation and retirement from reports. Activation takes effect at once, because it is a
 * fact that any leader can derive again; both are committed lazily.
 */
final class ProgressTracker {
  private static final int MAX_QUEUED_GATE_COUNT = 4096;

  /** An entry takes no further flow once it retires this many segments. */
  private static final int RETIRED_SEGMENTS_PER_ENTRY = 1024;

  private final LeaderContext context;
  private final ControlState state;
  private final SegmentWindows windows;
  private final Consumer<PendingRecord> activationListener;
  private final Consumer<FlowId> windowListener;
  private final Map<Long, Set<Long>> awaitedPartitionsByRevision = new HashMap<>();
  private final Map<Long, Long> activeNanosByRevision = new TreeMap<>();

  /** The reports that are not from a task's current generation, and so not in {@link #windows}. */
  private final Map<SegmentId, Set<Long>> finishedPartitions = new HashMap<>();

  private final Set<FlowId> retirementCandidates = new TreeSet<>();
  private List<Report.GatePassed> gateTimes = new ArrayList<>();
  private List<Report.WindowsSplit> splits = new ArrayList<>();
  private boolean proposing;

  ProgressTracker(
      LeaderContext context,
      SegmentWindows windows,
      Consumer<PendingRecord> activationListener,
      Consumer<FlowId> windowListener) {
    this.context = context;
    this.state = context.state;
    this.windows = windows;
    this.activationListener = activationListener;
    this.windowListener = windowListener;
  }

  /** Returns whether a committed revision is active. */
  boolean isActive(long revision) {
    return state.findPendingChange(revision) == null || activeNanosByRevision.containsKey(revision);
  }

  /** Returns the activations that are not committed yet. */
  Map<Long, Long> copyActivations() {
    return new TreeMap<>(activeNanosByRevision);
  }

  /** Returns {@code change} with everything that the leader knows of its progress. */
  ChangeView createView(ChangeRecord change) {
    ChangeView view = change.view();
    long revision = view.revision();
    if (view.state() == ChangeView.State.REFUSED || !isActive(revision)) {
      return view;
    }
    return view.withProgress(
        state.getFlows().isRetired(revision) ? ChangeView.State.RETIRED : ChangeView.State.ACTIVE,
        activeNanosByRevision.getOrDefault(revision, view.activeNanos()),
        state.getHistory().getGateTimes(revision),
        view.maxPauseNanos());
  }

  void handleBarrier(Report.BarrierDurable report) {
    long revision = state.getPendingRevision(FlowNode.getNodeKey(report.partitionId()));
    PendingRecord change = state.findPendingChange(revision);
    if (change == null || report.revision() < revision || isActive(revision)) {
      return;
    }
    Set<Long> awaited =
        awaitedPartitionsByRevision.computeIfAbsent(revision, _ -> findPartitionIds(change));
    awaited.remove(report.partitionId());
    if (awaited.isEmpty()) {
      activeNanosByRevision.put(revision, context.getEpochNanos());
      activationListener.accept(change);
    }
  }

  void handleFinished(Report.SegmentFinished report) {
    CursorKey cursor = report.cursor();
    FlowId flowId = new FlowId(cursor.nodeKey(), FlowNode.getNodeKey(cursor.partitionId()));
    FlowRecord flow = state.getFlows().find(flowId);
    FlowRecord.Segment segment = flow == null ? null : flow.findSegment(cursor.openRevision());
    if (flow == null || segment == null) {
      return;
    }
    if (!windows.recordFinished(flow, segment, cursor.partitionId(), report.generation())) {
      finishedPartitions
          .computeIfAbsent(new SegmentId(flowId, cursor.openRevision()), _ -> new HashSet<>())
          .add(cursor.partitionId());
    } else if (windows.isPartial(flowId, segment.version().destination())) {
      windowListener.accept(flowId);
    }
    retirementCandidates.add(flowId);
  }

  /** Proposes the release of a finished source until it is committed. */
  void releaseSource(RemovedSource source) {
    if (state.getRemovedSources().contains(source)) {
      context.propose(new Command.ReleaseSource(source), () -> releaseSource(source));
    }
  }

  void handleGate(Report.GatePassed gate) {
    if (gateTimes.size() < MAX_QUEUED_GATE_COUNT) {
      gateTimes.add(gate);
    }
  }

  void handleSplit(Report.WindowsSplit split) {
    splits.add(split);
  }

  void handleDelta(StateDelta delta) {
    windows.handleDelta(delta);
    for (long revision : delta.pendingRevisions()) {
      if (state.findPendingChange(revision) == null) {
        awaitedPartitionsByRevision.remove(revision);
        activeNanosByRevision.remove(revision);
      }
    }
  }

  /** Proposes everything that is derived and not committed, in one entry. */
  void recordProgress() {
    if (proposing) {
      return;
    }
    List<SegmentId> retired = new ArrayList<>();
    Iterator<FlowId> candidates = retirementCandidates.iterator();
    while (candidates.hasNext() && retired.size() < RETIRED_SEGMENTS_PER_ENTRY) {
      if (!collectRetiredSegments(candidates.next(), retired)) {
        candidates.remove();
      }
    }
    if (retired.isEmpty()
        && activeNanosByRevision.isEmpty()
        && gateTimes.isEmpty()
        && splits.isEmpty()) {
      return;
    }
    Command command = new Command.RecordProgress(copyActivations(), retired, gateTimes, splits);
    splits = new ArrayList<>();
    gateTimes = new ArrayList<>();
    proposing = true;
    context.propose(
        command,
        () -> {
          proposing = false;
          for (SegmentId id : retired) {
            FlowRecord flow = state.getFlows().find(id.flowId());
            if (flow == null || flow.findSegment(id.openRevision()) == null) {
              finishedPartitions.remove(id);
            }
          }
        });
  }

  /** Returns whether a segment that is next to retire has finished, and must be checked again. */
  private boolean collectRetiredSegments(FlowId flowId, List<SegmentId> retired) {
    FlowRecord flow = state.getFlows().find(flowId);
    if (flow == null) {
      return false;
    }
    boolean finished = false;
    for (Collection<Long> revisions : listRetirementOrders(flow)) {
      for (long revision : revisions) {
        FlowRecord.Segment segment = flow.getSegment(revision);
        if (!isFinished(flow, segment)) {
          break;
        }
        finished = true;
        if (!segment.isClosed() || !isActive(segment.closeRevision())) {
          break;
        }
        retired.add(new SegmentId(flowId, revision));
      }
    }
    return finished;
  }

  /** Returns the opening revisions of each sequence of segments that retire in order. */
  private List<? extends Collection<Long>> listRetirementOrders(FlowRecord flow) {
    return state.getFlows().getDestinations(flow).stream()
        .map(destination -> state.getFlows().getClosedRevisions(flow.id(), destination))
        .toList();
  }

  private boolean isFinished(FlowRecord flow, FlowRecord.Segment segment) {
    Set<Long> reportedIds =
        finishedPartitions.getOrDefault(new SegmentId(flow.id(), segment.openRevision()), Set.of());
    long firstId = flow.id().ingestorKey();
    return LongStream.range(firstId, firstId + flow.partitionCount())
        .allMatch(id ->
            reportedIds.contains(id)
                || windows.getFinishedRevision(flow.id(), segment.version().destination(), id)
                    >= segment.openRevision());
  }

  private Set<Long> findPartitionIds(PendingRecord change) {
    Set<Long> ids = new HashSet<>();
    change.barriers().forEach(b -> ids.addAll(state.getNode(b.ingestorKey()).getInstanceIds()));
    return ids;
  }
}
