package dev.penstock.control.state;

import java.util.List;
import java.util.function.BiConsumer;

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

  /** Runs {@code edit} on the copy, and returns what it has written. */
  public Outcome recordEdit(long term, long sequence, BiConsumer<ControlState, StateDelta> edit) {
    StateDelta delta = new StateDelta();
    List<TableUpdate> updates = state.recorder.collectUpdates(() -> edit.accept(state, delta));
    Decision decision = new Decision(term, sequence, state.decisionSequence, updates);
    state.decisionSequence = sequence;
    return new Outcome(decision, delta);
  }
}
