package dev.penstock.core.connector;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The parts of a {@linkplain Connectors#getDestination destination}. Two emitters share an order if
 * they have {@linkplain #isSameSink the same sink}, unless it {@linkplain #hasStreamPerEmitter has
 * a stream for each}. No code may compare their destinations as text for that.
 *
 * @param resource the type of the sink, and its path, topic or table
 * @param endpoints the normalized scheme, host and port of each server
 */
public record SinkAddress(String resource, Set<String> endpoints) {
  private static final Pattern DESTINATION =
      Pattern.compile("([^:]+)://([^/?]*)/?(.*)", Pattern.DOTALL);

  public static SinkAddress parseDestination(String destination) {
    Matcher parts = DESTINATION.matcher(destination);
    if (!parts.matches()) {
      return new SinkAddress(destination, Set.of(destination));
    }
    String scheme = parts.group(1).toLowerCase(Locale.ROOT);
    return new SinkAddress(
        scheme.replaceFirst("\\+tls$|(?<=http|mqtt)s$", "") + ":/" + parts.group(3),
        Stream.of(parts.group(2).split(",", -1))
            .map(server -> normalizeEndpoint(scheme + "://" + server.toLowerCase(Locale.ROOT)))
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns whether both certainly lead to one sink. */
  public boolean isSameSink(SinkAddress other) {
    return resource.equals(other.resource) && !Collections.disjoint(endpoints, other.endpoints);
  }

  /** Returns keys of which two addresses share one exactly if they are the same sink. */
  public List<String> listSinkKeys() {
    return endpoints.stream().map(endpoint -> endpoint + "/" + resource).toList();
  }

  /**
   * Returns whether the sink receives and acknowledges each emitter's records separately: as a
   * named stream, or as objects of its own.
   */
  public boolean hasStreamPerEmitter() {
    return resource.startsWith("native:") || resource.startsWith("s3:");
  }

  /**
   * Returns whether two destinations name one resource with another scheme or with no host name in
   * common, so that only their user knows whether they are one sink. Two ports of one host are two
   * servers.
   */
  public static boolean isPossibleAlias(String destination, String other) {
    return parseDestination(destination).resource.equals(parseDestination(other).resource)
        && Collections.disjoint(listHosts(destination), listHosts(other));
  }

  /** Returns the scheme and host of each server, as they are written. */
  private static List<String> listHosts(String destination) {
    Matcher parts = DESTINATION.matcher(destination.toLowerCase(Locale.ROOT));
    return parts.matches()
        ? Stream.of(parts.group(2).split(",", -1))
            .map(server -> parts.group(1) + "://" + server.replaceFirst(":\\d+$", ""))
            .toList()
        : List.of(destination);
  }

  private static String normalizeEndpoint(String endpoint) {
    return endpoint
        .replaceFirst("//localhost(?=:|$)", "//127.0.0.1")
        .replaceFirst("^(http:.*):80$|^(https:.*):443$", "$1$2");
  }
}
