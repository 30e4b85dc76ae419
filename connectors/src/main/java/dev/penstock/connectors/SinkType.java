package dev.penstock.connectors;

import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.core.Problem;
import dev.penstock.core.data.Schema;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * One value of {@code sink.type}. Thread-safe; see {@link Connectors} for each method's contract.
 */
public interface SinkType {
  /** What the connections of a server share. {@code threads} must never be blocked. */
  record Context(
      EventLoopGroup threads,
      SecretResolver secrets,
      ExternalChecker checker,
      ConnectorBudget budget) {}

  String getName();

  /** Reads every property of {@code sink}, which collects the problems. */
  void validateSink(PropertyReader sink, String format, Schema schema);

  /** Adds the problems that refuse an edit of the emitter, although a stored one runs with them. */
  default void validateEdit(PropertyReader sink) {}

  /** Returns the text that identifies where a valid {@code sink} delivers. */
  String getDestination(JsonNode sink);

  /** Checks a valid {@code sink} against the external system. */
  default List<Problem> checkSink(JsonNode sink, Schema schema, Context context) {
    return List.of();
  }

  default Duration getRollAfter(JsonNode sink) {
    return Duration.ZERO;
  }

  /** Returns how many streams the instances of one emitter on a server may use. */
  default int getMaxStreamCount() {
    return 4;
  }

  SinkStream openSink(String nodeId, JsonNode sink, Context context);
}
