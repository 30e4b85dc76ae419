package dev.penstock.connectors;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards connections to a local broker, and closes those whose CONNECT is in MQTT 5. */
final class Mqtt3OnlyProxy implements AutoCloseable {
  private static final int CONNECT_PREFIX_BYTES = 12;

  /** How many more MQTT 5 connections are closed. */
  final AtomicInteger remainingRefusalCount = new AtomicInteger(Integer.MAX_VALUE);

  /** How many more of the other MQTT 5 connections are closed at the packet after the CONNECT. */
  final AtomicInteger remainingInterruptionCount = new AtomicInteger();

  /** A connection for which no permit is left is closed. */
  final Semaphore connectionPermits = new Semaphore(Integer.MAX_VALUE);

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  Mqtt3OnlyProxy(int brokerPort) throws IOException {
    var _ =
        threads.submit(() -> {
          while (true) {
            Socket client = listener.accept();
            if (connectionPermits.tryAcquire()) {
              var _ = threads.submit(() -> forwardConnection(client, brokerPort));
            } else {
              client.close();
            }
          }
        });
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  private long forwardConnection(Socket client, int brokerPort) throws IOException {
    try (client;
        Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
      byte[] prefix = client.getInputStream().readNBytes(CONNECT_PREFIX_BYTES);
      boolean isVersion5 = new String(prefix, StandardCharsets.ISO_8859_1).contains("MQTT\5");
      if (isVersion5 && remainingRefusalCount.getAndDecrement() > 0) {
        return 0;
      }
      broker.getOutputStream().write(prefix);
      var _ =
          threads.submit(() -> {
            try (client) {
              return broker.getInputStream().transferTo(client.getOutputStream());
            }
          });
      if (isVersion5 && remainingInterruptionCount.getAndDecrement() > 0) {
        int unreadBytes = 2 + prefix[1] - prefix.length;
        broker.getOutputStream().write(client.getInputStream().readNBytes(unreadBytes));
        return client.getInputStream().read();
      }
      return client.getInputStream().transferTo(broker.getOutputStream());
    } finally {
      connectionPermits.release();
    }
  }
}
