package dev.penstock.engine.transfer;

import dev.penstock.engine.protocol.RecordKeys;

/** The records that a junction's log has yet to process before its state is final. */
public interface RemainingInput {
  boolean hasInput();

  /** Returns whether all those records are known, and none shares state with {@code keys}. */
  boolean isIndependentOf(RecordKeys keys);
}
