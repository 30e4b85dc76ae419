package dev.penstock.graph;

import dev.penstock.core.Durations;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.IngestorOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Checks one definition by itself, and normalizes its logic. */
final class DefinitionParser {

  /** Only the pipeline's share of the disk limits the backlog. */
  static final long DEFAULT_MAX_BACKLOG_BYTES = Long.MAX_VALUE;

  private static final long MIN_BACKLOG_BYTES = 1024;
  private static final Pattern FIELD_NAME = Pattern.compile("\\P{Cc}{1,128}");
  private static final List<String> KIND_NAMES =
      List.of("ingestor", "relay", "junction", "emitter");
  private static final List<String> COMMON_PROPERTIES =
      List.of("kind", "description", "server", "renamedFrom");
  private static final List<String> TYPE_NAMES =
      Arrays.stream(FieldType.values()).map(FieldType::getName).toList();

  private final String nodeId;
  private final JsonNode json;
  private final List<NodeProblem> problems;

  private DefinitionParser(String nodeId, JsonNode json, List<NodeProblem> problems) {
    this.nodeId = nodeId;
    this.json = json;
    this.problems = problems;
  }

  /** Adds every defect to {@code problems}. Returns null if even the kind is unknown. */
  static @Nullable NodeDefinition parse(String nodeId, String text, List<NodeProblem> problems) {
    String message;
    if (text.length() > GraphLimits.MAX_DEFINITION_LENGTH) {
      message =
          "The definition has %d characters; the limit is %d"
              .formatted(text.length(), GraphLimits.MAX_DEFINITION_LENGTH);
    } else {
      try {
        JsonNode json = GraphJson.MAPPER.readTree(text);
        if (json.isObject()) {
          return new DefinitionParser(nodeId, json, problems).parseDefinition();
        }
        message = "The definition must be an object with a 'kind'";
      } catch (JacksonException e) {
        message = "The definition is not valid JSON: " + e.getOriginalMessage();
      }
    }
    problems.add(new NodeProblem(nodeId, "", message));
    return null;
  }

  private static List<String> getOwnProperties(NodeKind kind) {
    return switch (kind) {
      case INGESTOR ->
          List.of(
              "key",
              "schema",
              "partitions",
              "maxBacklog",
              "producerExpiry",
              "retention",
              "options",
              "source",
              "format");
      case RELAY -> List.of("inputs", "durability", "key", "partitions", "maxBacklog");
      case JUNCTION -> List.of("inputs", "steps", "routes", "resetState", "maxBacklog");
      case EMITTER ->
          List.of("inputs", "idSuffix", "sink", "format", "tags", "valueFields", "onReject");
    };
  }

  private @Nullable NodeDefinition parseDefinition() {
    String kindName = readChoice("kind", KIND_NAMES);
    if (kindName == null) {
      requireProperty("kind", "one of: " + String.join(", ", KIND_NAMES));
      return null;
    }
    NodeKind kind = NodeKind.valueOf(kindName.toUpperCase(Locale.ROOT));
    ObjectNode known = selectKnownProperties(kind);
    return new DefinitionParser(nodeId, known, problems).parseProperties(kind);
  }

  private ObjectNode selectKnownProperties(NodeKind kind) {
    List<String> allowed = new ArrayList<>(COMMON_PROPERTIES);
    allowed.addAll(getOwnProperties(kind));
    ObjectNode known = GraphJson.MAPPER.createObjectNode();
    for (Map.Entry<String, JsonNode> property : json.properties()) {
      String name = property.getKey();
      if (!allowed.contains(name)) {
        addProblem(
            name,
            "Unknown property '%s' for kind %s%s"
                .formatted(name, kind.getName(), Suggestions.formatChoices(name, allowed)));
      } else if (!property.getValue().isNull()) {
        known.set(name, property.getValue());
      }
    }
    return known;
  }

  private NodeDefinition parseProperties(NodeKind kind) {
    readString("description");
    String renamedFrom = readString("renamedFrom");
    String oldId = NodeDefinition.findRenamedFrom(nodeId, json);
    if (oldId != null && !NodeIds.isValidId(oldId)) {
      addProblem(
          "renamedFrom", "Expected a string of the form [pipeline.]node, but found " + renamedFrom);
    }
    String idSuffix = readString("idSuffix");
    if (idSuffix != null && !IdSuffixes.isValid(idSuffix)) {
      addProblem("idSuffix", "Expected " + IdSuffixes.SYNTAX + ", but found '" + idSuffix + "'");
    }
    String server = readString("server");
    if (server != null && server.isBlank()) {
      addProblem("server", "Expected the name of a server, but the value is empty");
    }
    boolean isIngestor = kind == NodeKind.INGESTOR;
    Schema schema = isIngestor ? readSchema() : null;
    Field key = isIngestor ? readKey(schema) : null;
    if (isIngestor && json.has("format") && !json.has("source")) {
      addProblem("format", "An ingestor without a 'source' accepts every format; remove 'format'");
    }
    int problemCount = problems.size();
    List<NodeDefinition.Input> inputs = isIngestor ? List.of() : readInputs();
    boolean hasValidInputs = problems.size() == problemCount;
    boolean replicated = kind == NodeKind.RELAY && isReplicatedRelay();
    int partitionCount = readPartitionCount();
    checkProducerExpiry();
    checkRetention();
    if (schema != null && json.has("options")) {
      checkOptions(schema);
    }
    JsonNode resetState = json.path("resetState");
    if (!resetState.isMissingNode() && !resetState.isBoolean()) {
      addProblem("resetState", "Expected true or false, but found " + resetState);
    }
    return new NodeDefinition(
        nodeId,
        kind,
        json,
        createLogic(kind, partitionCount, replicated),
        inputs,
        hasValidInputs,
        server,
        partitionCount,
        readMaxBacklog(),
        replicated,
        resetState.booleanValue(false),
        schema,
        key);
  }

