package dev.penstock.client.protocol;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Chooses among the addresses of a host name. A connection that fails makes later ones use the next
 * address, so the caller's retries try each in turn and stay with the one that works. Thread-safe.
 */
public final class HostAddresses {
  private static final int MAX_ENDPOINT_COUNT = 4096;

  /** By {@code host:port}. */
  private static final Map<String, InetAddress> LAST_FAILED = new ConcurrentHashMap<>();

  private HostAddresses() {}

  /** Returns the address to connect to, which keeps the host name. It may block. */
  public static InetSocketAddress resolveAddress(InetSocketAddress endpoint)
      throws UnknownHostException {
    return chooseAddress(endpoint, List.of(InetAddress.getAllByName(endpoint.getHostString())));
  }

  /** Reports that a result of {@link #resolveAddress} did not accept a connection. */
  public static void reportFailure(InetSocketAddress resolved) {
    reportFailure(resolved, resolved.getAddress());
  }

  /** Reports that {@code address} did not serve a connection to {@code endpoint}. */
  public static void reportFailure(InetSocketAddress endpoint, InetAddress address) {
    if (LAST_FAILED.size() >= MAX_ENDPOINT_COUNT) {
      LAST_FAILED.clear();
    }
    LAST_FAILED.put(formatKey(endpoint), address);
  }

  /** Name servers rotate their answers, so the addresses are tried in sorted order. */
  static InetSocketAddress chooseAddress(InetSocketAddress endpoint, List<InetAddress> addresses) {
    InetAddress failed = LAST_FAILED.get(formatKey(endpoint));
    List<InetAddress> sorted =
        addresses.stream()
            .distinct()
            .sorted(Comparator.comparing(InetAddress::getHostAddress))
            .toList();
    int index = failed == null ? -1 : sorted.indexOf(failed);
    return new InetSocketAddress(
        index < 0 ? addresses.getFirst() : sorted.get((index + 1) % sorted.size()),
        endpoint.getPort());
  }

  private static String formatKey(InetSocketAddress endpoint) {
    return endpoint.getHostString() + ":" + endpoint.getPort();
  }
}
