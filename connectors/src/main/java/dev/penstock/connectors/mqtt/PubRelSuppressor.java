package dev.penstock.connectors.mqtt;

import com.hivemq.client.internal.mqtt.codec.encoder.MqttEncoder;
import com.hivemq.client.mqtt.lifecycle.MqttClientConnectedContext;
import com.hivemq.client.mqtt.mqtt5.message.publish.pubrel.Mqtt5PubRel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.CompletableFuture;

/**
 * Discards the PUBREL with which the client library would release a message of QoS 2. Mosquitto
 * forwards such a message only after its PUBREL, and deletes it when the session ends.
 */
final class PubRelSuppressor extends ChannelOutboundHandlerAdapter {
  /** Completes when the broker has accepted the connection's first message of QoS 2. */
  final CompletableFuture<Boolean> acceptance = new CompletableFuture<>();

  void installHandler(MqttClientConnectedContext context) {
    PublishRewriter.getChannel(context).pipeline().addAfter(MqttEncoder.NAME, null, this);
  }

  @Override
  public void write(ChannelHandlerContext context, Object packet, ChannelPromise promise) {
    if (packet instanceof Mqtt5PubRel) {
      promise.trySuccess();
      acceptance.complete(true);
    } else {
      var _ = context.write(packet, promise);
    }
  }
}
