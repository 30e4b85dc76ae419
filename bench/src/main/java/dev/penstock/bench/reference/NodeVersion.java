package dev.penstock.bench.reference;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A node as one revision defines it.
 *
 * @param createdRevision with {@code id}, the node's identity
 */
public record NodeVersion(
    String id, long createdRevision, JsonNode definition, List<Input> inputs) {
  /** An edge from {@code node}. {@code route} is null for all of its output. */
  public record Input(String node, @Nullable String route) {}

  static NodeVersion parseDefinition(String id, long createdRevision, JsonNode definition) {
    String pipelinePrefix = id.substring(0, id.indexOf('.') + 1);
    List<Input> inputs = new ArrayList<>();
    for (JsonNode input : definition.path("inputs")) {
      String[] parts = input.asString().split(":", 2);
      String node = parts[0].contains(".") ? parts[0] : pipelinePrefix + parts[0];
      inputs.add(new Input(node, parts.length == 1 ? null : parts[1]));
    }
    return new NodeVersion(id, createdRevision, definition, inputs);
  }

  /** Returns the destination of the records that {@code nodeId} sends to a native sink. */
  public static String formatNativeDestination(String address, String nodeId) {
    return "native://" + address + "/" + nodeId;
  }

  /** Returns the destination of the records on which {@code nodeId} fails. */
  public static String formatDeadLetterDestination(String nodeId) {
    return "dead-letter:" + nodeId;
  }

  public boolean hasKind(String kind) {
    return definition.path("kind").asString("").equals(kind);
  }

  boolean hasWindow() {
    return definition.path("steps").valueStream().anyMatch(step -> step.has("window"));
  }

  /** Returns the name under which an emitter's deliveries are recorded: its URL if it has one. */
  public String getDestination() {
    JsonNode sink = definition.path("sink");
    return sink.has("url")
        ? sink.path("url").asString()
        : formatNativeDestination(sink.path("address").asString(""), id);
  }

  public String getFormat() {
    return definition.path("format").asString("json");
  }

  /** Returns whether an emitter sends the records that its sink rejects to the dead-letter log. */
  public boolean isolatesRejected() {
    return definition.path("onReject").asString("").equals("deadLetter");
  }
}
