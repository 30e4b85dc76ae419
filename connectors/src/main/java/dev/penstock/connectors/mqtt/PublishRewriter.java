package dev.penstock.connectors.mqtt;

import com.hivemq.client.internal.mqtt.MqttClientConnectionConfig;
import com.hivemq.client.internal.mqtt.codec.decoder.MqttDecoder;
import com.hivemq.client.internal.mqtt.datatypes.MqttVariableByteInteger;
import com.hivemq.client.mqtt.MqttClientConfig;
import com.hivemq.client.mqtt.MqttVersion;
import com.hivemq.client.mqtt.lifecycle.MqttClientConnectedContext;
import dev.penstock.connectors.session.DecodeReservation;
import dev.penstock.connectors.session.PacketHeader;
import dev.penstock.connectors.session.SourceWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites each PUBLISH before the client library decodes it. Confined to the link's I/O thread.
 *
 * <ul>
 *   <li>It truncates an oversized payload, which the library would buffer whole.
 *   <li>It removes MQTT 5 properties. The library disconnects on an invalid one, and the broker
 *       then sends the message again.
 *   <li>It puts a {@link PacketHeader} before the payload, because the library's API hides the
 *       packet identifier and the DUP flag.
 * </ul>
 */
final class PublishRewriter extends ByteToMessageDecoder {
  private static final int PUBLISH_TYPE = 3;
  private static final int DUP_FLAG = 0b1000;
  private static final int QOS_FLAGS = 0b0110;
  private static final int MAX_OTHER_PACKET_BYTES = 1 << 20;
  private static final int PREFIX_BYTES = Short.BYTES + 1 + Integer.BYTES;

  private final MqttDecoder decoder;
  private final boolean hasProperties;
  private final ReceptionGate gate;

  /** Gets the release of each payload for which memory is reserved. */
  private final Map<Integer, Runnable> releasesByPacketId;

  /** The rewritten PUBLISH, which is complete when it is full and nothing remains to be skipped. */
  private @Nullable ByteBuf publish;

  /** Releases the memory that is reserved for {@link #publish}. */
  private @Nullable Runnable release;

  private int unreadPropertyBytes;
  private int unreadExcessBytes;

  private PublishRewriter(
      MqttDecoder decoder,
      boolean hasProperties,
      Map<Integer, Runnable> releasesByPacketId,
      ReceptionGate gate) {
    this.releasesByPacketId = releasesByPacketId;
    this.decoder = decoder;
    this.gate = gate;
    this.hasProperties = hasProperties;
  }

  /** Wraps the library's decoder, which passes on the bytes that it holds after the CONNACK. */
  static void installHandler(
      MqttClientConnectedContext context,
      Map<Integer, Runnable> releasesByPacketId,
      ReceptionGate gate) {
    MqttClientConfig config = context.getClientConfig();
    ChannelPipeline pipeline = getChannel(context).pipeline();
    MqttDecoder decoder = pipeline.get(MqttDecoder.class);
    pipeline.replace(
        decoder,
        MqttDecoder.NAME,
        new PublishRewriter(
            decoder, config.getMqttVersion() == MqttVersion.MQTT_5_0, releasesByPacketId, gate));
  }

  static Channel getChannel(MqttClientConnectedContext context) {
    return ((MqttClientConnectionConfig)
            context.getClientConfig().getConnectionConfig().orElseThrow())
        .getChannel();
  }

  /** Returns the original payload from the rewritten one. */
  static byte[] readPayload(Optional<ByteBuffer> rewritten) {
    ByteBuffer buffer = rewritten.orElseThrow().slice();
    byte[] payload = new byte[buffer.remaining() - PREFIX_BYTES];
    buffer.get(PREFIX_BYTES, payload);
    return payload;
  }

  static PacketHeader readHeader(Optional<ByteBuffer> rewritten) {
    ByteBuffer buffer = rewritten.orElseThrow().slice();
    return new PacketHeader(
        Short.toUnsignedInt(buffer.getShort()), buffer.get() != 0, buffer.getInt());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int startIndex = input.readerIndex();
    if (publish == null && !tryStartPacket(context, input)) {
      input.readerIndex(startIndex);
    }
    ByteBuf packet = publish;
    if (packet != null) {
      unreadPropertyBytes -= skipBytes(input, unreadPropertyBytes);
      packet.writeBytes(input, Math.min(input.readableBytes(), packet.writableBytes()));
      unreadExcessBytes -= skipBytes(input, unreadExcessBytes);
      if (unreadPropertyBytes == 0 && !packet.isWritable() && unreadExcessBytes == 0) {
        publish = null;
        decoder.channelRead(context, packet);
      }
    }
  }

