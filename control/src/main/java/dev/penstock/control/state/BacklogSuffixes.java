package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.IdHistory;
import dev.penstock.control.api.SharedIdCheck;
import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.SuffixRestorer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the emitter suffixes of the segments that one command or change moves or reprocesses. */
public final class BacklogSuffixes {
  private static final int STORED_SUFFIX_LEVEL = 3;

  private final ControlState state;
  private final IdHistory history;
  private final Map<SegmentId, String> suffixesBySegment = new HashMap<>();
  private final Map<String, Map<Long, List<SinkUse>>> usesByDestination = new HashMap<>();
  private final Map<String, List<FlowRecord>> movedFlowsByDestination = new TreeMap<>();
  private @Nullable String conflict;

  private BacklogSuffixes(ControlState state, List<NodeRecord> emitters, boolean isReprocess) {
    this.state = state;
    long fromRevision =
        emitters.stream()
            .flatMap(node -> BacklogEditor.getFlows(state, node).stream())
            .mapToLong(flow -> flow.segments().getFirst().openRevision())
            .min()
            .orElse(Long.MAX_VALUE);
    history =
        new IdHistory(
            IdPeriodReader.readPeriods(
                state,
                emitters.stream().map(NodeRecord::getKey).toList(),
                fromRevision,
                isReprocess));
  }

  static BacklogSuffixes selectForCommand(ControlState state, AdminCommand.EmitterCommand command) {
    List<BacklogRange> ranges =
        switch (command) {
          case AdminCommand.ReprocessBacklog reprocess ->
              BacklogRange.listReprocessed(state, reprocess);
          case AdminCommand.RedirectBacklog redirect ->
              BacklogEditor.findEmitters(state, command.nodeId()).stream()
                  .flatMap(node -> BacklogEditor.getFlows(state, node).stream())
                  .map(flow ->
                      new BacklogRange(
                          flow,
                          BacklogEditor.selectSegments(flow, redirect.beforeRevision()),
                          flow.segments().getLast()))
                  .toList();
          default -> List.of();
        };
    BacklogSuffixes suffixes =
        new BacklogSuffixes(
            state,
            ranges.stream()
                .map(range -> state.getNode(range.flow().id().nodeKey()))
                .distinct()
                .toList(),
            command instanceof AdminCommand.ReprocessBacklog);
    ranges.stream()
        .filter(range -> range.current().version().destination() != null)
        .forEach(range -> suffixes.selectForRange(range, command));
    // The commands of an unconverted state were accepted by an earlier release.
    if (command instanceof AdminCommand.ReprocessBacklog reprocess
        && state.getFeatureLevel() >= STORED_SUFFIX_LEVEL) {
      SharedIdCheck sharedIds = new SharedIdCheck();
      ranges.forEach(range -> suffixes.checkInputs(range, reprocess, sharedIds));
    }
    if (suffixes.conflict == null) {
      suffixes.conflict = suffixes.findUnusedSuffix(ranges, command);
    }
    return suffixes;
  }

  /**
   * {@code state} is that before the change with {@code redirectBacklog} whose graph is {@code
   * after}.
   */
  public static BacklogSuffixes selectForChange(
      ControlState state, List<GraphNode> movedEmitters, Graph after) {
    Function<GraphNode, Stream<NodeRecord>> streamRecords =
        moved ->
            Stream.concat(
                    Stream.ofNullable(state.findNode(moved.nodeKey())),
                    BacklogEditor.findEmitters(state, moved.nodeId()).stream()
                        .filter(node -> !node.removed()))
                .limit(1);
    BacklogSuffixes suffixes =
        new BacklogSuffixes(state, movedEmitters.stream().flatMap(streamRecords).toList(), false);
    record Move(FlowRecord flow, GraphNode emitter, String assignedSuffix) {}
    List<Move> moves = new ArrayList<>();
    for (GraphNode moved : movedEmitters) {
      streamRecords
          .apply(moved)
          .flatMap(node -> BacklogEditor.getFlows(state, node).stream())
          .forEach(flow -> {
            Flow next = after.getStreamFlows(moved.nodeId()).get(flow.id().ingestorKey());
            moves.add(new Move(flow, moved, next == null ? "" : next.getNode().getEmitterSuffix()));
          });
    }
    // Of several backlogs for one sink, that of the emitter with plain ids keeps its own.
    moves.sort(Comparator.comparing(Move::assignedSuffix));
    moves.forEach(move -> suffixes.selectForMove(move.flow, move.emitter, move.assignedSuffix));
    return suffixes;
  }

