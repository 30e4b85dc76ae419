package dev.penstock.control.leader;

import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.Decision;
import dev.penstock.control.state.DecisionApplier;
import dev.penstock.control.state.PlannedEdit;
import dev.penstock.control.state.SpeculativeState;
import dev.penstock.control.state.StateDelta;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one term's commands on a {@link SpeculativeState}, and proposes their effects. Each decision
 * builds on the previous one, so proposals are pipelined. If one is lost, those that build on it
 * have no effect, and the next one starts from the committed state again.
 */
final class DecisionProposer {
  private static final long UNKNOWN_OUTCOME_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Paces the repetitions of a command that throws, each of which copies the state. */
  private static final long FAILURE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the proposals with an unknown outcome that are kept in case they commit. */
  private static final int MAX_ABANDONED_COUNT = 256;

  /**
   * A decision that is not applied yet.
   *
   * @param onDone null once it has run for an unknown outcome
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Proposal(
      SpeculativeState.Outcome outcome,
      byte[] command,
      List<PlannedEdit> plannedEdits,
      @Nullable Runnable onDone) {}

  private final LeaderContext context;
  private final NavigableMap<Long, Proposal> proposals = new TreeMap<>();
  private long nextSequence;
  private long appliedSequence;
  private @Nullable SpeculativeState speculation;

  /** The first decision of {@link #speculation}. */
  private long speculationSequence;

  DecisionProposer(LeaderContext context) {
    this.context = context;
    nextSequence = context.generateId();
    appliedSequence = nextSequence - 1;
  }

  /** A command that throws has no effect, and {@code onFailure} runs instead of {@code onDone}. */
  void proposeCommand(
      Command command,
      List<PlannedEdit> plannedEdits,
      Runnable onDone,
      Consumer<Result.Failure> onFailure) {
    long sequence = nextSequence++;
    if (speculation == null) {
      speculation = new SpeculativeState(context.state);
      speculationSequence = sequence;
    }
    SpeculativeState.Outcome outcome;
    byte[] encoded;
    try {
      outcome = speculation.decideCommand(context.term, sequence, command, plannedEdits);
      encoded = outcome.decision().encode();
    } catch (RuntimeException e) {
      speculation = rebuildSpeculation();
      Result.Failure failure = context.reportFailure(command, e);
      context.schedule(FAILURE_DELAY_NANOS, () -> onFailure.accept(failure));
      return;
    }
    proposals.put(sequence, new Proposal(outcome, encoded, plannedEdits, onDone));
    context
        .environment
        .consensus()
        .propose(
            encoded,
            () -> context.schedule(UNKNOWN_OUTCOME_DELAY_NANOS, () -> abandonProposal(sequence)));
  }

  /** Runs {@code action} once every proposal so far is applied or lost, unless the term ends. */
  void runAfterProposals(Runnable action) {
    runAfterSequence(nextSequence - 1, action);
  }

  private void runAfterSequence(long sequence, Runnable action) {
    if (appliedSequence >= sequence) {
      action.run();
      return;
    }
    // Only a later proposal shows that one is lost. This one has no effect.
    Runnable retry = () -> runAfterSequence(sequence, action);
    proposeCommand(new Command.ReleaseState(List.of()), List.of(), retry, _ -> retry.run());
  }

  /**
   * Returns the unapplied decision that was proposed as {@code command}, or null. Decoding that of
   * a wide change would take a second copy of its flows.
   */
  @Nullable Decision findProposal(byte[] command) {
    return proposals.values().stream()
        .filter(proposal -> Arrays.equals(proposal.command, command))
        .map(proposal -> proposal.outcome.decision())
        .findFirst()
        .orElse(null);
  }

  /** Applies a committed proposal, passes its changes to {@code listener}, and completes it. */
  void applyProposal(long sequence, Consumer<StateDelta> listener) {
    appliedSequence = sequence;
    // Proposals commit in order, so the earlier ones are lost.
    List<Proposal> finished = List.copyOf(proposals.headMap(sequence, true).values());
    proposals.headMap(sequence, true).clear();
    Proposal proposal = finished.getLast();
    if (DecisionApplier.applyDecision(
        context.state, proposal.outcome.expanded(), proposal.plannedEdits)) {
      listener.accept(proposal.outcome.delta());
    } else {
      discardSpeculation(sequence);
    }
    for (Proposal completed : finished) {
      if (completed.onDone != null) {
        completed.onDone.run();
      }
    }
  }

  private void abandonProposal(long sequence) {
    Proposal proposal = proposals.get(sequence);
    if (proposal == null || proposal.onDone == null) {
      return;
    }
    discardSpeculation(sequence);
    proposals.put(
        sequence, new Proposal(proposal.outcome, proposal.command, proposal.plannedEdits, null));
    proposals
        .headMap(sequence - MAX_ABANDONED_COUNT)
        .values()
        .removeIf(earlier -> earlier.onDone == null);
    proposal.onDone.run();
  }

  /** Returns a new copy with the unapplied decisions of the current one. */
  private SpeculativeState rebuildSpeculation() {
    SpeculativeState copy = new SpeculativeState(context.state);
    for (Proposal proposal : proposals.tailMap(speculationSequence).values()) {
      copy.applyDecision(proposal.outcome.expanded(), proposal.plannedEdits);
    }
    return copy;
  }

  /** Drops the copy if it includes the decision {@code sequence}. */
  private void discardSpeculation(long sequence) {
    if (sequence >= speculationSequence) {
      speculation = null;
    }
  }
}
