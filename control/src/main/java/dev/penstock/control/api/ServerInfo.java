package dev.penstock.control.api;

import dev.penstock.core.ShardSlots;
import dev.penstock.protocol.Release;
import dev.penstock.runtime.ShardAddresses;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What a server declares about itself.
 *
 * @param zone its failure domain; empty if it shares one with no other server
 * @param addresses its advertised addresses by protocol, opaque to the control plane
 * @param release its build; release 0.1.0 stored none
 * @param extraShardCount the shards of its data plane after the first
 */
public record ServerInfo(
    String name,
    boolean control,
    boolean data,
    String zone,
    Map<String, String> addresses,
    Release release,
    int extraShardCount) {
  /** The key of the server-to-server {@code host:port}. */
  public static final String PEER_ADDRESS = "peer";

  /** The key of the HTTP API's base URL. */
  public static final String HTTP_ADDRESS = "http";

  /** The key of the native protocol's {@code host:port}. */
  public static final String NATIVE_ADDRESS = "native";

  /** The order of names on the placement ring. It follows their hashes, which mixes the zones. */
  public static final Comparator<String> RING_ORDER =
      Comparator.comparingInt((String name) -> name.hashCode() * 0x9E3779B9)
          .thenComparing(Comparator.naturalOrder());

  public ServerInfo {
    addresses = Collections.unmodifiableMap(new TreeMap<>(addresses));
    release = Objects.requireNonNullElse(release, Release.UNRECORDED);
  }

  /** Describes a server of this build. */
  public ServerInfo(
      String name, boolean control, boolean data, String zone, Map<String, String> addresses) {
    this(name, control, data, zone, addresses, Release.CURRENT, 0);
  }

  public ServerInfo withShardCount(int count) {
    return new ServerInfo(name, control, data, zone, addresses, release, count - 1);
  }

  public int getShardCount() {
    return extraShardCount + 1;
  }

  public List<String> listShardAddresses() {
    return IntStream.range(0, getShardCount())
        .mapToObj(index -> ShardAddresses.formatAddress(name, index))
        .toList();
  }

  /** Returns the address of the shard that runs a log or task on this server. */
  public String getShardAddress(long id) {
    return ShardAddresses.formatAddress(name, ShardSlots.selectShard(id, getShardCount()));
  }
}
