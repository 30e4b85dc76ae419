package dev.penstock.connectors.mqtt;

import com.hivemq.client.internal.mqtt.codec.decoder.MqttDecoder;
import com.hivemq.client.internal.mqtt.codec.decoder.MqttDecoderContext;
import com.hivemq.client.internal.mqtt.codec.decoder.MqttDecoderException;
import com.hivemq.client.internal.mqtt.codec.decoder.MqttMessageDecoder;
import com.hivemq.client.internal.mqtt.codec.decoder.MqttMessageDecoders;
import com.hivemq.client.internal.mqtt.codec.decoder.mqtt5.Mqtt5PublishDecoder;
import com.hivemq.client.internal.mqtt.datatypes.MqttVariableByteInteger;
import com.hivemq.client.internal.mqtt.message.MqttMessage;
import com.hivemq.client.mqtt.mqtt5.message.Mqtt5MessageType;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/**
 * Removes the properties of an MQTT 5 PUBLISH before the client library decodes it. No connector
 * reads them. The library disconnects on an invalid one, and a broker that has forwarded it sends
 * it again on every connection.
 */
final class PropertySkippingDecoder implements MqttMessageDecoder {
  private static final int QOS_FLAGS = 0b0110;

  private final MqttMessageDecoder delegate;

  private PropertySkippingDecoder(MqttMessageDecoder delegate) {
    this.delegate = delegate;
  }

  /** The library has no hook for this, and its connections share one table of decoders. */
  static synchronized void installDecoder(Channel channel) {
    Object table = readDecoders(MqttDecoder.class, channel.pipeline().get(MqttDecoder.class));
    var decoders = (MqttMessageDecoder[]) readDecoders(MqttMessageDecoders.class, table);
    int index = Mqtt5MessageType.PUBLISH.getCode();
    if (decoders[index] instanceof Mqtt5PublishDecoder original) {
      decoders[index] = new PropertySkippingDecoder(original);
    }
  }

  @Override
  public MqttMessage decode(int flags, ByteBuf packet, MqttDecoderContext context)
      throws MqttDecoderException {
    if (packet.readableBytes() >= Short.BYTES) {
      removeProperties(flags, packet);
    }
    return delegate.decode(flags, packet, context);
  }

  /** Moves the topic and the packet identifier over the properties, unless a length is invalid. */
  private static void removeProperties(int flags, ByteBuf packet) {
    int start = packet.readerIndex();
    int headerBytes =
        Short.BYTES + packet.getUnsignedShort(start) + ((flags & QOS_FLAGS) == 0 ? 0 : Short.BYTES);
    if (headerBytes >= packet.readableBytes()) {
      return;
    }
    int propertyBytes = MqttVariableByteInteger.decode(packet.skipBytes(headerBytes));
    if (propertyBytes > 0 && propertyBytes <= packet.readableBytes()) {
      byte[] header = new byte[headerBytes + 1]; // Its last byte is the new length, 0.
      packet.getBytes(start, header, 0, headerBytes);
      start = packet.readerIndex() + propertyBytes - header.length;
      packet.setBytes(start, header);
    }
    packet.readerIndex(start);
  }

  private static Object readDecoders(Class<?> type, @Nullable Object owner) {
    try {
      Field field = type.getDeclaredField("decoders");
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The MQTT client library has no field decoders in " + type, e);
    }
  }
}
