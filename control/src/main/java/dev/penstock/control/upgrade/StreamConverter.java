package dev.penstock.control.upgrade;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.state.BarrierFactory;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.DecisionApplier;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.GraphEdit;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.PendingRecord;
import dev.penstock.control.state.PredecessorFinder;
import dev.penstock.control.state.TableUpdate;
import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.slice.StreamConversion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Moves the outputs of each junction with a window or a sort from its ingestors' streams to its
 * own.
 */
final class StreamConverter {
  private static final String CHANGE_ID = "upgrade-0.4.0";

  private final ControlState state;

  StreamConverter(ControlState state) {
    this.state = state;
  }

  void convertStreams(long epochNanos) {
    MirroredFlows mirrors = new MirroredFlows(state);
    mirrors
        .getPrograms()
        .forEach(node -> applyUpdate(new TableUpdate.SetProgram(node.signature(), node)));
    mirrors.getFlows().forEach(flow -> StateConverter.putFlow(state, flow));
    for (NodeRecord node : List.copyOf(state.getNodes())) {
      if (node.definition().state() != null) {
        startStream(node, mirrors);
      }
    }
    mirrors.getFlows().forEach(this::removeGatesOfHoldingJunction);
    GraphEdit edit = deriveEdit();
    long revision = state.getHistory().getRevision() + 1;
    state.cutFlows(edit, revision);
    if (!mirrors.getFlows().isEmpty()) {
      addPredecessors();
    }
    if (!edit.flows().isEmpty()) {
      commitChange(edit, revision, epochNanos);
    }
  }

  private void startStream(NodeRecord junction, MirroredFlows mirrors) {
    StreamConversion conversion =
        new JunctionBarriers(state, mirrors, junction.getKey()).createConversion();
    if (conversion != null) {
      state.getStreamConversions().put(junction.getKey(), conversion);
      applyUpdate(
          new TableUpdate.SetNode(
              junction.getKey(),
              junction.withActiveBarrier(conversion.barriers().getLast().barrier(), false)));
    }
  }

  /**
   * Such a junction aligns a mirror and the mirrored segment on its barriers, so neither may wait
   * for the end of the other. {@link StreamConversion#formerInputEnds} orders their rows instead.
   */
  private void removeGatesOfHoldingJunction(FlowRecord mirror) {
    StateConverter.putFlow(
        state,
        mirror.withSegments(
            mirror.segments().stream()
                .map(segment ->
                    state.getFlows().getProgram(segment.version().signature()).holdsRows()
                        ? segment.withPredecessors(List.of())
                        : segment)
                .toList()));
  }

  /**
   * Returns the edit that leaves each ingestor's stream only the paths through no such junction.
   */
  private GraphEdit deriveEdit() {
    Graph graph = state.getGraph();
    List<GraphEdit.FlowEdit> edits = new ArrayList<>();
    Map<String, FlowNode> programs = new LinkedHashMap<>();
    Set<Long> ingestorKeys = new TreeSet<>();
    Set<String> lockedNodeIds = new TreeSet<>();
    for (GraphNode node : graph.getNodes()) {
      for (Flow stored : graph.getFlows(node.nodeId()).values()) {
        Flow direct = graph.getStreamFlows(node.nodeId()).get(stored.getIngestorKey());
        if (direct == null || !direct.getNode().signature().equals(stored.getNode().signature())) {
          edits.add(
              new GraphEdit.FlowEdit(
                  new FlowId(node.nodeKey(), stored.getIngestorKey()),
                  direct == null ? null : GraphEdit.createVersion(direct, List.of(), programs)));
          ingestorKeys.add(stored.getIngestorKey());
          lockedNodeIds.addAll(List.of(node.nodeId(), stored.getIngestorId()));
        }
      }
    }
    return new GraphEdit(
        List.of(),
        List.of(),
        List.of(),
        List.copyOf(ingestorKeys),
        edits,
        programs,
        List.copyOf(lockedNodeIds));
  }

  /** A segment that followed a stored segment behind a junction must follow its mirror too. */
  private void addPredecessors() {
    PredecessorFinder finder = new PredecessorFinder(state);
    for (FlowRecord flow : List.copyOf(state.getFlows().getAll())) {
      FlowRecord ordered = finder.addPredecessors(flow, 0);
      if (ordered != null) {
        StateConverter.putFlow(state, ordered);
      }
    }
  }

  private void commitChange(GraphEdit edit, long revision, long epochNanos) {
    ChangeView view =
        new ChangeView(
            CHANGE_ID,
            ChangeView.State.COMMITTED,
            revision,
            "penstock",
            "Give each window and sort its own stream",
            new PlanSummary("", List.of(), List.of(), List.of()),
            null,
            epochNanos,
            epochNanos,
            0,
            List.of(),
            0,
            false,
            null);
    applyUpdate(new TableUpdate.AddChange(new ChangeRecord("", view)));
    BarrierFactory barriers = new BarrierFactory(state, revision, edit, List.of());
    applyUpdate(
        new TableUpdate.SetPendingChange(
            revision,
            new PendingRecord(
                revision,
                edit.ingestorKeys().stream().map(barriers::createIngestorBarrier).toList(),
                edit.ingestorKeys(),
                edit.lockedNodeIds())));
  }

  private void applyUpdate(TableUpdate update) {
    DecisionApplier.applyUpdate(state, update);
  }
}
