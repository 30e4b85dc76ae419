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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Derives activation and retirement from reports. Activation takes effect at once, because it is a
 * fact that any leader can derive again; both are committed lazily.
 */
final class ProgressTracker {
  private static final int MAX_QUEUED_GATE_COUNT = 4096;

  private final LeaderContext context;
  private final ControlState state;
  private final Consumer<PendingRecord> activationListener;
  private final Map<Long, Set<Long>> awaitedPartitionsByRevision = new HashMap<>();
  private final Map<Long, Long> activeNanosByRevision = new TreeMap<>();
  private final Map<SegmentId, Set<Long>> finishedPartitions = new HashMap<>();
  private final Set<FlowId> retirementCandidates = new TreeSet<>();
  private List<Report.GatePassed> gateTimes = new ArrayList<>();
  private boolean proposing;

  ProgressTracker(LeaderContext context, Consumer<PendingRecord> activationListener) {
    this.context = context;
    this.state = context.state;
    this.activationListener = activationListener;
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

  void handleFinished(CursorKey cursor) {
    FlowId flowId = new FlowId(cursor.nodeKey(), FlowNode.getNodeKey(cursor.partitionId()));
    FlowRecord flow = state.getFlows().find(flowId);
    if (flow != null && flow.findSegment(cursor.openRevision()) != null) {
      finishedPartitions
          .computeIfAbsent(new SegmentId(flowId, cursor.openRevision()), _ -> new HashSet<>())
          .add(cursor.partitionId());
      retirementCandidates.add(flowId);
    }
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

  void handleDelta(StateDelta delta) {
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
    retirementCandidates.removeIf(id -> !collectRetiredSegments(id, retired));
    if (retired.isEmpty() && activeNanosByRevision.isEmpty() && gateTimes.isEmpty()) {
      return;
    }
    Command command = new Command.RecordProgress(copyActivations(), retired, gateTimes);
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

  /** Returns whether the flow's oldest segment has finished, so that it must be checked again. */
  private boolean collectRetiredSegments(FlowId flowId, List<SegmentId> retired) {
    FlowRecord flow = state.getFlows().find(flowId);
    if (flow == null) {
      return false;
    }
    boolean finished = false;
    for (FlowRecord.Segment segment : flow.segments()) {
      SegmentId id = new SegmentId(flowId, segment.openRevision());
      if (finishedPartitions.getOrDefault(id, Set.of()).size() < flow.partitionCount()) {
        break;
      }
      finished = true;
      if (!segment.isClosed() || !isActive(segment.closeRevision())) {
        break;
      }
      retired.add(id);
    }
    return finished;
  }

  private Set<Long> findPartitionIds(PendingRecord change) {
    Set<Long> ids = new HashSet<>();
    change.barriers().forEach(b -> ids.addAll(state.getNode(b.ingestorKey()).getInstanceIds()));
    return ids;
  }
}
