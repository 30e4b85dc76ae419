package dev.penstock.engine.partition;

import dev.penstock.core.Durations;
import dev.penstock.engine.entry.PartitionLayout;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a partition needs from its ingestor's validated definition, also after the deletion. */
record IngestorSettings(String definitionJson, PartitionLayout layout, long producerExpiryNanos) {
  private static final long DEFAULT_PRODUCER_EXPIRY_NANOS = TimeUnit.DAYS.toNanos(7);

  static IngestorSettings parseDefinition(String definitionJson) {
    JsonNode definition = JsonMapper.shared().readTree(definitionJson);
    return new IngestorSettings(
        definitionJson,
        new PartitionLayout(
            definition.path("key").asString(""), definition.path("partitions").asInt(1)),
        Durations.parseNanos(definition.path("producerExpiry").asString(""))
            .orElse(DEFAULT_PRODUCER_EXPIRY_NANOS));
  }
}
