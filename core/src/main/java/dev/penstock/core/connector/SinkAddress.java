package dev.penstock.core.connector;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The parts of a {@linkplain Connectors#getDestination destination}.
 *
 * @param resource the type of the sink, and its path, topic or table
 * @param endpoints the normalized scheme, host and port of each server
 */
public record SinkAddress(String resource, Set<String> endpoints) {
  private static final Pattern DESTINATION =
      Pattern.compile("([^:]+)://([^/?]*)/?(.*)", Pattern.DOTALL);
  private static final Pattern ENDPOINT =
      Pattern.compile("(?<scheme>[^:]+)://(?<host>.+?)(?<port>:\\d+|)");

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

  /**
   * Returns whether the sink receives and acknowledges each emitter's records as a named stream.
   */
  public boolean hasStreamPerEmitter() {
    return resource.startsWith("native:");
  }

  /**
   * Returns whether both may be one sink under another host name or scheme. Two ports of one host
   * are two servers.
   */
  public boolean isPossibleAlias(SinkAddress other) {
    return resource.equals(other.resource) && Collections.disjoint(listHosts(), other.listHosts());
  }

  /**
   * Returns whether both are {@linkplain #isPossibleAlias possible aliases} whose hosts have a
   * common network address, and either the same scheme and port or another scheme and port.
   */
  public boolean isResolvedAlias(SinkAddress other, Function<String, Set<?>> resolveHost) {
    return isPossibleAlias(other)
        && endpoints.stream()
            .anyMatch(first ->
                other.endpoints.stream()
                    .anyMatch(second -> isOneServer(first, second, resolveHost)));
  }

  private static boolean isOneServer(
      String firstEndpoint, String secondEndpoint, Function<String, Set<?>> resolveHost) {
    Matcher first = ENDPOINT.matcher(firstEndpoint);
    Matcher second = ENDPOINT.matcher(secondEndpoint);
    return first.matches()
        && second.matches()
        && canBothAnswer(first, second)
        && (first.group("host").equals(second.group("host"))
            || !Collections.disjoint(
                resolveHost.apply(first.group("host")), resolveHost.apply(second.group("host"))));
  }

  /** One port speaks one scheme. An empty port is the default of its scheme. */
  private static boolean canBothAnswer(Matcher first, Matcher second) {
    boolean isSamePort = first.group("port").equals(second.group("port"));
    return first.group("scheme").equals(second.group("scheme"))
        ? isSamePort
        : !isSamePort || first.group("port").isEmpty();
  }

  private List<String> listHosts() {
    return endpoints.stream().map(endpoint -> endpoint.replaceFirst(":\\d+$", "")).toList();
  }

  private static String normalizeEndpoint(String endpoint) {
    return endpoint
        .replaceFirst("//localhost(?=:|$)", "//127.0.0.1")
        .replaceFirst("^(http:.*):80$|^(https:.*):443$", "$1$2");
  }
}
