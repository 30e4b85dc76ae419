package dev.penstock.engine.task;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.transfer.StateHandover;
import dev.penstock.operator.Holder;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Computes the {@link HeldTimes} of the entries in a junction's own stream. */
final class OutputHeldTimes {
  private final InputHeldTimes inputs;
  private final StateHandover handover;

  /** The latest {@link Holder.Emission#heldTimes}. */
  private UnaryOperator<HeldTimes> addOwnTimes = _ -> HeldTimes.UNKNOWN;

  OutputHeldTimes(InputHeldTimes inputs, StateHandover handover) {
    this.inputs = inputs;
    this.handover = handover;
  }

  void onEmission(Holder.@Nullable Emission emission) {
    if (emission != null && emission.heldTimes() != null) {
      setOwnTimes(emission.heldTimes());
    }
  }

  /** {@code ownTimes} is null if the junction has no state yet. */
  void onBarrier(@Nullable UnaryOperator<HeldTimes> ownTimes) {
    setOwnTimes(ownTimes == null ? UnaryOperator.identity() : ownTimes);
  }

  /**
   * Returns those of the entry after {@code head}.
   *
   * @param watermarkNanos the ingest time that every input has reached, or 0
   * @param input the entry that has just been processed, if any
   */
  HeldTimes computeAfter(Mark head, long watermarkNanos, @Nullable StreamHeader input) {
    HeldTimes inputTimes = inputs.collectAll(input);
    HeldTimes times = addOwnTimes.apply(inputTimes);
    // After a failover, the inputs can be behind the time that the stream has published.
    return watermarkNanos != 0 && watermarkNanos < head.ingestTimeNanos() && !inputTimes.isEmpty()
        ? times.addAll(head.getHeldTimes())
        : times;
  }

  /** The windows that are still being copied from a former instance can have any time. */
  private void setOwnTimes(UnaryOperator<HeldTimes> ownTimes) {
    addOwnTimes = handover.hasAllEntries() ? ownTimes : _ -> HeldTimes.UNKNOWN;
  }
}
