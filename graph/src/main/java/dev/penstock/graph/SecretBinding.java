package dev.penstock.graph;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The use of one secret by a sink or a source.
 *
 * @param property the path of the reference, such as {@code headers.Cookie}
 * @param endpoint the properties that determine who receives the secret and what it gives access to
 */
public record SecretBinding(String property, JsonNode reference, JsonNode endpoint) {
  private static final String SUBSCRIPTION_PROPERTY = "subscription";
  private static final List<String> ENDPOINT_PROPERTIES =
      List.of(
          "type",
          "url",
          "address",
          "endpoint",
          "bucket",
          "prefix",
          "accessKeyId",
          "brokers",
          "tls",
          "trustedCertificates",
          "username",
          "sasl",
          "database",
          "schema",
          "table",
          "topic",
          "topics");

  /** Returns the bindings of a valid node definition; none for null. */
  public static List<SecretBinding> findInDefinition(@Nullable String definitionJson) {
    if (definitionJson == null) {
      return List.of();
    }
    JsonNode definition = GraphJson.MAPPER.readTree(definitionJson);
    return Stream.of("sink", "source")
        .flatMap(name -> findInConnector(definition.path(name)).stream())
        .toList();
  }

  /** Returns the bindings of a valid {@code sink} or {@code source}. */
  public static List<SecretBinding> findInConnector(JsonNode connector) {
    Map<String, JsonNode> values = new TreeMap<>();
    connector.forEachEntry(values::put);
    values.remove("headers");
    connector.path("headers").forEachEntry((name, value) -> values.put("headers." + name, value));
    List<JsonNode> endpoints = listEndpoints(connector);
    Stream<SecretBinding> own =
        values.entrySet().stream()
            .filter(entry -> entry.getValue().has("env") || entry.getValue().has("file"))
            .flatMap(entry ->
                endpoints.stream()
                    .map(
                        endpoint -> new SecretBinding(entry.getKey(), entry.getValue(), endpoint)));
    JsonNode registry = connector.get("schemaRegistry");
    return registry == null
        ? own.toList()
        : Stream.concat(
                own,
                findInConnector(registry).stream()
                    .map(binding ->
                        new SecretBinding(
                            "schemaRegistry." + binding.property,
                            binding.reference,
                            binding.endpoint)))
            .toList();
  }

  /** A named subscription may be that of another client, so it is an endpoint of its own. */
  private static List<JsonNode> listEndpoints(JsonNode connector) {
    if (!connector.isObject()) {
      return List.of();
    }
    ObjectNode endpoint = connector.asObject().deepCopy().retain(ENDPOINT_PROPERTIES);
    JsonNode subscription = connector.get(connector.has("group") ? "group" : "clientId");
    return subscription == null
        ? List.of(endpoint)
        : List.of(endpoint, endpoint.deepCopy().set(SUBSCRIPTION_PROPERTY, subscription));
  }

  /** Returns whether this binds the default subscription of a node of {@code pipeline}. */
  public boolean isSubscriptionOf(String pipeline) {
    return endpoint
        .path(SUBSCRIPTION_PROPERTY)
        .asString("")
        .startsWith("penstock." + pipeline + ".");
  }

  /** Returns why a token that is limited to {@code scopes} may not add this binding. */
  public String describeRefusal(List<String> scopes) {
    return "no node of the pipelines %s uses the secret %s as '%s' with this destination, group or clientId, user and trusted certificates, and only a token without scopes may add such a use"
        .formatted(scopes, reference, property);
  }
}