  /** Returns why the request must state or omit {@code idSuffix}, or null. */
  public @Nullable String findConflict() {
    return conflict;
  }

  String getSuffix(FlowRecord flow, FlowRecord.Segment segment) {
    return suffixesBySegment.getOrDefault(
        new SegmentId(flow.id(), segment.openRevision()), getProgram(segment).getEmitterSuffix());
  }

  private void selectForRange(BacklogRange range, AdminCommand.EmitterCommand command) {
    FlowRecord flow = range.flow();
    NodeRecord emitter = state.getNode(flow.id().nodeKey());
    if (!emitter.definition().nodeId().equals(command.nodeId())) {
      return; // The reprocess of a junction moves no segment of a consumer.
    }
    FlowNode current = getProgram(range.current());
    String destination =
        command instanceof AdminCommand.RedirectBacklog redirect
            ? redirect.destination()
            : Objects.requireNonNull(current.destination());
    String stated =
        command.idSuffix() != null ? command.idSuffix() : emitter.definition().findDeclaredSuffix();
    for (FlowRecord.Segment segment : range.segments()) {
      boolean isSelected =
          history.sharesIds(segment.version().destination(), destination)
              ? selectForMirror(range, segment, destination, command.idSuffix())
              : selectSuffix(flow, segment, destination, stated);
      if (!isSelected) {
        conflict = IdHistory.describeMissingSuffix(current, destination, segment.openRevision());
        return;
      }
    }
  }

  /**
   * Returns false if a segment that stays in its scope of ids needs a stated suffix and has none.
   * The empty one removes no suffix.
   */
  private boolean selectForMirror(
      BacklogRange range, FlowRecord.Segment segment, String destination, @Nullable String stated) {
    FlowNode current = getProgram(range.current());
    // The planner has checked the ids of an emitter that is at the destination.
    boolean isChecked =
        destination.equals(current.destination())
            && current.getEmitterSuffix().equals(getProgram(segment).getEmitterSuffix());
    if (isChecked || !mayRepeatMirroredIds(range.flow(), segment, destination)) {
      return true;
    }
    if (stated != null && !stated.isEmpty()) {
      putSuffix(range.flow(), segment, stated);
    }
    return stated != null;
  }

  /**
   * Returns whether {@code segment} moves to the address of another emitter that may have its
   * suffix, as the mirror of a topic at other brokers can.
   */
  private boolean mayRepeatMirroredIds(
      FlowRecord flow, FlowRecord.Segment segment, String destination) {
    String suffix = getProgram(segment).getEmitterSuffix();
    return !destination.equals(segment.version().destination())
        && listOtherUses(flow, destination).stream()
            .filter(use -> use.destination().equals(destination) && mayShareRecords(use, segment))
            .map(use -> Optional.ofNullable(use.findLastSegment(state.flows)))
            .anyMatch(
                last -> last.isEmpty() || getProgram(last.get()).getEmitterSuffix().equals(suffix));
  }

  private boolean mayShareRecords(SinkUse use, FlowRecord.Segment segment) {
    return (use.closeRevision() == 0 || use.closeRevision() > segment.openRevision())
        && !use.readsOtherRoutes(state.flows, state.flows.getSelection(segment));
  }

