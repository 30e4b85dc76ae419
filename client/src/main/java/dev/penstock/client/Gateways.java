package dev.penstock.client;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the server that takes a producer's small requests for all partitions: one of the
 * primaries, or while that has no connection, a standby that holds another replica. So a failover
 * waits for no handshake. Confined to the producer's I/O thread.
 */
final class Gateways {
  /** A missing connection opens after a random delay in this range, which spreads handshakes. */
  private static final long MIN_CONNECT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_CONNECT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<InetSocketAddress, ServerConnection> connections;
  private final int partitionSeed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  /** The other primaries come first, because they already forward to each other. */
  private final SequencedSet<InetSocketAddress> candidates = new LinkedHashSet<>();

  private @Nullable InetSocketAddress preferred;
  private @Nullable Long connectNanos;

  Gateways(Map<InetSocketAddress, ServerConnection> connections) {
    this.connections = connections;
  }

  /**
   * Applies a layout. Its {@code source} has just answered, so it is the first candidate, unless it
   * has given up its partitions and so may be about to stop.
   */
  void setServers(
      InetSocketAddress source,
      List<InetSocketAddress> primaries,
      List<InetSocketAddress> replicas) {
    boolean hasSourceResigned = source.equals(preferred) && !primaries.contains(source);
    preferred = primaries.get(partitionSeed % primaries.size());
    candidates.clear();
    for (List<InetSocketAddress> servers : List.of(primaries, replicas)) {
      List<InetSocketAddress> shuffled = new ArrayList<>(servers);
      Collections.shuffle(shuffled, ThreadLocalRandom.current());
      candidates.addAll(shuffled);
    }
    if (candidates.contains(source) && hasSourceResigned) {
      candidates.addLast(source);
    } else if (candidates.contains(source)) {
      candidates.addFirst(source);
    }
    candidates.remove(preferred);
  }

  InetSocketAddress selectGateway() {
    return Objects.requireNonNullElse(findConnectedServer(null), Objects.requireNonNull(preferred));
  }

  /** Returns a server other than {@code excluded} whose handshake has succeeded, or null. */
  @Nullable InetSocketAddress findConnectedServer(@Nullable InetSocketAddress excluded) {
    if (isReady(preferred) && !Objects.equals(preferred, excluded)) {
      return preferred;
    }
    for (InetSocketAddress candidate : candidates) {
      if (isReady(candidate) && !candidate.equals(excluded)) {
        return candidate;
      }
    }
    return null;
  }

  /** Returns the candidate whose connection stays open, or null if none has a connection. */
  @Nullable InetSocketAddress findStandby() {
    InetSocketAddress connected = findConnectedServer(preferred);
    return connected != null
        ? connected
        : candidates.stream().filter(connections::containsKey).findFirst().orElse(null);
  }

  /** Returns the server to connect to now, or null. Called periodically while requests are sent. */
  @Nullable InetSocketAddress pollDueConnection(long nowNanos) {
    boolean hasPreferred = preferred == null || connections.containsKey(preferred);
    if (hasPreferred && (candidates.isEmpty() || findStandby() != null)) {
      connectNanos = null;
    } else if (connectNanos == null) {
      connectNanos =
          nowNanos
              + ThreadLocalRandom.current()
                  .nextLong(MIN_CONNECT_DELAY_NANOS, MAX_CONNECT_DELAY_NANOS);
    } else if (nowNanos - connectNanos >= 0) {
      connectNanos = null;
      if (!hasPreferred) {
        return preferred;
      }
      // If this candidate is down, the next attempt uses another.
      candidates.addLast(candidates.removeFirst());
      return candidates.getLast();
    }
    return null;
  }

  private boolean isReady(@Nullable InetSocketAddress address) {
    ServerConnection connection = connections.get(address);
    return connection != null && connection.isReady();
  }
}
