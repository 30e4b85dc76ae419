package dev.penstock.engine.task;

import dev.penstock.runtime.Shard;

/** Bounds the unacknowledged bytes of all emitters on a server. */
final class SinkWindows {
  private final long maxServerBytes;
  private final long maxEmitterBytes;

  /** An emitter always gets this much, so stalled sinks cannot stop a healthy one. */
  private final long minEmitterBytes;

  private final Shard.Account account;

  SinkWindows(long maxServerBytes, Shard shard) {
    account = shard.openAccount("sink-window-bytes");
    this.maxServerBytes = maxServerBytes;
    maxEmitterBytes = maxServerBytes / 6;
    minEmitterBytes = maxServerBytes / 384;
  }

  /**
   * Returns whether an emitter with {@code emitterBytes} in flight may send more. Its share shrinks
   * with the free space, so that space remains for emitters that hold little. A stalled sink gets
   * only the minimum, so its backlog stays in the log.
   */
  boolean hasCapacity(long emitterBytes, boolean isStalled) {
    long shareBytes = isStalled ? 0 : (maxServerBytes - account.getTotalUsage()) / 4;
    return emitterBytes < Math.clamp(shareBytes, minEmitterBytes, maxEmitterBytes);
  }

  void addBytes(long deltaBytes) {
    account.addUsage(deltaBytes);
  }
}
