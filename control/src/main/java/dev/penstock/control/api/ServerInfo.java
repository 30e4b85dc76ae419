package dev.penstock.control.api;

import dev.penstock.protocol.Release;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What a server declares about itself.
 *
 * @param zone its failure domain; empty if it shares one with no other server
 * @param addresses its advertised addresses by protocol, opaque to the control plane
 * @param release its build; release 0.1.0 stored none
 */
public record ServerInfo(
    String name,
    boolean control,
    boolean data,
    String zone,
    Map<String, String> addresses,
    Release release) {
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
    this(name, control, data, zone, addresses, Release.CURRENT);
  }
}