  /**
   * Returns why no segment gets the stated suffix, or null. A segment keeps a suffix that it has at
   * the sink, because the sink may have stored some of its outputs without acknowledging them.
   */
  private @Nullable String findUnusedSuffix(
      List<BacklogRange> ranges, AdminCommand.EmitterCommand command) {
    String stated = command.idSuffix();
    List<String> selected =
        ranges.stream()
            .flatMap(
                range -> range.segments().stream().map(segment -> getSuffix(range.flow(), segment)))
            .toList();
    return stated == null || stated.isEmpty() || selected.isEmpty() || selected.contains(stated)
        ? null
        : "The backlog of %s has the id suffix '%s' at this sink, so '%s' could give its outputs a second id. Omit idSuffix (--id-suffix). A replay can deliver the records again with another suffix"
            .formatted(command.nodeId(), selected.getFirst(), stated);
  }

  /** Checks the ids on the inputs that the segments of {@code range} did not have. */
  private void checkInputs(
      BacklogRange range, AdminCommand.ReprocessBacklog command, SharedIdCheck sharedIds) {
    FlowRecord flow = range.flow();
    NodeRecord node = state.getNode(flow.id().nodeKey());
    FlowRecord.Version current = range.current().version();
    for (FlowRecord.Segment segment : range.segments()) {
      boolean isReplaced =
          (node.definition().nodeId().equals(command.nodeId())
                  || Objects.equals(segment.version().destination(), current.destination()))
              && !node.repair().isSegmentDiscarded(flow.id().ingestorKey(), segment.openRevision())
              && RepairValidator.findObstacle(state, segment.version(), current) == null;
      if (!isReplaced || conflict != null) {
        continue;
      }
      Set<String> newInputs = new TreeSet<>();
      for (SuffixRestorer.Restored restored :
          BacklogReprocessor.restoreNodes(
              state, flow, segment, current, command.inputSuffixes(), "")) {
        conflict = conflict != null ? conflict : restored.conflict();
        newInputs.addAll(restored.newInputs());
      }
      if (conflict == null && current.destination() != null) {
        conflict = selectForNewInputs(range, segment, newInputs, command.idSuffix(), sharedIds);
      }
    }
  }

  /** Returns why the segment could repeat another emitter's ids, or null. */
  private @Nullable String selectForNewInputs(
      BacklogRange range,
      FlowRecord.Segment segment,
      Set<String> newInputs,
      @Nullable String stated,
      SharedIdCheck sharedIds) {
    FlowRecord flow = range.flow();
    FlowNode emitter = getProgram(range.current());
    long ingestorKey = flow.id().ingestorKey();
    String stored = getProgram(segment).getEmitterSuffix();
    if (getSuffix(flow, segment).equals(stored)
        && history.mayRepeatOtherIds(emitter, ingestorKey, stored, newInputs)) {
      String suffix =
          stated != null
              ? stated
              : state.getNode(emitter.nodeKey()).definition().findDeclaredSuffix();
      if (suffix == null || (stated == null && suffix.equals(stored))) {
        return IdHistory.describeSharedIds(emitter, stored, newInputs);
      }
      putSuffix(flow, segment, suffix);
    }
    String selected = getSuffix(flow, segment);
    return sharedIds.addEmitter(
        emitter, ingestorKey, selected, selected.equals(stored) && newInputs.isEmpty());
  }

  /**
   * A backlog that follows its emitter keeps its ids, unless another emitter may have used them.
   */
  private void selectForMove(FlowRecord flow, GraphNode moved, String assigned) {
    String destination = Objects.requireNonNull(moved.sink()).destination();
    String stated = assigned.isEmpty() ? moved.findDeclaredSuffix() : assigned;
    List<SinkUse> others = listOtherUses(flow, destination);
    List<SinkUse> arrivals = addArrival(flow, destination);
    for (FlowRecord.Segment segment : flow.segments()) {
      if (segment.overtakenAt().contains(destination)) {
        continue;
      }
      if (history.sharesIds(segment.version().destination(), destination)) {
        if (!assigned.isEmpty() && mayRepeatMirroredIds(flow, segment, destination)) {
          putSuffix(flow, segment, assigned);
        }
        continue;
      }
      SinkUse other =
          Stream.concat(
                  others.stream(),
                  arrivals.stream()
                      .filter(use ->
                          !history.sharesIds(segment.version().destination(), use.destination())))
              .filter(use -> mayShareRecords(use, segment))
              .findFirst()
              .orElse(null);
      if (!selectSuffix(
              flow,
              segment,
              destination,
              other == null ? getProgram(segment).getEmitterSuffix() : stated)
          && other != null) {
        conflict =
            "The backlog of %s could repeat ids that %s has delivered or will deliver to %s. Give the emitter an idSuffix: an empty one if they deliver no record in common, otherwise one that the sink has not seen"
                .formatted(moved.nodeId(), other.nodeId(), destination);
        return;
      }
    }
  }

