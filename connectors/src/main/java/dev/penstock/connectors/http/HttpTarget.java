package dev.penstock.connectors.http;

import dev.penstock.client.protocol.Transport;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

/** The parts of a URL. */
public record HttpTarget(
    boolean tls, InetSocketAddress address, String authority, String pathAndQuery) {
  /** Throws {@link IllegalArgumentException}, without quoting a URL that may hold a password. */
  public static HttpTarget parse(String url) {
    URI uri;
    try {
      uri = new URI(new URI(url).toASCIIString());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          "Invalid url: %s at index %d".formatted(e.getReason(), e.getIndex()), e);
    }
    boolean tls = "https".equalsIgnoreCase(uri.getScheme());
    String authority = uri.getRawAuthority();
    if ((!tls && !"http".equalsIgnoreCase(uri.getScheme())) || authority == null) {
      throw new IllegalArgumentException(
          "Expected a url that starts with http://HOST or https://HOST");
    }
    if (authority.contains("@")) {
      throw new IllegalArgumentException(
          "The url must not hold credentials: use token or headers with a secret");
    }
    InetSocketAddress address =
        Transport.parseAddress(
            authority.matches(".*:[0-9]+") ? authority : authority + (tls ? ":443" : ":80"));
    String path = uri.getRawPath().isEmpty() ? "/" : uri.getRawPath();
    return new HttpTarget(
        tls, address, authority, uri.getRawQuery() == null ? path : path + "?" + uri.getRawQuery());
  }
}
