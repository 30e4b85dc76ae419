package dev.penstock.control.state;

import java.util.List;

/**
 * The leader's private copy of the state, which includes the decisions that are not committed yet.
 * It shares the immutable records with the committed state, and has its own indexes.
 */
public final class SpeculativeState {
  /**
   * A decision, and the keys that it changes.
   *
   * @param expanded has the same effect, and lists the records that {@code decision} only derives.
   *     The leader applies it, so that its two states share them
   */
  public record Outcome(Decision decision, Decision expanded, StateDelta delta) {}

  private final ControlState state;

  public SpeculativeState(ControlState committed) {
    state = StoredSnapshot.copyState(committed);
  }

  /** Adds a decision that was made on another copy. */
  public void applyDecision(Decision decision, List<PlannedEdit> plannedEdits) {
    DecisionApplier.applyDecision(state, decision, plannedEdits);
  }

  /**
   * Runs {@code command} on the copy, and returns what it has written. If it throws, the copy is
   * unusable.
   */
  public Outcome decideCommand(
      long term, long sequence, Command command, List<PlannedEdit> plannedEdits) {
    StateDelta delta = new StateDelta();
    List<TableUpdate> updates =
        state.recorder.collectUpdates(
            () -> CommandApplier.applyCommand(state, delta, command, plannedEdits));
    Decision decision = new Decision(term, sequence, state.decisionSequence, updates);
    Decision expanded =
        new Decision(
            term, sequence, state.decisionSequence, state.recorder.expandSummaries(updates));
    state.decisionSequence = sequence;
    return new Outcome(decision, expanded, delta);
  }
}
