package dev.penstock.connectors;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Makes a broker look like one without MQTT 5. */
final class Version3Proxy implements AutoCloseable {
  /** The index of the protocol level in a CONNECT of less than 128 bytes. */
  private static final int LEVEL_INDEX = 8;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

  Version3Proxy(int brokerPort) throws IOException {
    Thread.startVirtualThread(() -> serveConnection(brokerPort));
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void serveConnection(int brokerPort) {
    try (Socket client = listener.accept();
        Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
      Thread.startVirtualThread(() -> serveConnection(brokerPort));
      byte[] start = client.getInputStream().readNBytes(LEVEL_INDEX + 1);
      if (start[LEVEL_INDEX] == 5) {
        client.getOutputStream().write(new byte[] {0x20, 2, 0, 1});
        client.getInputStream().readAllBytes();
      } else {
        broker.getOutputStream().write(start);
        Thread.startVirtualThread(() -> copyBytes(broker, client));
        copyBytes(client, broker);
      }
    } catch (IOException _) {
      // The listener or the connection is closed.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (target) {
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException _) {
      // The other direction has closed the connection.
    }
  }
}
