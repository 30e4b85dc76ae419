package dev.penstock.control.upgrade;

import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.FlowRecord.Segment;
import dev.penstock.control.state.FlowTable;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.StreamChange;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.StreamBarrier;
import dev.penstock.slice.StreamConversion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the barriers that one junction's stream would have had in its unretired revisions, from a
 * state that has the {@link MirroredFlows}.
 */
final class JunctionBarriers {
  private final ControlState state;
  private final FlowTable flows;
  private final MirroredFlows mirrors;
  private final long junctionKey;
  private final List<FlowRecord> inputs;
  private final List<FlowRecord> consumers;

  JunctionBarriers(ControlState state, MirroredFlows mirrors, long junctionKey) {
    this.state = state;
    this.mirrors = mirrors;
    this.junctionKey = junctionKey;
    flows = state.getFlows();
    inputs = flows.getIdsByNode(junctionKey).stream().map(flows::get).toList();
    consumers = flows.getIdsByIngestor(junctionKey).stream().map(flows::get).toList();
  }

  /** Returns null if no unretired segment of the junction has a window or a sort. */
  @Nullable StreamConversion createConversion() {
    List<StreamBarrier> barriers = new ArrayList<>();
    collectInputKeys()
        .forEach((revision, inputKeys) ->
            barriers.add(
                new StreamBarrier(
                    new Barrier(revision, junctionKey, null, listFlowChanges(revision)),
                    List.copyOf(inputKeys),
                    needsDrain(revision) ? StreamChange.Release.DRAIN : StreamChange.Release.KEEP,
                    barriers.isEmpty() ? 0 : barriers.getLast().barrier().revision(),
                    findHoldingVersion(revision) == null,
                    false,
                    false,
                    List.of(),
                    0)));
    return barriers.isEmpty() ? null : new StreamConversion(barriers, collectFormerInputEnds());
  }

  /** Returns the inputs that have a barrier, by its revision. */
  private NavigableMap<Long, Set<Long>> collectInputKeys() {
    NavigableMap<Long, Set<Long>> keysByRevision = new TreeMap<>();
    for (FlowRecord input : inputs) {
      long streamKey = input.id().ingestorKey();
      for (Segment segment : input.segments()) {
        if (getNode(segment).holdsRows()) {
          streamBarrierRevisions(input, segment)
              .forEach(revision ->
                  keysByRevision.computeIfAbsent(revision, _ -> new TreeSet<>()).add(streamKey));
        }
      }
    }
    return keysByRevision;
  }

  /** A junction's stream has the barriers of the ingestors whose flows it mirrors. */
  private Stream<Long> streamBarrierRevisions(FlowRecord input, Segment segment) {
    Stream<Long> ingestorKeys =
        input.readsJunctionStream()
            ? segment.predecessors().stream().map(id -> id.flowId().ingestorKey())
            : Stream.of(input.id().ingestorKey());
    long closeRevision = segment.isClosed() ? segment.closeRevision() : Long.MAX_VALUE;
    return ingestorKeys.flatMap(key ->
        mirrors
            .getBarrierRevisions(key)
            .subSet(segment.openRevision(), true, closeRevision, true)
            .stream());
  }

  private Map<Long, Long> collectFormerInputEnds() {
    Map<Long, Long> ends = new TreeMap<>();
    long upgradeRevision = state.getHistory().getRevision() + 1;
    for (FlowRecord input : inputs) {
      for (Segment segment : input.readsJunctionStream() ? input.segments() : List.<Segment>of()) {
        segment
            .predecessors()
            .forEach(id -> {
              Segment mirrored = findSegment(flows.get(id.flowId()), id.openRevision());
              ends.merge(
                  id.flowId().ingestorKey(),
                  mirrored != null && mirrored.isClosed()
                      ? mirrored.closeRevision()
                      : upgradeRevision,
                  Math::max);
            });
      }
    }
    return ends;
  }

  private List<Barrier.FlowChange> listFlowChanges(long revision) {
    List<Barrier.FlowChange> changes = new ArrayList<>();
    for (FlowRecord flow : consumers) {
      Segment next = flow.findSegment(revision);
      if (next != null || closesSegment(flow, revision)) {
        changes.add(
            new Barrier.FlowChange(
                flow.id().nodeKey(),
                next == null ? null : next.version().signature(),
                next == null ? List.of() : next.version().inputLogKeys(),
                isStateful(flow) ? List.of(junctionKey) : List.of(),
                next != null && flows.findGroup(flow, next) != null));
      }
    }
    return changes;
  }

  private boolean needsDrain(long revision) {
    FlowNode before = findHoldingVersion(revision - 1);
    if (before == null) {
      return false;
    }
    PlanSummary plan =
        state
            .getHistory()
            .streamCommittedBefore(revision + 1)
            .findFirst()
            .map(change -> change.view().plan())
            .orElse(null);
    boolean isSplit =
        plan == null
            ? inputs.stream().anyMatch(flow -> closesSegment(flow, revision))
            : plan.windows().stream()
                .anyMatch(windows ->
                    windows.nodeKey() == junctionKey
                        && windows.effect() == PlanSummary.WindowEffect.SPLIT);
    return isSplit
        || findHoldingVersion(revision) == null
        || (before.getLogic().hasSort()
            && consumers.stream().anyMatch(flow -> refusesOlderRows(flow, revision)));
  }

  /** A stateful consumer's segment ends at its barrier, and a sort tags what follows as newer. */
  private boolean refusesOlderRows(FlowRecord consumer, long revision) {
    Segment segment = findSegment(consumer, revision - 1);
    return segment != null
        && isStateful(consumer)
        && (segment.closeRevision() == revision || getNode(segment).holdsRows());
  }

  private @Nullable FlowNode findHoldingVersion(long revision) {
    return inputs.stream()
        .flatMap(flow -> Stream.ofNullable(findSegment(flow, revision)))
        .map(this::getNode)
        .filter(FlowNode::holdsRows)
        .findFirst()
        .orElse(null);
  }

  private boolean isStateful(FlowRecord flow) {
    return state.getNode(flow.id().nodeKey()).definition().state() != null;
  }

  private FlowNode getNode(Segment segment) {
    return flows.getProgram(segment.version().signature());
  }

  private static boolean closesSegment(FlowRecord flow, long revision) {
    Segment previous = findSegment(flow, revision - 1);
    return previous != null && previous.closeRevision() == revision;
  }

  /** Returns the segment that includes {@code revision}, or null. */
  private static @Nullable Segment findSegment(FlowRecord flow, long revision) {
    int count = flow.countSegmentsBefore(revision + 1);
    Segment segment = count == 0 ? null : flow.segments().get(count - 1);
    return segment == null || (segment.isClosed() && segment.closeRevision() <= revision)
        ? null
        : segment;
  }
}
