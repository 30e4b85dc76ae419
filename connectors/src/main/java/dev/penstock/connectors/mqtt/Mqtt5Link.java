package dev.penstock.connectors.mqtt;

import com.hivemq.client.internal.mqtt.MqttClientConfig;
import com.hivemq.client.mqtt.MqttClientBuilder;
import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.datatypes.MqttTopicFilter;
import com.hivemq.client.mqtt.exceptions.MqttEncodeException;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5ClientBuilder;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5ConnAckException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5PubAckException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5SubAckException;
import com.hivemq.client.mqtt.mqtt5.message.connect.Mqtt5Connect;
import com.hivemq.client.mqtt.mqtt5.message.connect.connack.Mqtt5ConnAck;
import com.hivemq.client.mqtt.mqtt5.message.connect.connack.Mqtt5ConnAckReasonCode;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5PublishResult;
import com.hivemq.client.mqtt.mqtt5.message.publish.puback.Mqtt5PubAckReasonCode;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.Mqtt5RetainHandling;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.Mqtt5Subscription;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.suback.Mqtt5SubAckReasonCode;
import dev.penstock.connectors.session.MessageFilter;
import io.reactivex.Flowable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection in MQTT 5. */
final class Mqtt5Link extends MqttLink {
  /**
   * The library omits the protocol's default of 65,535, and Mosquitto then sends only 20 messages
   * ahead and drops what its queue cannot hold. A low value is no option, because Mosquitto 2.0.11
   * exceeds it and the library disconnects. TCP applies the backpressure instead.
   */
  private static final int RECEIVE_MAXIMUM = MessageFilter.MAX_REDELIVERY_DISTANCE;

  /** Mosquitto 1.6 answers a message above its message_size_limit with the last of these. */
  private static final List<Mqtt5PubAckReasonCode> REJECTIONS =
      List.of(
          Mqtt5PubAckReasonCode.TOPIC_NAME_INVALID,
          Mqtt5PubAckReasonCode.PAYLOAD_FORMAT_INVALID,
          Mqtt5PubAckReasonCode.IMPLEMENTATION_SPECIFIC_ERROR);

  private final Mqtt5AsyncClient client;

