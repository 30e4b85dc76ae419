package dev.penstock.connectors.kafka;

import static dev.penstock.connectors.kafka.DecompressionLimit.findField;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.Selector;
import org.jspecify.annotations.Nullable;

/**
 * Checks a permit just before a producer writes a request or a retry to its socket, and otherwise
 * closes the producer. It keeps batches for any time, and has no plugin between them and the
 * network. Closing a socket then discards its unsent bytes, which the kernel would otherwise
 * deliver when a network partition ends. Runs on the producer's I/O thread.
 */
final class SendFence implements InvocationHandler {
  private static final Field SENDER = findField(KafkaProducer.class, "sender");
  private static final Field CLIENT = findField(Sender.class, "client");

  private static final Field SELECTOR = findField(NetworkClient.class, "selector");

  private final KafkaProducer<?, ?> producer;
  private final Object client;
  private final BooleanSupplier permitCheck;
  private boolean hasUnwrittenRequest;

  private SendFence(KafkaProducer<?, ?> producer, Object client, BooleanSupplier permitCheck) {
    this.producer = producer;
    this.client = client;
    this.permitCheck = permitCheck;
  }

  /** Must precede the first message of {@code producer}. */
  static void installFence(KafkaProducer<?, ?> producer, BooleanSupplier permitCheck) {
    try {
      Object sender = SENDER.get(producer);
      CLIENT.set(
          sender,
          Proxy.newProxyInstance(
              KafkaClient.class.getClassLoader(),
              new Class<?>[] {KafkaClient.class},
              new SendFence(producer, CLIENT.get(sender), permitCheck)));
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot fence a Kafka producer", e);
    }
  }

  /** {@code send} only queues a request, which the next {@code poll} writes. */
  @Override
  public @Nullable Object invoke(Object proxy, Method method, @Nullable Object[] arguments)
      throws Throwable {
    if (method.getName().equals("send")) {
      hasUnwrittenRequest = true;
      disableLinger((ClientRequest) Objects.requireNonNull(arguments[0]));
    } else if (method.getName().equals("poll") && hasUnwrittenRequest) {
      if (!permitCheck.getAsBoolean()) {
        producer.close(Duration.ZERO);
        return List.of();
      }
      hasUnwrittenRequest = false;
    }
    try {
      return method.invoke(client, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  private void disableLinger(ClientRequest request) throws IllegalAccessException {
    KafkaChannel channel = ((Selector) SELECTOR.get(client)).channel(request.destination());
    try {
      if (channel != null) {
        ((SocketChannel) channel.selectionKey().channel())
            .setOption(StandardSocketOptions.SO_LINGER, 0);
      }
    } catch (IOException _) {
      // The socket is closed, so the request fails.
    }
  }
}
