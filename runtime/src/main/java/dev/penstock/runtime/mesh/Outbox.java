package dev.penstock.runtime.mesh;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outbound frames of one lane. Small frames share a buffer, and so a TLS record. A large frame
 * is encrypted and written one piece at a time, and the loop runs other work in between.
 */
final class Outbox {
  private static final int MIN_BUFFER_BYTES = 16 << 10;
  private static final int PIECE_BYTES = 512 << 10;

  boolean dialed;
  private final Runnable scheduleFlush;
  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();
  private @Nullable Channel channel;
  private long bufferedBytes;
  private boolean isWritingPiece;

  /** {@code scheduleFlush} arranges for {@link #flush} in a later iteration of the loop. */
  Outbox(Runnable scheduleFlush) {
    this.scheduleFlush = scheduleFlush;
  }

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

  /** The payload is the concatenation of {@code parts}, which must not change afterwards. */
  void addFrame(int protocolId, List<byte[]> parts, int payloadBytes) {
    int frameBytes = Connection.HEADER_BYTES + payloadBytes;
    boolean isLarge = payloadBytes > Connection.MAX_BUFFERED_FRAME_BYTES;
    int copiedBytes = isLarge ? Connection.HEADER_BYTES : frameBytes;
    ByteBuf buffer = buffers.peekLast();
    if (buffer == null || buffer.writableBytes() < copiedBytes) {
      buffer = PooledByteBufAllocator.DEFAULT.directBuffer(Math.max(copiedBytes, MIN_BUFFER_BYTES));
      buffers.add(buffer);
    }
    buffer.writeInt(payloadBytes).writeInt(protocolId);
    if (isLarge) {
      buffers.add(Unpooled.wrappedBuffer(parts.toArray(byte[][]::new)));
    } else {
      for (int index = 0; index < parts.size(); index++) {
        buffer.writeBytes(parts.get(index));
      }
    }
    bufferedBytes += frameBytes;
  }

  /** Writes the frames if the lane is connected, and returns whether there were any. */
  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to exceptionCaught.
  boolean flush() {
    Channel target = channel;
    if (target == null || buffers.isEmpty()) {
      return false;
    }
    while (!buffers.isEmpty() && !isWritingPiece) {
      if (buffers.element().isDirect()) {
        bufferedBytes -= buffers.element().readableBytes();
        target.write(buffers.remove(), target.voidPromise());
      } else {
        writePiece(target, buffers.element());
      }
    }
    target.flush();
    return true;
  }

  private void writePiece(Channel target, ByteBuf payload) {
    int length = Math.min(PIECE_BYTES, payload.readableBytes());
    ByteBuf piece = PooledByteBufAllocator.DEFAULT.directBuffer(length).writeBytes(payload, length);
    if (!payload.isReadable()) {
      buffers.remove().release();
    }
    bufferedBytes -= length;
    isWritingPiece = true;
    var _ =
        target
            .write(piece)
            .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE)
            .addListener(result -> {
              if (result.isSuccess()) {
                isWritingPiece = false;
                scheduleFlush.run();
              }
            });
  }

  void discardFrames() {
    while (!buffers.isEmpty()) {
      buffers.remove().release();
    }
  }
}
