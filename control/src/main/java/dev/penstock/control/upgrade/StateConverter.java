package dev.penstock.control.upgrade;

import com.google.common.base.Strings;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.DecisionApplier;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.StoredSnapshot;
import dev.penstock.control.state.TableUpdate;
import dev.penstock.graph.NodeKind;
import java.util.List;

/**
 * Converts the control state of an earlier release. The leader commits the result as one consensus
 * entry, so an interrupted conversion has no effect and runs again.
 */
public final class StateConverter {
  private static final int TARGET_FEATURE_LEVEL = 4;

  /** The level of release 0.4.0, from which a window or a sort has its own stream. */
  private static final int STREAM_FEATURE_LEVEL = 3;

  /**
   * Exceeds the restarts that one task can have had since a snapshot. The former releases differ in
   * which repairs restarted a task, and a generation below the real one would stay fenced.
   */
  private static final long GENERATION_MARGIN = 100_000;

  /** The start of the error with which release 0.4.0 failed a replay whose reset was refused. */
  private static final String REFUSED_RESET_ERROR = "The state was not installed";

  private StateConverter() {}

  public static boolean needsConversion(ControlState state) {
    return state.getFeatureLevel() < TARGET_FEATURE_LEVEL && !state.getServers().isEmpty();
  }

  /** Returns a converted copy of {@code stored}. */
  public static ControlState convertState(ControlState stored, long epochNanos) {
    ControlState state = StoredSnapshot.copyState(stored);
    if (state.getFeatureLevel() == 1) {
      markSegmentsConsumed(state);
    }
    if (state.getFeatureLevel() < STREAM_FEATURE_LEVEL) {
      raiseTaskGenerations(state);
      new StreamConverter(state).convertStreams(epochNanos);
      state.getPlainIdClaims().clear();
    }
    endRefusedInstallations(state);
    DecisionApplier.applyUpdate(
        state, new TableUpdate.SetIdentity(TARGET_FEATURE_LEVEL, state.getHistoryId()));
    return state;
  }

  /**
   * Release 0.4.0 left such a replay in the phase {@code INSTALLING}, although it has changed
   * nothing. That phase now means that the junctions' state is incomplete.
   */
  private static void endRefusedInstallations(ControlState state) {
    for (ReplayJob replay : state.getReplays().listInstalling()) {
      List<ReplayPart> parts =
          replay.parts().stream()
              .map(part ->
                  Strings.nullToEmpty(part.error()).startsWith(REFUSED_RESET_ERROR)
                      ? part.withPhase(ReplayPart.Phase.WARMING_UP)
                      : part)
              .toList();
      DecisionApplier.applyUpdate(
          state,
          new TableUpdate.SetReplay(
              replay.id(), replay.withParts(replay.request().revision(), parts)));
    }
  }

  /** Feature level 1 marks no segment, so a consumer may have finished any of them. */
  static void markSegmentsConsumed(ControlState state) {
    for (FlowRecord flow : List.copyOf(state.getFlows().getAll())) {
      if (state.getNode(flow.id().nodeKey()).definition().kind() == NodeKind.JUNCTION) {
        putFlow(
            state,
            flow.withSegments(
                flow.segments().stream().map(FlowRecord.Segment::withConsumed).toList()));
      }
    }
  }

  static void putFlow(ControlState state, FlowRecord flow) {
    FlowRecord stored = state.getFlows().find(flow.id());
    DecisionApplier.applyUpdate(
        state, new TableUpdate.SpliceFlow(0, stored == null ? 0 : stored.segments().size(), flow));
  }

  private static void raiseTaskGenerations(ControlState state) {
    for (Assignment task : List.copyOf(state.getAssignments().getAll())) {
      if (!task.isLog()) {
        Assignment raised =
            new Assignment(
                task.id(),
                task.version(),
                task.generation() + GENERATION_MARGIN,
                task.primary(),
                task.members(),
                task.preferred(),
                task.anchorId());
        DecisionApplier.applyUpdate(state, new TableUpdate.SetAssignment(task.id(), raised));
      }
    }
  }
}
