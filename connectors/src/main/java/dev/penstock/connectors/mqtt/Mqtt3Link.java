package dev.penstock.connectors.mqtt;

import com.hivemq.client.internal.mqtt.MqttClientConfig;
import com.hivemq.client.internal.mqtt.mqtt3.Mqtt3ClientConfigView;
import com.hivemq.client.mqtt.MqttClientBuilder;
import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.datatypes.MqttTopicFilter;
import com.hivemq.client.mqtt.exceptions.MqttEncodeException;
import com.hivemq.client.mqtt.mqtt3.Mqtt3AsyncClient;
import com.hivemq.client.mqtt.mqtt3.Mqtt3ClientBuilder;
import com.hivemq.client.mqtt.mqtt3.exceptions.Mqtt3ConnAckException;
import com.hivemq.client.mqtt.mqtt3.exceptions.Mqtt3SubAckException;
import com.hivemq.client.mqtt.mqtt3.message.connect.connack.Mqtt3ConnAck;
import com.hivemq.client.mqtt.mqtt3.message.connect.connack.Mqtt3ConnAckReturnCode;
import com.hivemq.client.mqtt.mqtt3.message.publish.Mqtt3Publish;
import com.hivemq.client.mqtt.mqtt3.message.subscribe.Mqtt3Subscription;
import com.hivemq.client.mqtt.mqtt3.message.subscribe.suback.Mqtt3SubAckReturnCode;
import io.reactivex.Flowable;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection in MQTT 3.1.1, which has no negative acknowledgement. */
final class Mqtt3Link extends MqttLink {
  private final Mqtt3AsyncClient client;

  Mqtt3Link(MqttClientBuilder common, String username, byte[] password) {
    Mqtt3ClientBuilder builder =
        common
            .useMqttVersion3()
            .addConnectedListener(this::installRewriter)
            .addDisconnectedListener(event -> onDisconnected(event.getCause()));
    if (!username.isEmpty()) {
      builder = builder.simpleAuth().username(username).password(password).applySimpleAuth();
    }
    client = builder.buildAsync();
  }

  @Override
  CompletableFuture<?> subscribe(List<String> filters, boolean needsRetained) {
    var request =
        client
            .toRx()
            .subscribeWith()
            .addSubscriptions(
                filters.stream()
                    .map(filter ->
                        Mqtt3Subscription.builder()
                            .topicFilter(filter)
                            .qos(MqttQos.AT_LEAST_ONCE)
                            .build()))
            .applySubscribe();
    return sendRequest(request)
        .exceptionallyCompose(failure ->
            failure instanceof Mqtt3SubAckException refusal
                    && refusal.getMqttMessage().getReturnCodes().size() == filters.size()
                ? CompletableFuture.completedFuture(refusal.getMqttMessage())
                : CompletableFuture.failedFuture(failure))
        .thenAccept(ack -> {
          for (int index = 0; index < filters.size(); index++) {
            var code = ack.getReturnCodes().get(index);
            if (code != Mqtt3SubAckReturnCode.SUCCESS_MAXIMUM_QOS_1) {
              throw createSubscriptionFailure(filters.get(index), code.toString());
            }
          }
        });
  }

  @Override
  CompletableFuture<?> watchTopic(String topic, Consumer<byte[]> payloadReceiver) {
    return watchUntilDisconnection(
        client
            .toRx()
            .subscribePublishesWith()
            .topicFilter(topic)
            .qos(MqttQos.AT_MOST_ONCE)
            .applySubscribe()
            .mapBoth(Mqtt3Publish::getPayload, ack -> ack),
        payloadReceiver);
  }

  @Override
  CompletableFuture<?> unsubscribe(List<String> filters) {
    return sendRequest(
        client
            .toRx()
            .unsubscribeWith()
            .addTopicFilters(filters.stream().map(MqttTopicFilter::of))
            .applyUnsubscribe()
            .toSingleDefault(true));
  }

  @Override
  Flowable<Optional<Throwable>> publishStream(
      List<Outgoing> messages, boolean needsSubscriber, BooleanSupplier isAborted) {
    return client
        .toRx()
        .publish(
            Flowable.fromIterable(messages)
                .takeWhile(_ -> !isAborted.getAsBoolean())
                .map(Mqtt3Link::createPublish))
        .map(result -> result.getError());
  }

  @Override
  boolean isRejection(@Nullable Throwable failure) {
    return failure instanceof MqttEncodeException;
  }

  @Override
  boolean isAccessDenied(@Nullable Throwable failure) {
    return failure instanceof Mqtt3ConnAckException refusal
        && List.of(
                Mqtt3ConnAckReturnCode.BAD_USER_NAME_OR_PASSWORD,
                Mqtt3ConnAckReturnCode.NOT_AUTHORIZED)
            .contains(refusal.getMqttMessage().getReturnCode());
  }

  @Override
  Flowable<Received> receiveMessages() {
    return client
        .toRx()
        .publishes(MqttGlobalPublishFilter.ALL, true)
        .map(next -> {
          // A retained message precedes the subscription, and may have been read before.
          byte[] payload =
              next.isRetain() ? new byte[0] : PublishRewriter.readPayload(next.getPayload());
          return new Received(
              next.getTopic(),
              payload,
              PublishRewriter.readHeader(next.getPayload()),
              next::acknowledge);
        });
  }

  @Override
  CompletableFuture<Boolean> startConnection(boolean persistent) {
    return client
        .connectWith()
        .keepAlive(KEEP_ALIVE_SECONDS)
        .cleanSession(!persistent)
        .send()
        .thenApply(Mqtt3ConnAck::isSessionPresent);
  }

  @Override
  CompletableFuture<?> tryEndSession() {
    return client.disconnect();
  }

  @Override
  MqttClientConfig getConfig() {
    try {
      Field delegate = Mqtt3ClientConfigView.class.getDeclaredField("delegate");
      delegate.setAccessible(true);
      return (MqttClientConfig) delegate.get(client.getConfig());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot read the MQTT client's configuration", e);
    }
  }

  @Override
  void disconnect() {
    var _ = client.disconnect();
  }

  private static Mqtt3Publish createPublish(Outgoing message) {
    return Mqtt3Publish.builder()
        .topic(message.topic())
        .qos(MqttQos.AT_LEAST_ONCE)
        .payload(message.payload())
        .build();
  }
}
