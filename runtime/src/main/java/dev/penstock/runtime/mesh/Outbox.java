package dev.penstock.runtime.mesh;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The outbound frames of one lane. Small frames share a buffer, and so a TLS record. */
final class Outbox {
  private static final int MIN_BUFFER_BYTES = 16 << 10;

  boolean dialed;
  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();
  private @Nullable Channel channel;
  private long bufferedBytes;

  boolean isConnected() {
    return channel != null;
  }

  /** Keeps the first channel that it is offered, which preserves the lane's order. */
  void offerChannel(Channel offered) {
    if (channel == null) {
      channel = offered;
    }
  }

  /** Returns about how many bytes the kernel has not accepted yet. */
  long getQueuedBytes() {
    return bufferedBytes + (channel == null ? 0 : channel.bytesBeforeWritable());
  }

  void addFrame(int protocolId, byte[] payload) {
    int frameBytes = Connection.HEADER_BYTES + payload.length;
    ByteBuf buffer = buffers.peekLast();
    if (buffer == null || buffer.writableBytes() < frameBytes) {
      buffer = PooledByteBufAllocator.DEFAULT.directBuffer(Math.max(frameBytes, MIN_BUFFER_BYTES));
      buffers.add(buffer);
    }
    buffer.writeInt(payload.length).writeInt(protocolId).writeBytes(payload);
    bufferedBytes += frameBytes;
  }

  /** Writes the frames if the lane is connected, and returns whether there were any. */
  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to exceptionCaught.
  boolean flush() {
    Channel target = channel;
    if (target == null || buffers.isEmpty()) {
      return false;
    }
    bufferedBytes = 0;
    while (!buffers.isEmpty()) {
      target.write(buffers.remove(), target.voidPromise());
    }
    target.flush();
    return true;
  }

  void discardFrames() {
    while (!buffers.isEmpty()) {
      buffers.remove().release();
    }
  }
}