  /** Checks the properties that decide whether a relay owns logs. */
  private boolean isReplicatedRelay() {
    String durability = readChoice("durability", List.of("derived", "replicated"));
    boolean isKeyed = readString("key") != null;
    if (isKeyed && "derived".equals(durability)) {
      addProblem("durability", "A relay with 'key' is always replicated; remove 'durability'");
    }
    if (json.has("partitions") && !json.has("key")) {
      addProblem("partitions", "A relay has its own partitions only with 'key'; add 'key'");
    }
    return isKeyed || "replicated".equals(durability);
  }

  /** Returns the properties that decide a node's output, in a fixed order, with defaults. */
  private String createLogic(NodeKind kind, int partitionCount, boolean replicated) {
    ObjectNode logic = GraphJson.MAPPER.createObjectNode().put("kind", kind.getName());
    switch (kind) {
      case INGESTOR -> {
        logic.set("key", json.get("key"));
        logic.set("schema", json.get("schema"));
        logic.put("partitions", partitionCount);
        SourceLogic.addDecoding(json, logic);
      }
      case RELAY -> {
        logic.put("durability", replicated ? "replicated" : "derived");
        if (json.has("key")) {
          logic.set("key", json.get("key"));
        }
      }
      case JUNCTION -> {
        logic.set("steps", json.has("steps") ? json.get("steps") : logic.arrayNode());
        JsonNode routes = json.path("routes");
        if (routes.isArray() && !routes.isEmpty()) {
          ArrayNode sorted = logic.putArray("routes");
          routes.forEach(route -> sorted.add(GraphJson.sortProperties(route)));
        } else if (!routes.isArray() && !routes.isMissingNode()) {
          logic.set("routes", routes);
        }
      }
      case EMITTER -> {
        logic.set("format", json.has("format") ? json.get("format") : logic.stringNode("json"));
        logic.set(
            "onReject", json.has("onReject") ? json.get("onReject") : logic.stringNode("retry"));
        addTags(logic);
        checkValueFields();
        logic.setAll(LiteralHeaders.extractLogic(json.path("sink")));
        TimestampUnits.addToLogic(logic, json.path("sink"));
      }
    }
    return logic.toString();
  }

  /** An empty list changes no output, so it is no part of {@code logic}. */
  private void addTags(ObjectNode logic) {
    List<JsonNode> tags = readFieldNames("tags");
    if (!tags.isEmpty()) {
      logic.putArray("tags").addAll(tags);
      if (!logic.path("format").asString("").equals("influx")) {
        addProblem("tags", "Only 'format: influx' has tags; remove 'tags'");
      }
    }
  }

  /** They change no output, so they are no part of the logic. */
  private void checkValueFields() {
    if (readFieldNames("valueFields").stream()
        .anyMatch(name -> json.path("tags").valueStream().anyMatch(name::equals))) {
      addProblem("valueFields", "A field cannot be in both 'tags' and 'valueFields'");
    }
  }

  private List<JsonNode> readFieldNames(String property) {
    JsonNode names = json.path(property);
    if (!names.isMissingNode()
        && (!names.isArray() || !names.valueStream().allMatch(JsonNode::isString))) {
      addProblem(property, "Expected a list of field names, but found " + names);
      return List.of();
    }
    return names.valueStream().toList();
  }

  private List<NodeDefinition.Input> readInputs() {
    JsonNode inputs = json.path("inputs");
    if (!inputs.isArray() || inputs.isEmpty() || inputs.size() > GraphLimits.MAX_INPUT_COUNT) {
      addProblem(
          "inputs", "Expected a list of 1 to " + GraphLimits.MAX_INPUT_COUNT + " node names");
      return List.of();
    }
    List<NodeDefinition.Input> result = new ArrayList<>();
    Set<GraphNode.Edge> edges = new HashSet<>();
    for (int i = 0; i < inputs.size(); i++) {
      String property = "inputs[" + i + "]";
      GraphNode.Edge edge = GraphNode.Edge.parseReference(inputs.get(i).stringValue(""), nodeId);
      if (!NodeIds.isValidId(edge.nodeId())) {
        addProblem(
            property,
            "Expected a string of the form [pipeline.]node[:route], but found " + inputs.get(i));
      } else if (!edges.add(edge)) {
        addProblem(property, "Input '" + edge.formatReference() + "' is listed twice");
      } else {
        result.add(new NodeDefinition.Input(property, edge));
      }
    }
    return result;
  }

