package dev.penstock.control.state;

import java.util.List;

/**
 * The leader's private copy of the state, which includes the decisions that are not committed yet.
 * It shares the immutable records with the committed state, and has its own indexes.
 */
public final class SpeculativeState {
  /** A decision, and the keys that it changes. */
  public record Outcome(Decision decision, StateDelta delta) {}

  private final ControlState state;

  public SpeculativeState(ControlState committed) {
    state = StoredSnapshot.copyState(committed);
  }

  /** Runs {@code command} on the copy, and returns what it has written. */
  public Outcome decideCommand(
      long term, long sequence, Command command, List<PlannedEdit> plannedEdits) {
    StateDelta delta = new StateDelta();
    List<TableUpdate> updates =
        state.recorder.collectUpdates(
            () -> CommandApplier.applyCommand(state, delta, command, plannedEdits));
    Decision decision = new Decision(term, sequence, state.decisionSequence, updates);
    state.decisionSequence = sequence;
    return new Outcome(decision, delta);
  }
}
