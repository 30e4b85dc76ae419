package dev.penstock.engine.protocol;

import dev.penstock.operator.state.KeyPartitioning;
import dev.penstock.operator.state.StateTransfer;
import org.jspecify.annotations.Nullable;

/** The protocol by which a junction's log copies keyed state from the logs of its parent. */
public sealed interface StateMessage {
  /** Asks the log {@code parentId} for entries. Repeating it is harmless. */
  record Request(long parentId, long childId, long requestId, Query query)
      implements StateMessage {}

  /** Which entries a request asks for. */
  sealed interface Query {}

  /**
   * The entries of {@code keys}, each of which has a varint length.
   *
   * @param channel a child needs only its latest lookup on each
   */
  record Lookup(int channel, byte[] keys) implements Query {}

  /** The child's next entries. The scan restarts unless {@code generation} gave the position. */
  record Scan(KeyPartitioning partitioning, StateTransfer.ScanPosition position, long generation)
      implements Query {}

  /** The answer of the parent's {@code generation}; without a page if it cannot answer yet. */
  record Answer(long childId, long requestId, long generation, StateTransfer.@Nullable Page page)
      implements StateMessage {
    public static Answer createRefusal(Request request) {
      return new Answer(request.childId(), request.requestId(), 0, null);
    }
  }
}
