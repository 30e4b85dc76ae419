package dev.penstock.control.state;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Where a source reads. A subscription is unique only at its broker. */
record SourceEndpoint(long ingestorKey, String nodeId, String subscription, String address) {
  static SourceEndpoint parseDefinition(
      long ingestorKey, String nodeId, String subscription, String definitionJson) {
    JsonNode source = JsonMapper.shared().readTree(definitionJson).path("source");
    return new SourceEndpoint(
        ingestorKey, nodeId, subscription, source.path("address") + " " + source.path("brokers"));
  }

  /** Returns whether both definitions name one {@code clientId} or {@code group} at one broker. */
  static boolean namesSameSession(String definitionJson, String otherJson) {
    JsonNode source = JsonMapper.shared().readTree(definitionJson).path("source");
    JsonNode other = JsonMapper.shared().readTree(otherJson).path("source");
    return (source.has("clientId") || source.has("group"))
        && Stream.of("clientId", "group", "address", "brokers")
            .allMatch(property -> source.path(property).equals(other.path(property)));
  }

  /**
   * Returns the key of the added source that continues this removed one, or null. A broker may have
   * a new address, so one with another address qualifies unless it continues another source there.
   */
  @Nullable Long findSuccessorKey(List<SourceEndpoint> added, List<SourceEndpoint> removed) {
    return added.stream()
        .filter(other -> other.subscription.equals(subscription))
        .filter(other ->
            isSameSession(other)
                || other.nodeId.equals(nodeId)
                || removed.stream().noneMatch(other::isSameSession))
        .max(
            Comparator.comparing(this::isSameSession)
                .thenComparing(other -> other.nodeId.equals(nodeId)))
        .map(SourceEndpoint::ingestorKey)
        .orElse(null);
  }

  private boolean isSameSession(SourceEndpoint other) {
    return subscription.equals(other.subscription) && address.equals(other.address);
  }
}