  /**
   * Selects the stored suffix, or else {@code stated}. Returns false if one is needed and missing.
   */
  private boolean selectSuffix(
      FlowRecord flow, FlowRecord.Segment segment, String destination, @Nullable String stated) {
    FlowId id = flow.id();
    String stored =
        history.findEmitterSuffix(
            id.nodeKey(), id.ingestorKey(), segment.openRevision(), destination);
    String suffix = stored != null ? stored : stated;
    if (suffix == null) {
      return state
          .getNode(id.nodeKey())
          .repair()
          .isSegmentDiscarded(id.ingestorKey(), segment.openRevision());
    }
    putSuffix(flow, segment, suffix);
    return true;
  }

  private void putSuffix(FlowRecord flow, FlowRecord.Segment segment, String suffix) {
    suffixesBySegment.put(new SegmentId(flow.id(), segment.openRevision()), suffix);
  }

  private List<SinkUse> listOtherUses(FlowRecord flow, String destination) {
    return usesByDestination
        .computeIfAbsent(
            destination,
            _ -> SinkUse.collectUses(state, other -> history.sharesIds(other, destination)))
        .entrySet()
        .stream()
        .filter(uses -> canShareRecords(uses.getKey(), flow.id().ingestorKey()))
        .flatMap(uses -> uses.getValue().stream())
        .filter(use -> use.flowId().nodeKey() != flow.id().nodeKey())
        .toList();
  }

  /**
   * Records the move of {@code flow}, and returns the backlogs of its ingestors that move there
   * too.
   */
  private List<SinkUse> addArrival(FlowRecord flow, String destination) {
    List<SinkUse> uses =
        movedFlowsByDestination.entrySet().stream()
            .filter(entry -> history.sharesIds(entry.getKey(), destination))
            .flatMap(entry -> entry.getValue().stream())
            .filter(other ->
                other.id().nodeKey() != flow.id().nodeKey()
                    && canShareRecords(other.id().ingestorKey(), flow.id().ingestorKey()))
            .flatMap(other ->
                other.segments().stream()
                    .map(segment -> SinkUse.addSegment(null, state.flows, other, segment)))
            .toList();
    movedFlowsByDestination.computeIfAbsent(destination, _ -> new ArrayList<>()).add(flow);
    return uses;
  }

  private boolean canShareRecords(long firstStreamKey, long secondStreamKey) {
    Set<Long> first = findIngestorKeys(firstStreamKey);
    Set<Long> second = findIngestorKeys(secondStreamKey);
    return first == null || second == null || !Collections.disjoint(first, second);
  }

  /**
   * Returns null for a sort or an ended stream, whose earlier ingestors the graph does not show.
   */
  private @Nullable Set<Long> findIngestorKeys(long streamKey) {
    NodeRecord known = state.findNode(streamKey);
    if (known != null && known.definition().kind() == NodeKind.INGESTOR) {
      return Set.of(streamKey);
    }
    GraphNode node = state.graph.findNodeByKey(streamKey);
    return node != null && node.getLogic().hasWindow()
        ? state.graph.getFlows(node.nodeId()).keySet()
        : null;
  }

  private FlowNode getProgram(FlowRecord.Segment segment) {
    return state.flows.getProgram(segment.version().signature());
  }
}
