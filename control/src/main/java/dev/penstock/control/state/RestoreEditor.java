package dev.penstock.control.state;

import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.graph.SourceLogic;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records that the cluster continues from a backup. */
final class RestoreEditor {
  private RestoreEditor() {}

  /** {@code gap} is null in a consensus entry from before release 0.5.0. */
  static void addRestore(ControlState state, @Nullable RestoreGap gap) {
    state.setRestores(
        Stream.concat(state.getRestoreGaps().stream(), Stream.ofNullable(gap)).toList(),
        state.getNodes().stream()
            .filter(
                node -> node.isIngestor() && SourceLogic.describeSource(node.definition()) != null)
            .map(NodeRecord::getKey)
            .toList());
  }

  /** Starts a new restore epoch in copied data directories, once for each backup. */
  static void recordColdRestore(
      ControlState state, AssignmentEditor assignments, Command.RecordColdRestore command) {
    if (state.hasRestoreOf(command.gap().cutNanos())) {
      return;
    }
    addRestore(state, command.gap());
    RestoreEpoch epoch = state.assignments.getRestoreEpoch().createSuccessor(command.randomBits());
    for (Assignment assignment : List.copyOf(state.assignments.getAll())) {
      assignments.updateAssignment(assignment.withGeneration(epoch.getFirstGeneration()));
    }
  }
}
