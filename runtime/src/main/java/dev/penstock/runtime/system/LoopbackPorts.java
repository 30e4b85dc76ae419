package dev.penstock.runtime.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;

/**
 * Chooses TCP ports on 127.0.0.1 for servers that bind them later. Thread-safe.
 *
 * <p>The UDP port of the same number stays bound until this process exits. It excludes other users
 * of this class, in any process, while the server is starting or stopped.
 */
public final class LoopbackPorts {
  /** The range is below the usual ephemeral ports, which outgoing connections take. */
  private static final int MIN_PORT = 10_000;

  private static final int MAX_PORT = 32_767;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  /** Keeps the sockets reachable, since the garbage collector would close them. */
  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

  private LoopbackPorts() {}

  public static int reservePort() {
    return reservePorts(1).getFirst();
  }

  /** Returns {@code count} free ports, scanning upwards from a random one. */
  public static synchronized List<Integer> reservePorts(int count) {
    int rangeSize = MAX_PORT - MIN_PORT + 1;
    int offset = new Random().nextInt(rangeSize);
    List<Integer> ports = new ArrayList<>();
    IntPredicate isEphemeral = readEphemeralRange();
    // Ephemeral ports are used in a second pass, only if there are too few others.
    for (int i = 0; i < 2 * rangeSize && ports.size() < count; i++) {
      int port = MIN_PORT + (offset + i) % rangeSize;
      if (isEphemeral.test(port) == (i >= rangeSize) && tryReserve(port)) {
        ports.add(port);
      }
    }
    if (ports.size() < count) {
      throw new IllegalStateException(
          "Too few free ports: count=%d, minPort=%d, maxPort=%d"
              .formatted(count, MIN_PORT, MAX_PORT));
    }
    return ports;
  }

  /** Some machines extend the range downwards. Only Linux publishes it. */
  private static IntPredicate readEphemeralRange() {
    try {
      String[] bounds =
          Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().strip().split("\\s+", 2);
      int first = Integer.parseInt(bounds[0]);
      int last = Integer.parseInt(bounds[1]);
      return port -> port >= first && port <= last;
    } catch (IOException _) {
      return _ -> false;
    }
  }

  /** Binds UDP first, so that the TCP probe never occupies a port that another process holds. */
  private static boolean tryReserve(int port) {
    try {
      DatagramSocket reservation = new DatagramSocket(port, HOST);
      try {
        new ServerSocket(port, 1, HOST).close();
      } catch (IOException e) {
        reservation.close();
        throw e;
      }
      RESERVATIONS.add(reservation);
      return true;
    } catch (BindException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot reserve port=" + port, e);
    }
  }
}
