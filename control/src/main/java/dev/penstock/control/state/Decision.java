package dev.penstock.control.state;

import java.util.List;

/**
 * An entry of the consensus log: the effect that the leader has computed for one {@link Command}.
 *
 * @param sequence identifies the decision; each leader counts from a random number
 * @param baseSequence the last decision of the state on which this one was computed. After any
 *     other decision, this one has no effect
 */
public record Decision(long term, long sequence, long baseSequence, List<TableUpdate> updates) {
  /** The first byte of the stored form. */
  public static final byte VERSION = 2;

  public byte[] encode() {
    return StorageFormat.encode(Decision.class, VERSION, this);
  }

  public static Decision decode(byte[] bytes) {
    return StorageFormat.decode(Decision.class, VERSION, bytes);
  }
}
