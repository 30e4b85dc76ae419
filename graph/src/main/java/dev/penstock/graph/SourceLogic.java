package dev.penstock.graph;

import dev.penstock.core.format.IngestorOptions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Selects the properties of an ingestor's source that can affect what a sink receives. */
public final class SourceLogic {
  /** These decide only how the source connects, so they apply at once. */
  private static final List<String> ACCESS_PROPERTIES =
      List.of(
          "tls",
          "trustedCertificates",
          "clientCertificate",
          "clientKey",
          "clientKeyPassword",
          "sasl",
          "username",
          "password",
          "timeout",
          "version");

  private SourceLogic() {}

  /** Returns what the ingestor's source reads and how it decodes it, or null without a source. */
  public static @Nullable String describeSource(GraphNode ingestor) {
    JsonNode definition = GraphJson.MAPPER.readTree(ingestor.definitionJson());
    if (!(definition.path("source") instanceof ObjectNode source)) {
      return null;
    }
    ObjectNode logic = source.deepCopy().remove(ACCESS_PROPERTIES);
    logic.remove("options");
    addDecoding(definition, logic);
    return GraphJson.sortProperties(logic).toString();
  }

  /** Returns the decoding options that the ingestor declares for all its inputs. */
  public static Map<String, String> readOptions(GraphNode ingestor) {
    return IngestorOptions.readOptions(
        GraphJson.MAPPER.readTree(ingestor.definitionJson()).path("options"));
  }

  /** Adds the properties that decide which records a message yields. They have a schema's scope. */
  static void addDecoding(JsonNode definition, ObjectNode logic) {
    if (!definition.path("format").asString("json").equals("json")) {
      logic.set("format", definition.get("format"));
    }
    if (!definition.path("options").isEmpty()) {
      logic.set("ingestorOptions", GraphJson.sortProperties(definition.path("options")));
    }
    JsonNode source = definition.path("source");
    if (!source.path("options").isEmpty()) {
      logic.set("options", GraphJson.sortProperties(source.path("options")));
    }
    if (source.has("keyField")) {
      logic.set("keyField", source.get("keyField"));
    }
    if (source.has("schemaRegistry")) {
      logic.put("schemaRegistry", source.path("schemaRegistry").path("url").asString(""));
    }
    if (source.has("identity")) {
      logic.set("identity", source.get("identity"));
    }
    // The first filter that matches a message fills its fields, so the whole list counts.
    if (source.path("topics").valueStream().anyMatch(topic -> topic.asString("").contains("{"))) {
      logic.set("topics", source.get("topics"));
    }
  }
}
