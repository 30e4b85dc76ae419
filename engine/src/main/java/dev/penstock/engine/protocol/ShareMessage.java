package dev.penstock.engine.protocol;

import dev.penstock.engine.entry.StateUpdate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The protocol by which partition 0 forwards what its source has read to the other partitions, and
 * to the ingestor that replaces it.
 */
public sealed interface ShareMessage {
  /** Asks a partition to append a share once. */
  record Append(StateUpdate.UnsentShare share) implements ShareMessage {}

  /** The share is durable if {@code refusal} is null; otherwise it must be sent again. */
  record Reply(long partitionId, long offset, @Nullable String refusal) implements ShareMessage {}

  /** Asks partition 0 of an ingestor that {@code revision} deletes for what its source has read. */
  record ProgressRequest(long deletedId, long successorId, long revision, String subscription)
      implements ShareMessage {}

  /** The source's final state; empty if it had another subscription. */
  record Progress(long deletedId, long successorId, List<StateUpdate> updates)
      implements ShareMessage {}
}
