package dev.penstock.control;

import static dev.penstock.control.ControlCluster.PLANNER;
import static dev.penstock.control.ControlCluster.createEmitter;
import static dev.penstock.control.ControlCluster.createFilter;
import static dev.penstock.control.ControlCluster.createIngestor;
import static dev.penstock.control.ControlCluster.createPipeline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.BacklogLimit;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.CommandApplier;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.Decision;
import dev.penstock.control.state.DecisionApplier;
import dev.penstock.control.state.EndedIdPeriods;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.GraphEdit;
import dev.penstock.control.state.SegmentId;
import dev.penstock.control.state.SpeculativeState;
import dev.penstock.control.state.StoredSnapshot;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The control state after many edits of a filter with ten ingestors, above a stalled emitter. */
final class StalledBacklogTest {
  private static final int INGESTOR_COUNT = 10;
  private static final int CHANGE_COUNT = 100;
  private static final int SEGMENT_COUNT = INGESTOR_COUNT * (CHANGE_COUNT + 1);
  private static final String INPUTS =
      String.join(
          "','", IntStream.range(0, INGESTOR_COUNT).mapToObj(index -> "in" + index).toList());

  private final ControlState state = new ControlState();

  StalledBacklogTest() {
    ServerInfo server = new ServerInfo("d0", false, true, "z0", Map.of());
    CommandApplier.applyCommand(state, new Command.RegisterServer(server, 1, 1, true));
    List<Operation> operations = new ArrayList<>(createPipeline("q"));
    IntStream.range(0, INGESTOR_COUNT)
        .forEach(index -> operations.add(createIngestor("p.in" + index, "")));
    operations.add(createFilter("p.hub", INPUTS, 0));
    operations.add(createEmitter("p.out", "hub", "http://stalled", ""));
    commitChange(operations);
    for (int index = 1; index <= CHANGE_COUNT; index++) {
      commitChange(List.of(createFilter("p.hub", INPUTS, index)));
      retireSegments("p.hub");
    }
  }

  @Test
  void redirectsALongBacklogWithAFewUpdatesForEachFlow() {
    Decision decision = decideRedirect("http://other", "").decision();

    assertThat(decision.updates()).hasSizeLessThan(10 * INGESTOR_COUNT);
    assertThat(decision.encode().length).isLessThan(2000 * INGESTOR_COUNT);
  }

  @Test
  void derivesTheLeadersStateOnAFollowerInRepeatedRedirects() {
    ControlState follower = StoredSnapshot.restoreState(StoredSnapshot.captureState(state).get());
    for (String url : List.of("http://other", "http://third", "http://stalled")) {
      SpeculativeState.Outcome outcome = decideRedirect(url, url.endsWith("third") ? "/a" : "");
      DecisionApplier.applyDecision(state, outcome.expanded(), List.of());
      DecisionApplier.applyDecision(
          follower, Decision.decode(outcome.decision().encode()), List.of());

      assertThat(listFlows("p.out"))
          .flatMap(flow -> flow.segments().subList(0, CHANGE_COUNT))
          .extracting(segment -> segment.version().destination())
          .containsOnly(url);
      assertThat(follower.getFlows().getAll())
          .containsExactlyInAnyOrderElementsOf(state.getFlows().getAll());
      assertThat(follower.getFlows().copyPrograms())
          .containsExactlyInAnyOrderElementsOf(state.getFlows().copyPrograms());
    }
  }

  @Test
  void refusesAChangeAboveTheStalledEmitterAtTheLimit() {
    GraphEdit edit = deriveEdit(planChange(List.of(createFilter("p.hub", INPUTS, -1))));
    assertThat(new BacklogLimit(SEGMENT_COUNT + INGESTOR_COUNT).findConflict(state, edit, false))
        .isNull();

    BacklogLimit limit = new BacklogLimit(SEGMENT_COUNT);
    assertThat(limit.findConflict(state, edit, false))
        .contains("limit=" + SEGMENT_COUNT, "p.out, which spans 100 changes");
    assertThat(limit.findConflict(state, edit, true)).isNull();

    retireSegments("p.out");
    assertThat(limit.findConflict(state, edit, false)).isNull();
  }

  @Test
  void acceptsEditsOfTheStalledEmitterAndOfOtherFlowsAtTheLimit() {
    commitChange(List.of(createFilter("q.filter", "in", 1)));
    for (Operation operation :
        List.of(
            createEmitter("p.out", "hub", "http://other", ""),
            Operation.delete("p.out"),
            createFilter("q.filter", "in", 2))) {
      GraphEdit edit = deriveEdit(planChange(List.of(operation)));

      assertThat(new BacklogLimit(SEGMENT_COUNT).findConflict(state, edit, false)).isNull();
    }
  }

  private SpeculativeState.Outcome decideRedirect(String url, String idSuffix) {
    long id = url.hashCode();
    AdminCommand redirect =
        new AdminCommand.RedirectBacklog(
            "p.out",
            state.getHistory().getRevision(),
            url,
            "{\"type\":\"http\",\"url\":\"%s\"}".formatted(url),
            null,
            idSuffix);
    return new SpeculativeState(state)
        .decideCommand(1, id, new Command.Administer(id, "tester", 1, redirect, true), List.of());
  }

  private PlanResult.Plan planChange(List<Operation> operations) {
    return (PlanResult.Plan)
        PLANNER.plan(state.getGraph(), operations, state.getHistory().getRevision());
  }

  private GraphEdit deriveEdit(PlanResult.Plan plan) {
    return GraphEdit.derive(state.getGraph(), plan.delta(), plan.transition());
  }

  private void commitChange(List<Operation> operations) {
    long revision = state.getHistory().getRevision() + 1;
    PlanResult.Plan plan = planChange(operations);
    ChangeView view =
        new ChangeView(
            "change-" + revision,
            ChangeView.State.COMMITTED,
            revision,
            "tester",
            "",
            plan.summary(),
            null,
            1,
            1,
            0,
            List.of(),
            0,
            false,
            null);
    List<Assignment> assignments =
        plan.delta().upserts().stream()
            .map(node ->
                Assignment.create(
                    node.nodeKey(), "d0", node.ownsLog() ? List.of("d0") : List.of(), null, 0))
            .toList();
    ChangeRecord change =
        new ChangeRecord(
            "", view, EndedIdPeriods.compareFlows(state.getGraph(), plan.transition(), revision));
    CommandApplier.applyCommand(
        state,
        new Command.CommitChange(
            Map.of(), change, plan.delta(), assignments, false, true, true, Map.of()));
    CommandApplier.applyCommand(
        state, new Command.RecordProgress(Map.of(revision, 1L), List.of(), List.of(), List.of()));
  }

  private void retireSegments(String nodeId) {
    List<SegmentId> ids =
        listFlows(nodeId).stream()
            .flatMap(flow ->
                flow.segments().stream()
                    .filter(FlowRecord.Segment::isClosed)
                    .map(segment -> new SegmentId(flow.id(), segment.openRevision())))
            .toList();
    CommandApplier.applyCommand(
        state, new Command.RecordProgress(Map.of(), ids, List.of(), List.of()));
  }

  private List<FlowRecord> listFlows(String nodeId) {
    return state.getFlows().getIdsByNode(state.findNode(nodeId).getKey()).stream()
        .map(state.getFlows()::get)
        .toList();
  }
}
