package dev.penstock.connectors.mqtt;

import com.hivemq.client.internal.mqtt.MqttClientConfig;
import com.hivemq.client.mqtt.MqttClient;
import com.hivemq.client.mqtt.MqttClientBuilder;
import com.hivemq.client.mqtt.MqttClientExecutorConfig;
import com.hivemq.client.mqtt.MqttClientSslConfig;
import com.hivemq.client.mqtt.exceptions.MqttDecodeException;
import com.hivemq.client.mqtt.lifecycle.MqttClientConnectedContext;
import com.hivemq.client.mqtt.mqtt3.exceptions.Mqtt3SubAckException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5SubAckException;
import com.hivemq.client.rx.FlowableWithSingle;
import dev.penstock.client.protocol.HostAddresses;
import dev.penstock.connectors.session.AccessSettings.Credentials;
import dev.penstock.connectors.session.PacketHeader;
import io.netty.channel.Channel;
import io.reactivex.Flowable;
import io.reactivex.Single;
import io.reactivex.disposables.Disposable;
import io.reactivex.schedulers.Schedulers;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One network connection to a broker, with an I/O thread of its own. It never reconnects. The
 * subclasses adapt the client library's two protocol versions.
 */
abstract class MqttLink implements Closeable {
  static final int KEEP_ALIVE_SECONDS = 30;
  private static final long CLOSE_TIMEOUT_SECONDS = 5;
  private static final String UNUSED_FILTER = "penstock/unused";

  /** A received message; {@code acknowledger} sends its PUBACK, from any thread. */
  record Received(Object topic, byte[] payload, PacketHeader header, Runnable acknowledger) {}

  /** A message to publish at QoS 1. */
  record Outgoing(long keyHash, String topic, byte[] payload) {}

  final ReceptionGate receptionGate = new ReceptionGate();
  private final CompletableFuture<Throwable> disconnection = new CompletableFuture<>();
  private final Map<Integer, Runnable> releasesByPacketId = new ConcurrentHashMap<>();
  private final CompletableFuture<Channel> channel = new CompletableFuture<>();
  private CompletableFuture<Boolean> connection = new CompletableFuture<>();

  static MqttLink create(MqttSettings settings, String clientId, Credentials credentials)
      throws IOException {
    InetSocketAddress address = HostAddresses.resolveAddress(settings.address());
    // The library keeps one event loop per executor, and a lambda without captures is a singleton.
    Executor threadFactory =
        task -> Thread.ofPlatform().daemon().name("penstock-mqtt-io-" + clientId).start(task);
    MqttClientBuilder builder =
        MqttClient.builder()
            .identifier(clientId)
            .serverAddress(address)
            .executorConfig(
                MqttClientExecutorConfig.builder()
                    .nettyExecutor(threadFactory)
                    .nettyThreads(1)
                    .applicationScheduler(Schedulers.from(Runnable::run))
                    .build());
    if (settings.access().tls().enabled()) {
      builder =
          builder.sslConfig(
              MqttClientSslConfig.builder()
                  .trustManagerFactory(credentials.tls().createTrustManagers())
                  .keyManagerFactory(credentials.tls().createKeyManagers())
                  .build());
    }
    String username = settings.access().username();
    byte[] password = credentials.password().getBytes(StandardCharsets.UTF_8);
    MqttLink link =
        settings.isVersion5()
            ? new Mqtt5Link(builder, username, password)
            : new Mqtt3Link(builder, username, password);
    if (credentials.tls().clientCertificate() != null) {
      // The library's own context would use BoringSSL, which presents no EdDSA certificate.
      link.getConfig().setCurrentSslContext(credentials.tls().createNettyContext());
    }
    var _ =
        link.disconnection.thenRun(() -> {
          if (!link.channel.isDone()) {
            HostAddresses.reportFailure(address);
          }
        });
    return link;
  }

  /**
   * Connects with a persistent session, and completes with whether the broker had it.
   *
   * @param receiver takes messages on the I/O thread
   */
  final CompletableFuture<Boolean> connect(Consumer<Received> receiver) {
    // The library acknowledges messages that have no receiver, so ours spans the whole connection.
    Disposable reception =
        receiveMessages()
            .map(this::attachRelease)
            .subscribe(receiver::accept, this::onDisconnected);
    var _ = disconnection.thenRun(reception::dispose);
    connection = startConnection(true);
    return connection;
  }

  /**
   * Must precede {@link #connect}. Queued messages could block the I/O thread before it has written
   * a SUBSCRIBE.
   */
  final void pauseReadingAfterConnection() {
    var _ = channel.thenAccept(connected -> connected.config().setAutoRead(false));
  }

  /** Reads again, through the {@link #receptionGate}, once the earlier requests are written. */
  final void resumeReading() {
    var _ =
        channel.thenAccept(connected ->
            connected
                .eventLoop()
                .execute(() -> {
                  receptionGate.enableGate();
                  connected.config().setAutoRead(true);
                }));
  }

  final void installRewriter(MqttClientConnectedContext context) {
    channel.complete(PublishRewriter.getChannel(context));
    PublishRewriter.installHandler(context, releasesByPacketId, receptionGate);
  }

  /** Makes the acknowledgement of {@code message} release the memory that was reserved for it. */
  private Received attachRelease(Received message) {
    Runnable release = releasesByPacketId.remove(message.header().packetId());
    Runnable acknowledger = message.acknowledger();
    return release == null
        ? message
        : new Received(
            message.topic(),
            message.payload(),
            message.header(),
            () -> {
              release.run();
              acknowledger.run();
            });
  }

