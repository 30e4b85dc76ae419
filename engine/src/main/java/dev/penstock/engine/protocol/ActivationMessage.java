package dev.penstock.engine.protocol;

import dev.penstock.slice.SliceItem;
import java.util.List;

/** A message between the primaries of one change's partitions. */
public sealed interface ActivationMessage {
  long revision();

  /**
   * The barrier is durable in these partitions. With {@code needsReply}, so is the receiver asked.
   */
  record Durable(long revision, List<Long> partitionIds, boolean needsReply)
      implements ActivationMessage {}

  /** These partitions give no verdict before the barrier, and have none that is open. */
  record Drained(long revision, List<Long> partitionIds) implements ActivationMessage {}

  /** The change is active. */
  record Active(long revision) implements ActivationMessage {}

  /** The sender has heard of the change from a peer, and not from the control plane. */
  record ChangeRequest(long revision) implements ActivationMessage {}

  /** The commit record. */
  record ChangeRecord(long revision, SliceItem.PendingChange change) implements ActivationMessage {}
}
