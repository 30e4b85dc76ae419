package dev.penstock.testing.connector;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Forwards TCP connections to a local port, and can slow down the responses or drop the requests.
 */
final class ThrottledProxy implements AutoCloseable {
  private static final int CHUNK_BYTES = 1024;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

  /** The delay after each KiB of a response. */
  volatile int responseDelayMillis;

  /** Whether to discard requests, as a network partition does. */
  volatile boolean dropsRequests;

  final AtomicInteger droppedByteCount = new AtomicInteger();

  /** How many connections a client has reset after one of its requests was dropped. */
  final AtomicInteger resetCount = new AtomicInteger();

  ThrottledProxy() throws IOException {}

  int getPort() {
    return listener.getLocalPort();
  }

  void start(int targetPort) {
    Thread.startVirtualThread(() -> {
      try (Socket client = listener.accept()) {
        start(targetPort);
        try (Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
          Thread.startVirtualThread(() -> copyBytes(server, client, true));
          copyBytes(client, server, false);
        }
      } catch (IOException _) {
        // The listener is closed, or the target is down.
      }
    });
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void copyBytes(Socket source, Socket target, boolean isResponse) {
    byte[] chunk = new byte[CHUNK_BYTES];
    boolean hasDropped = false;
    try (target) {
      for (int length; (length = source.getInputStream().read(chunk)) > 0; ) {
        if (!isResponse && dropsRequests) {
          hasDropped = true;
          droppedByteCount.addAndGet(length);
          continue;
        }
        target.getOutputStream().write(chunk, 0, length);
        Thread.sleep(isResponse ? responseDelayMillis : 0);
      }
    } catch (IOException | InterruptedException e) {
      // Otherwise the other direction has closed the connection.
      if (hasDropped && "Connection reset".equals(e.getMessage())) {
        resetCount.incrementAndGet();
      }
    }
  }
}