  /** Connects without a session. */
  final CompletableFuture<Boolean> startTransientConnection() {
    connection = startConnection(false);
    return connection;
  }

  /** Returns an id that no session has. Every broker must accept 23 letters and digits. */
  static String generateClientId() {
    return "penstock" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong(), 15);
  }

  static boolean hasDecodeError(@Nullable Throwable failure, String messagePart) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof MqttDecodeException
          && String.valueOf(cause.getMessage()).contains(messagePart)) {
        return true;
      }
    }
    return false;
  }

  final boolean isDisconnected() {
    return disconnection.isDone();
  }

  /** Throws the cause if the connection has ended. */
  final void checkConnected() throws IOException {
    if (isDisconnected()) {
      throw new IOException(
          "The connection to the MQTT broker ended", ReasonCodes.addReason(disconnection.join()));
    }
  }

  /**
   * Returns {@code answer}, which the library would keep pending for a session's next connection.
   */
  final <T> CompletableFuture<T> failOnDisconnection(CompletableFuture<T> answer) {
    var _ = disconnection.thenAccept(answer::completeExceptionally);
    return answer;
  }

  /**
   * Cancels the request at a disconnection, since it would keep the library's event loop and its
   * thread.
   */
  final <T> CompletableFuture<T> sendRequest(Single<T> request) {
    CompletableFuture<T> answer = failOnDisconnection(new CompletableFuture<>());
    Disposable pending = request.subscribe(answer::complete, answer::completeExceptionally);
    var _ = answer.whenComplete((_, _) -> pending.dispose());
    return answer;
  }

  /** A subscription of a persistent session would keep the event loop too. */
  final CompletableFuture<?> watchUntilDisconnection(
      FlowableWithSingle<Optional<ByteBuffer>, ?> payloads, Consumer<byte[]> payloadReceiver) {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    Disposable reception =
        payloads
            .doOnSingle(_ -> answer.complete(true))
            .subscribe(
                payload -> payloadReceiver.accept(PublishRewriter.readPayload(payload)),
                failure -> {
                  if (failure instanceof Mqtt5SubAckException
                      || failure instanceof Mqtt3SubAckException) {
                    answer.complete(false);
                  }
                });
    var _ = disconnection.thenRun(reception::dispose);
    return failOnDisconnection(answer);
  }

  /** Completes when the broker has read every earlier packet of this link. */
  final CompletableFuture<?> startRoundTrip() {
    return unsubscribe(List.of(UNUSED_FILTER));
  }

  /** The library would wait forever for a broker that does not read the DISCONNECT. */
  @Override
  public final void close() {
    receptionGate.close();
    var _ =
        connection
            .thenRun(this::disconnect)
            .thenCompose(_ -> getDisconnection().orTimeout(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS))
            .whenComplete((_, failure) -> {
              if (failure != null && channel.isDone()) {
                var _ = channel.join().close();
              }
            });
  }

  /** Returns a new future that completes when the connection has ended. */
  final CompletableFuture<Throwable> getDisconnection() {
    return disconnection.copy();
  }

  final void onDisconnected(Throwable cause) {
    disconnection.complete(cause);
  }

  /**
   * Sends one SUBSCRIBE, and fails unless the broker grants QoS 1 for every filter.
   *
   * @param needsRetained whether to request retained messages, which MQTT 3.1.1 always sends
   */
  abstract CompletableFuture<?> subscribe(List<String> filters, boolean needsRetained);

  /** Sends one UNSUBSCRIBE. */
  abstract CompletableFuture<?> unsubscribe(List<String> filters);

  static RuntimeException createSubscriptionFailure(String filter, String reason) {
    return new IllegalStateException(
        "The broker did not grant QoS 1 for the filter %s: %s".formatted(filter, reason));
  }

  /** Subscribes at QoS 0, with the retained message. Completes with the answer, also a refusal. */
  abstract CompletableFuture<?> watchTopic(String topic, Consumer<byte[]> payloadReceiver);

  /** Disconnects and ends the session, unless another connection has it. 3.1.1 cannot end one. */
  abstract CompletableFuture<?> tryEndSession();

  /**
   * Publishes each key's messages in order. Completes once all are acknowledged, or at the first
   * failure.
   *
   * @param needsSubscriber whether it is a failure if the broker reports that nobody subscribes
   */
  final CompletableFuture<Boolean> publishMessages(
      List<Outgoing> messages, boolean needsSubscriber) {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    var _ =
        publishStream(messages, needsSubscriber, outcome::isDone)
            .subscribe(
                error -> error.ifPresent(outcome::completeExceptionally),
                outcome::completeExceptionally,
                () -> outcome.complete(true));
    return outcome;
  }

  /** Emits, for each message, the error with which the broker or the library refused it. */
  abstract Flowable<Optional<Throwable>> publishStream(
      List<Outgoing> messages, boolean needsSubscriber, BooleanSupplier isAborted);

  /** Returns whether {@code failure} is a CONNACK that refuses the credentials. */
  abstract boolean isAccessDenied(@Nullable Throwable failure);

  /** Returns whether {@code failure} says that a message itself is invalid. */
  abstract boolean isRejection(@Nullable Throwable failure);

  abstract MqttClientConfig getConfig();

  abstract Flowable<Received> receiveMessages();

  abstract CompletableFuture<Boolean> startConnection(boolean persistent);

  abstract void disconnect();
}
