package dev.penstock.connectors.mqtt;

import com.hivemq.client.internal.mqtt.message.publish.MqttStatefulPublish;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.datatypes.MqttTopic;
import dev.penstock.connectors.session.PacketHeader;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reads the packet identifier and the DUP flag of received messages, which the client library's
 * public API omits. It holds the headers of the messages that the library has yet to pass on.
 */
final class PacketHeaderReader extends ChannelInboundHandlerAdapter {
  private final Queue<MqttStatefulPublish> packets = new ConcurrentLinkedQueue<>();

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof MqttStatefulPublish packet
        && packet.stateless().getQos() != MqttQos.AT_MOST_ONCE) {
      packets.add(packet);
    }
    context.fireChannelRead(message);
  }

  /**
   * Returns the header of the message that the library passes on next. Each packet has a topic
   * object of its own, which identifies it among those that the library has skipped.
   */
  @SuppressWarnings("ReferenceEquality")
  PacketHeader takeHeader(MqttTopic topic, MqttQos qos) {
    if (qos != MqttQos.AT_MOST_ONCE) {
      for (MqttStatefulPublish packet; (packet = packets.poll()) != null; ) {
        if (packet.stateless().getTopic() == topic) {
          return new PacketHeader(packet.getPacketIdentifier(), packet.isDup());
        }
      }
    }
    return PacketHeader.NONE;
  }
}
