package dev.penstock.engine.task;

import dev.penstock.engine.execution.PipelineAccount;

/** Bounds the unacknowledged bytes of all emitters on a server. */
final class SinkWindows {
  /** The acknowledgement history of one sink connection. */
  enum SinkState {
    AWAITING_FIRST_ACKNOWLEDGEMENT,
    ACKNOWLEDGING,
    STALLED
  }

  private final long maxServerBytes;
  private final long maxEmitterBytes;

  /**
   * The window before the first acknowledgement. A task that starts or fails over does not know
   * that its sink is stalled, and would otherwise load {@code maxEmitterBytes} of its backlog.
   */
  private final long initialEmitterBytes;

  /** An emitter always gets this much, so stalled sinks cannot stop a healthy one. */
  private final long minEmitterBytes;

  private long serverBytes;

  SinkWindows(long maxServerBytes) {
    this.maxServerBytes = maxServerBytes;
    maxEmitterBytes = maxServerBytes / 6;
    initialEmitterBytes = maxServerBytes / 48;
    minEmitterBytes = maxServerBytes / 384;
  }

  /**
   * Returns whether an emitter with {@code emitterBytes} in flight may send more. Its share shrinks
   * with the free space, so that space remains for emitters that hold little. A stalled sink gets
   * only the minimum, so its backlog stays in the log. If the minimums of one pipeline's emitters
   * exceed the server's limit, each of them gets a sixteenth.
   */
  boolean hasCapacity(PipelineAccount account, long emitterBytes, SinkState state) {
    long maxBytes =
        switch (state) {
          case AWAITING_FIRST_ACKNOWLEDGEMENT -> initialEmitterBytes;
          case ACKNOWLEDGING -> maxEmitterBytes;
          case STALLED -> 0;
        };
    long shareBytes = Math.min((maxServerBytes - serverBytes) / 4, maxBytes);
    long minBytes =
        account.getSinkBytes() > maxServerBytes
            ? Math.ceilDiv(minEmitterBytes, 16)
            : minEmitterBytes;
    return emitterBytes < Math.max(shareBytes, minBytes);
  }

  void addBytes(PipelineAccount account, long deltaBytes) {
    account.addSinkBytes(deltaBytes);
    serverBytes += deltaBytes;
  }
}
