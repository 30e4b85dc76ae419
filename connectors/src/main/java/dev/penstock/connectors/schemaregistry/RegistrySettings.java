package dev.penstock.connectors.schemaregistry;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.Secret;
import dev.penstock.connectors.http.HttpTarget;
import dev.penstock.connectors.tls.TlsSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source's {@code schemaRegistry}.
 *
 * @param url has no trailing slash
 * @param messageIndexes how producers number nested Protobuf messages, or empty if that is unknown
 */
public record RegistrySettings(
    String url,
    TlsSettings tls,
    String username,
    @Nullable Secret password,
    @Nullable Secret token,
    String messageIndexes) {
  /** The formats of registered schemas. */
  public static final List<String> FORMATS = List.of("avro", "protobuf", "json");

  /** Returns null if {@code source} has no registry. */
  public static @Nullable RegistrySettings read(PropertyReader source) {
    if (source.readValue("schemaRegistry").isMissingNode()) {
      return null;
    }
    PropertyReader properties = source.readObject("schemaRegistry");
    HttpTarget target = properties.readRequired("url", HttpTarget::parse);
    RegistrySettings settings =
        new RegistrySettings(
            properties.readValue("url").asString("").replaceFirst("/$", ""),
            TlsSettings.read(properties, target != null && target.tls()),
            properties.readName("username", ""),
            properties.readSecret("password"),
            properties.readSecret("token"),
            properties.readChoice("messageIndexes", List.of("declared", "descriptor"), ""));
    settings.tls.validateTrust(properties);
    if (settings.url.matches(".*[?#,].*")) {
      properties.addProblem("url", "Expected one url, without a query or fragment");
    }
    if (settings.username.isEmpty() != (settings.password == null)) {
      properties.addProblem("username", "Expected both username and password, or neither");
    } else if (settings.password != null && settings.token != null) {
      properties.addProblem("token", "Expected either a token or a password");
    }
    properties.refuseUnreadProperties();
    return settings;
  }
}
