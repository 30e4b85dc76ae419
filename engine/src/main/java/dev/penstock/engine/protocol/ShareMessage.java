package dev.penstock.engine.protocol;

import dev.penstock.engine.entry.StateUpdate;
import java.util.List;

/**
 * The protocol by which partition 0 forwards what its source has read to the ingestor that replaces
 * it.
 */
public sealed interface ShareMessage {

  /** Asks partition 0 of an ingestor that {@code revision} deletes for what its source has read. */
  record ProgressRequest(long deletedId, long successorId, long revision, String subscription)
      implements ShareMessage {}

  /** The source's final state; empty if it had another subscription. */
  record Progress(long deletedId, long successorId, List<StateUpdate> updates)
      implements ShareMessage {}
}
