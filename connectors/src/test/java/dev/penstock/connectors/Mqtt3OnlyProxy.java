package dev.penstock.connectors;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards connections to a local broker, and closes those whose CONNECT is in MQTT 5. */
final class Mqtt3OnlyProxy implements AutoCloseable {
  private static final int CONNECT_PREFIX_BYTES = 12;

  /** How many more MQTT 5 connections are closed. */
  final AtomicInteger remainingRefusalCount = new AtomicInteger(Integer.MAX_VALUE);

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  Mqtt3OnlyProxy(int brokerPort) throws IOException {
    var _ =
        threads.submit(() -> {
          while (true) {
            Socket client = listener.accept();
            var _ = threads.submit(() -> forwardConnection(client, brokerPort));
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
      if (new String(prefix, StandardCharsets.ISO_8859_1).contains("MQTT\5")
          && remainingRefusalCount.getAndDecrement() > 0) {
        return 0;
      }
      broker.getOutputStream().write(prefix);
      var _ = threads.submit(() -> client.getInputStream().transferTo(broker.getOutputStream()));
      return broker.getInputStream().transferTo(client.getOutputStream());
    }
  }
}
