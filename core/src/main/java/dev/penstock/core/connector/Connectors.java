package dev.penstock.core.connector;

import dev.penstock.core.Problem;
import dev.penstock.core.data.Schema;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The sink and source types that a server offers. Thread-safe. */
public interface Connectors {
  /** Checks an emitter's {@code sink}, {@code format} and {@code onReject}, without I/O. */
  List<Problem> validateEmitter(JsonNode emitter, Schema schema);

  /** Checks the {@code source} of an ingestor that has one, without I/O. */
  List<Problem> validateSource(JsonNode ingestor, Schema schema);

  /**
   * Checks what a valid {@code source} or {@code sink} must declare if a change edits its node. A
   * stored or restored definition runs without it.
   */
  default List<Problem> validateEdit(JsonNode definition, Schema schema) {
    return List.of();
  }

  /**
   * Returns the text that identifies where an emitter's {@code sink} delivers. The sink's other
   * properties (credentials, timeouts, buffer sizes) apply without a gate.
   */
  String getDestination(JsonNode sink);

  /**
   * Returns how long a valid {@code sink} collects records before a {@link SinkConnection#flush},
   * or zero if it needs none. Whether it is zero depends only on the destination.
   */
  default Duration getRollAfter(JsonNode sink) {
    return Duration.ZERO;
  }

  /**
   * Checks an emitter against the external system while a change is prepared. It may block for at
   * most three seconds. Returns errors only: an unreachable sink is not one.
   */
  List<Problem> checkEmitter(JsonNode emitter, Schema schema);

  /** Returns the executor for checks, on which one that blocks delays no other. */
  default Executor getCheckExecutor() {
    return Runnable::run;
  }

  /** Checks a valid {@code source} against the external system, as {@link #checkEmitter} does. */
  default List<Problem> checkSource(String nodeId, JsonNode source) {
    return List.of();
  }

  /**
   * Returns the name under which the external system tracks what a valid {@code source} has read. A
   * source continues from a removed one with the same subscription.
   */
  default String getSubscription(String nodeId, JsonNode source) {
    return nodeId;
  }

  /**
   * Returns a text that is equal for destinations in which equal ids can conflict. It ignores the
   * case of the scheme and host, and HTTP's default port and path. PostgreSQL skips a row with a
   * known id, and one table can have several addresses and qualified names.
   */
  static String getIdScope(String destination) {
    if (destination.startsWith("postgres")) {
      return destination.replaceFirst("^[^/]*//[^/]*(/.*?/)(?:\".*\"\\.)?\"", "postgres:$1\"");
    }
    if (!destination.contains("://")) {
      return destination;
    }
    int pathIndex = destination.indexOf("://") + "://".length();
    while (pathIndex < destination.length() && "/?".indexOf(destination.charAt(pathIndex)) < 0) {
      pathIndex++;
    }
    String origin = destination.substring(0, pathIndex).toLowerCase(Locale.ROOT);
    if ((origin.startsWith("http:") && origin.endsWith(":80"))
        || (origin.startsWith("https:") && origin.endsWith(":443"))) {
      origin = origin.substring(0, origin.lastIndexOf(':'));
    }
    return origin
        + (destination.startsWith("/", pathIndex) ? "" : "/")
        + destination.substring(pathIndex);
  }

  /**
   * Removes the brokers from a result of {@link #getIdScope} for Kafka or MQTT. Any of a cluster's
   * addresses leads to the same topic. For other sinks it replaces {@code localhost} by its
   * address.
   */
  static String removeBrokers(String idScope) {
    return idScope
        .replaceFirst("^(kafka|mqtt)[^/]*//[^/]*", "$1:")
        .replaceFirst("^([^/]*)//localhost(?=[:/])", "$1//127.0.0.1");
  }

  /**
   * Acknowledges at the external system what a removed source has appended, without blocking.
   *
   * @param onFinished runs on any thread after success. Failures are retried until the connection
   *     is closed.
   */
  default SourceConnection finishSource(SourceConnection.FinalState state, Runnable onFinished) {
    throw new UnsupportedOperationException("No source types: nodeId=" + state.nodeId());
  }

  /** Creates a connection for one emitter instance and destination, without blocking. */
  SinkConnection openSink(String nodeId, JsonNode sink);

  /**
   * Opens a connection that sends nothing before {@link SinkConnection#startSession}. Returns null
   * if even that could have an effect on {@code sink}.
   */
  default @Nullable SinkConnection openSinkBeforeCommit(String nodeId, JsonNode sink) {
    return null;
  }

  /** Like {@link #openSink}, but the connection shares its queue with no other. */
  default SinkConnection openExclusiveSink(String nodeId, JsonNode sink) {
    return openSink(nodeId, sink);
  }

  /**
   * Returns a function that decodes a message's location and payload as the ingestor's source
   * would, and applies its {@code identity} across calls. It is not thread-safe, and throws {@code
   * FormatException}.
   */
  default MessageDecoder createMessageDecoder(JsonNode ingestor, Schema schema) {
    throw new UnsupportedOperationException("No source types");
  }

  /** Starts reading an ingestor's valid {@code source}, without blocking. */
  default SourceConnection openSource(SourceConnection.Context context) {
    throw new UnsupportedOperationException("No source types: nodeId=" + context.nodeId());
  }
}
