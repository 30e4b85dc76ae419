package dev.penstock.client.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a native connection: splits the byte stream into frames, each copied once into an
 * array of its own, and shares one flush among the frames written in a burst. Confined to the
 * channel's I/O thread.
 */
public abstract class FrameHandler extends ChannelInboundHandlerAdapter {
  /** The bytes kept of a frame that is not admitted; enough for the header of an append. */
  private static final int RETAINED_PREFIX_BYTES = 64;

  private @Nullable Channel channel;
  private int maxFrameBytes = Frame.MAX_HANDSHAKE_BYTES;
  private int lengthByteCount;
  private int frameLength;
  private int receivedBytes;
  private boolean admitted;
  private byte @Nullable [] body;
  private boolean flushScheduled;
  private boolean closed;

  /** What has arrived since {@link #mayReadFrame} returned false; null while frames are read. */
  private @Nullable ArrayDeque<ByteBuf> heldInput;

  /**
   * Handles a frame.
   *
   * @param admitted false if {@link #admitFrame} refused it, in which case it is truncated
   */
  protected abstract void handleFrame(Frame frame, boolean admitted);

  /** Reports, once, that the connection has ended. No frame is handled afterwards. */
  protected abstract void handleClose(String cause);

  /** Decides whether the frame that starts now may occupy {@code length} bytes. */
  protected boolean admitFrame(int length) {
    return true;
  }

  /** Returns false to read no more of the frame that starts now until {@link #resumeReading}. */
  protected boolean mayReadFrame(int length) {
    return true;
  }

  protected final void resumeReading() {
    ArrayDeque<ByteBuf> buffers = heldInput;
    if (buffers != null) {
      heldInput = null;
      startBody();
      buffers.forEach(this::readInput);
      if (heldInput == null) {
        getChannel().config().setAutoRead(getChannel().isWritable());
      }
    }
  }

  protected final void setMaxFrameBytes(int limit) {
    maxFrameBytes = limit;
  }

  protected final Channel getChannel() {
    return Objects.requireNonNull(channel);
  }

  /** Returns how much of the current frame has arrived. */
  protected final int getReceivedBytes() {
    return receivedBytes;
  }

  public final boolean isClosed() {
    return closed;
  }

  /** Writes {@code frame}; it is flushed after the tasks that are already queued. */
  public final void sendFrame(Frame frame) {
    sendFrame(frame, _ -> {});
  }

  /** Like {@link #sendFrame(Frame)}; {@code payloadWriter} appends to the frame's payload. */
  public final void sendFrame(Frame frame, Consumer<ByteBuf> payloadWriter) {
    if (closed) {
      return;
    }
    Channel target = getChannel();
    var _ =
        target.write(
            FrameCodec.encodeFrame(target.alloc(), frame, payloadWriter), target.voidPromise());
    if (!flushScheduled) {
      flushScheduled = true;
      target
          .eventLoop()
          .execute(() -> {
            flushScheduled = false;
            target.flush();
          });
    }
  }

  /** Tells the peer why the connection ends, and closes it. */
  public final void failConnection(Frame.Status status, String detail) {
    if (!closed) {
      ByteBuf bytes =
          FrameCodec.encodeFrame(getChannel().alloc(), new Frame.Failure(status, detail));
      var _ = getChannel().writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE);
      closeConnection(detail);
    }
  }

  /** Closes the connection, also one that is still being established. */
  public final void closeConnection(String cause) {
    if (closed) {
      return;
    }
    closed = true;
    body = null;
    if (heldInput != null) {
      heldInput.forEach(ByteBuf::release);
      heldInput = null;
    }
    if (channel != null) {
      var _ = channel.close();
    }
    handleClose(cause);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    if (closed) {
      var _ = context.close();
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    readInput((ByteBuf) message);
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    closeConnection("The peer closed the connection");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeConnection(Transport.describeCauses(cause));
  }

  private void readInput(ByteBuf input) {
    try {
      while (!closed && heldInput == null && input.isReadable()) {
        if (body == null) {
          readLength(input);
        } else {
          readBody(input, body);
        }
      }
      if (heldInput != null) {
        heldInput.add(input.retain());
        getChannel().config().setAutoRead(false);
      }
    } catch (IllegalArgumentException e) {
      failConnection(Frame.Status.PROTOCOL_ERROR, String.valueOf(e.getMessage()));
    } finally {
      input.release();
    }
  }

  private void readLength(ByteBuf input) {
    frameLength = frameLength << Byte.SIZE | input.readUnsignedByte();
    if (++lengthByteCount < Integer.BYTES) {
      return;
    }
    if (frameLength <= 0 || frameLength > maxFrameBytes) {
      throw new IllegalArgumentException(
          "Invalid frame: length=%d, maxFrameBytes=%d".formatted(frameLength, maxFrameBytes));
    }
    if (mayReadFrame(frameLength)) {
      startBody();
    } else {
      heldInput = new ArrayDeque<>(2);
    }
  }

  private void startBody() {
    admitted = admitFrame(frameLength);
    body = new byte[admitted ? frameLength : Math.min(frameLength, RETAINED_PREFIX_BYTES)];
  }

  private void readBody(ByteBuf input, byte[] target) {
    int count = Math.min(input.readableBytes(), frameLength - receivedBytes);
    int copied = Math.clamp((long) target.length - receivedBytes, 0, count);
    if (copied > 0) {
      input.readBytes(target, receivedBytes, copied);
    }
    input.skipBytes(count - copied);
    receivedBytes += count;
    if (receivedBytes == frameLength) {
      body = null;
      lengthByteCount = 0;
      frameLength = 0;
      receivedBytes = 0;
      handleFrame(FrameCodec.decodeFrame(ByteBuffer.wrap(target)), admitted);
    }
  }
}