  Mqtt5Link(MqttClientBuilder common, String username, byte[] password) {
    Mqtt5ClientBuilder builder =
        common
            .useMqttVersion5()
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
                        Mqtt5Subscription.builder()
                            .topicFilter(filter)
                            .qos(MqttQos.AT_LEAST_ONCE)
                            .retainHandling(
                                needsRetained
                                    ? Mqtt5RetainHandling.SEND
                                    : Mqtt5RetainHandling.DO_NOT_SEND)
                            .build()))
            .applySubscribe();
    return sendRequest(request)
        .exceptionallyCompose(failure ->
            failure instanceof Mqtt5SubAckException refusal
                    && refusal.getMqttMessage().getReasonCodes().size() == filters.size()
                ? CompletableFuture.completedFuture(refusal.getMqttMessage())
                : CompletableFuture.failedFuture(failure))
        .thenAccept(ack -> {
          for (int index = 0; index < filters.size(); index++) {
            var code = ack.getReasonCodes().get(index);
            if (code != Mqtt5SubAckReasonCode.GRANTED_QOS_1) {
              throw createSubscriptionFailure(
                  filters.get(index), ReasonCodes.formatReason(code, ack.getReasonString()));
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
            .mapBoth(Mqtt5Publish::getPayload, ack -> ack),
        payloadReceiver);
  }

  @Override
  CompletableFuture<?> unsubscribe(List<String> filters) {
    return sendRequest(
            client
                .toRx()
                .unsubscribeWith()
                .addTopicFilters(filters.stream().map(MqttTopicFilter::of))
                .applyUnsubscribe())
        .exceptionallyCompose(
            failure -> CompletableFuture.failedFuture(ReasonCodes.addReason(failure)));
  }

  /** A broker may refuse a message and accept the next, so a key has one message in flight. */
  @Override
  Flowable<Optional<Throwable>> publishStream(
      List<Outgoing> messages, boolean needsSubscriber, BooleanSupplier isAborted) {
    KeySequencer<Mqtt5Publish> sequencer = new KeySequencer<>(messages, Mqtt5Link::createPublish);
    return client
        .toRx()
        .publish(sequencer.getReadyMessages().takeWhile(_ -> !isAborted.getAsBoolean()))
        .map(result -> {
          Optional<Throwable> error = findError(result, needsSubscriber);
          if (error.isPresent()) {
            // The next write must see the disconnection, or it could fail with the same cause.
            error.filter(Mqtt5Link::isInvalidPubAckCode).ifPresent(this::onDisconnected);
            sequencer.abort();
          } else {
            sequencer.acknowledgeMessage(result.getPublish());
          }
          return error;
        });
  }

  @Override
  boolean isAccessDenied(@Nullable Throwable failure) {
    return failure instanceof Mqtt5ConnAckException refusal
        && List.of(
                Mqtt5ConnAckReasonCode.BAD_USER_NAME_OR_PASSWORD,
                Mqtt5ConnAckReasonCode.NOT_AUTHORIZED)
            .contains(refusal.getMqttMessage().getReasonCode());
  }

  @Override
  boolean isRejection(@Nullable Throwable failure) {
    return failure instanceof MqttEncodeException
        || isInvalidPubAckCode(failure)
        || (failure instanceof Mqtt5PubAckException refusal
            && REJECTIONS.contains(refusal.getMqttMessage().getReasonCode()));
  }

  @Override
  Flowable<Received> receiveMessages() {
    return client
        .toRx()
        .publishes(MqttGlobalPublishFilter.ALL, true)
        .map(next ->
            new Received(
                next.getTopic(),
                PublishRewriter.readPayload(next.getPayload()),
                PublishRewriter.readHeader(next.getPayload()),
                next::acknowledge));
  }

  @Override
  CompletableFuture<Boolean> startConnection(boolean persistent) {
    // The library assigns a topic alias even to a message that it cannot encode. The broker would
    // resolve that alias to its previous topic, so aliases are disabled.
    return client
        .connectWith()
        .restrictions()
        .receiveMaximum(RECEIVE_MAXIMUM)
        .sendTopicAliasMaximum(0)
        .applyRestrictions()
        .keepAlive(KEEP_ALIVE_SECONDS)
        .cleanStart(!persistent)
        .sessionExpiryInterval(persistent ? Mqtt5Connect.NO_SESSION_EXPIRY : 0)
        .send()
        .thenApply(Mqtt5ConnAck::isSessionPresent);
  }

  @Override
  CompletableFuture<?> tryEndSession() {
    return client.disconnectWith().sessionExpiryInterval(0).send();
  }

  @Override
  MqttClientConfig getConfig() {
    return (MqttClientConfig) client.getConfig();
  }

  @Override
  void disconnect() {
    var _ = client.disconnect();
  }

  /**
   * Mosquitto 2.0 answers a message above its message_size_limit with 0x95 (Packet too large). A
   * PUBACK must not have that code, so the library disconnects and fails every message in flight.
   */
  private static boolean isInvalidPubAckCode(@Nullable Throwable failure) {
    return hasDecodeError(failure, "PUBACK: wrong reason code");
  }

  private static Optional<Throwable> findError(Mqtt5PublishResult result, boolean needsSubscriber) {
    if (needsSubscriber
        && result instanceof Mqtt5PublishResult.Mqtt5Qos1Result answered
        && answered.getPubAck().getReasonCode() == Mqtt5PubAckReasonCode.NO_MATCHING_SUBSCRIBERS) {
      return Optional.of(
          new IOException(
              "The broker has no subscriber for topic=%s; set allowNoSubscriber to discard such records"
                  .formatted(result.getPublish().getTopic())));
    }
    return result.getError();
  }

  private static Mqtt5Publish createPublish(Outgoing message) {
    return Mqtt5Publish.builder()
        .topic(message.topic())
        .qos(MqttQos.AT_LEAST_ONCE)
        .payload(message.payload())
        .build();
  }
}
