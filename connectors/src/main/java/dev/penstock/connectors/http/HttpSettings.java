package dev.penstock.connectors.http;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.Secret;
import dev.penstock.connectors.delivery.StreamSettings;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** The settings of an HTTP sink. {@code headers} holds the literal ones only. */
record HttpSettings(StreamSettings stream, Map<String, String> headers, int maxConnectionCount) {
  private static final Set<String> RESERVED_HEADERS =
      Set.of(
          "host",
          "content-length",
          "content-type",
          "content-encoding",
          "transfer-encoding",
          "connection",
          "expect",
          "upgrade",
          "te");
  private static final Set<String> SECRET_HEADERS =
      Set.of("authorization", "proxy-authorization", "cookie", "x-api-key");

  static HttpSettings read(PropertyReader sink) {
    HttpTarget target = sink.readRequired("url", HttpTarget::parse);
    PropertyReader properties = sink.readObject("headers");
    Map<String, String> headers = new TreeMap<>();
    Map<String, Secret> secrets = new TreeMap<>();
    for (String name : properties.getNames()) {
      String lowerCase = name.toLowerCase(Locale.ROOT);
      JsonNode value = properties.readValue(name);
      if (!name.matches("[\\w!#$%&'*+.^`|~-]+") || RESERVED_HEADERS.contains(lowerCase)) {
        properties.addProblem(name, "Not a header that can be set");
      } else if (lowerCase.equals("authorization") && !sink.readValue("token").isMissingNode()) {
        properties.addProblem(name, "The property token sets this header");
      } else if (value.isObject() || SECRET_HEADERS.contains(lowerCase)) {
        Optional.ofNullable(properties.readSecret(name))
            .ifPresent(secret -> secrets.put(name, secret));
      } else if (value.isString() && value.asString().matches("[ -~]*")) {
        headers.put(name, value.asString());
      } else {
        properties.addProblem(name, "Expected one line of ASCII text, or a reference to a secret");
      }
    }
    return new HttpSettings(
        StreamSettings.read(sink, target != null && target.tls(), secrets),
        headers,
        sink.readInteger("maxConnections", 1, 64, 32));
  }
}