  /** The superclass would request a further read although reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (context.channel().config().isAutoRead()) {
      super.channelReadComplete(context);
    }
  }

  /** A message that the connection's end has cut off is never acknowledged. */
  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (publish != null && release != null) {
      release.run();
    }
  }

  /** Reads the header of a PUBLISH or the whole of another packet, if enough has arrived. */
  private boolean tryStartPacket(ChannelHandlerContext context, ByteBuf input) throws Exception {
    int startIndex = input.readerIndex();
    int typeAndFlags = input.readUnsignedByte();
    int remainingLength = readLength(input);
    if (remainingLength < 0) {
      return false;
    }
    if (typeAndFlags >> 4 == PUBLISH_TYPE) {
      return tryStartPublish(input, typeAndFlags, remainingLength);
    }
    if (remainingLength > MAX_OTHER_PACKET_BYTES) {
      throw new IOException("The broker's packet is too large: sizeBytes=" + remainingLength);
    }
    if (!input.isReadable(remainingLength)) {
      return false;
    }
    int packetBytes = input.skipBytes(remainingLength).readerIndex() - startIndex;
    decoder.channelRead(context, input.retainedSlice(startIndex, packetBytes));
    return true;
  }

  private boolean tryStartPublish(ByteBuf input, int typeAndFlags, int remainingLength)
      throws IOException {
    if (!input.isReadable(Short.BYTES)) {
      return false;
    }
    int startIndex = input.readerIndex();
    boolean hasPacketId = (typeAndFlags & QOS_FLAGS) != 0;
    int headerBytes =
        Short.BYTES + input.getUnsignedShort(startIndex) + (hasPacketId ? Short.BYTES : 0);
    if (!input.isReadable(headerBytes)) {
      return false;
    }
    ByteBuf header = input.readSlice(headerBytes);
    int propertyBytes = hasProperties ? readLength(input) : 0;
    if (propertyBytes < 0) {
      return false;
    }
    int payloadBytes = remainingLength - (input.readerIndex() - startIndex) - propertyBytes;
    if (payloadBytes < 0) {
      throw new IOException("The broker's PUBLISH is too short: sizeBytes=" + remainingLength);
    }
    int keptBytes = Math.min(payloadBytes, SourceWriter.MAX_MESSAGE_BYTES);
    int packetId = hasPacketId ? header.getUnsignedShort(headerBytes - Short.BYTES) : 0;
    if (DecodeReservation.needsReservation(keptBytes)) {
      gate.waitForGrant();
    }
    release = DecodeReservation.reservePayload(keptBytes);
    if (release != null) {
      releasesByPacketId.put(packetId, release);
    }
    unreadPropertyBytes = propertyBytes;
    unreadExcessBytes = payloadBytes - keptBytes;
    int propertyLengthBytes = hasProperties ? 1 : 0;
    int length = headerBytes + propertyLengthBytes + PREFIX_BYTES + keptBytes;
    publish = Unpooled.buffer(1 + MqttVariableByteInteger.encodedLength(length) + length);
    MqttVariableByteInteger.encode(length, publish.writeByte(typeAndFlags));
    publish
        .writeBytes(header)
        .writeZero(propertyLengthBytes)
        .writeShort(packetId)
        .writeBoolean((typeAndFlags & DUP_FLAG) != 0)
        .writeInt(unreadExcessBytes);
    return true;
  }

  /** Returns a negative value if the length has not arrived completely. */
  private static int readLength(ByteBuf input) throws IOException {
    int length = MqttVariableByteInteger.decode(input);
    if (length < 0 && length != MqttVariableByteInteger.NOT_ENOUGH_BYTES) {
      throw new IOException("The broker's packet has a malformed length");
    }
    return length;
  }

  private static int skipBytes(ByteBuf input, int maxBytes) {
    int count = Math.min(maxBytes, input.readableBytes());
    input.skipBytes(count);
    return count;
  }
}