  private @Nullable Schema readSchema() {
    JsonNode schema = json.path("schema");
    if (!schema.isObject() || schema.isEmpty() || schema.size() > GraphLimits.MAX_FIELD_COUNT) {
      addProblem(
          "schema",
          "Expected a map of 1 to " + GraphLimits.MAX_FIELD_COUNT + " field names to types");
      return null;
    }
    List<Field> fields = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : schema.properties()) {
      String name = entry.getKey();
      String text = entry.getValue().stringValue(entry.getValue().toString());
      boolean optional = text.endsWith("?");
      String typeName = optional ? text.substring(0, text.length() - 1) : text;
      if (name.equals("_id") || name.equals("_revision")) {
        addProblem("schema." + name, "The field name '" + name + "' is reserved");
      } else if (!FIELD_NAME.matcher(name).matches()) {
        addProblem(
            "schema." + name,
            "Invalid field name '"
                + name
                + "'; expected 1 to 128 characters, none of them a control character");
      }
      if (TYPE_NAMES.contains(typeName)) {
        fields.add(new Field(name, FieldType.values()[TYPE_NAMES.indexOf(typeName)], optional));
      } else {
        addProblem(
            "schema." + name,
            "Unknown type '" + text + "'" + Suggestions.formatChoices(typeName, TYPE_NAMES));
      }
    }
    return fields.size() == schema.size() ? new Schema(fields) : null;
  }

  private @Nullable Field readKey(@Nullable Schema schema) {
    requireProperty("key", "the name of the field by which records are ordered");
    String name = readString("key");
    JsonNode declared = json.path("schema");
    if (name != null && declared.isObject() && !declared.has(name)) {
      addProblem(
          "key",
          "The key '"
              + name
              + "' is not a field of the schema"
              + Suggestions.formatChoices(name, declared.propertyNames()));
      return null;
    }
    if (name == null || schema == null) {
      return null;
    }
    Field key = schema.getField(schema.indexOf(name));
    if (key.optional() || key.type() == FieldType.DOUBLE) {
      addProblem(
          "key",
          "The key '%s' has type %s; a key cannot be optional or a double"
              .formatted(name, key.getTypeName()));
      return null;
    }
    return key;
  }

  private int readPartitionCount() {
    JsonNode value = json.get("partitions");
    if (value == null) {
      return 1;
    }
    if (value.isInt()
        && value.intValue() >= 1
        && value.intValue() <= FlowNode.MAX_PARTITION_COUNT) {
      return value.intValue();
    }
    addProblem(
        "partitions",
        "Expected an integer from 1 to %d, but found %s"
            .formatted(FlowNode.MAX_PARTITION_COUNT, value));
    return 1;
  }

  private long readMaxBacklog() {
    JsonNode value = json.get("maxBacklog");
    if (value == null) {
      return DEFAULT_MAX_BACKLOG_BYTES;
    }
    OptionalLong size = ByteSizes.parseSize(value.stringValue(value.toString()));
    if (size.isPresent() && size.getAsLong() >= MIN_BACKLOG_BYTES) {
      return size.getAsLong();
    }
    addProblem(
        "maxBacklog",
        "Expected a size of at least 1KiB, such as 512MiB or 2GB, but found " + value);
    return DEFAULT_MAX_BACKLOG_BYTES;
  }

  private void checkOptions(Schema schema) {
    try {
      IngestorOptions.checkOptions(json.path("options"), schema);
    } catch (FormatException e) {
      addProblem("options", String.valueOf(e.getMessage()));
    }
  }

  private void checkRetention() {
    String value = readString("retention");
    if (value != null && Durations.parseNanos(value).isEmpty()) {
      addProblem(
          "retention", "Expected a duration, such as 48h, 7d or 0s, but found '" + value + "'");
    }
  }

  private void checkProducerExpiry() {
    String value = readString("producerExpiry");
    if (value != null && Durations.parseNanos(value).orElse(0) < TimeUnit.MINUTES.toNanos(1)) {
      addProblem(
          "producerExpiry",
          "Expected a duration of at least 1m, such as 15m or 7d, but found '" + value + "'");
    }
  }

  private @Nullable String readChoice(String property, List<String> choices) {
    String value = readString(property);
    if (value == null || choices.contains(value)) {
      return value;
    }
    addProblem(
        property,
        "Unknown " + property + " '" + value + "'" + Suggestions.formatChoices(value, choices));
    return null;
  }

  private @Nullable String readString(String property) {
    JsonNode value = json.get(property);
    if (value != null && !value.isString()) {
      addProblem(property, "Expected a string, but found " + value);
      return null;
    }
    return value == null ? null : value.stringValue();
  }

  private void requireProperty(String property, String expected) {
    if (!json.has(property)) {
      addProblem(property, "Missing property '" + property + "'; expected " + expected);
    }
  }

  private void addProblem(String property, String message) {
    problems.add(new NodeProblem(nodeId, property, message));
  }
}
