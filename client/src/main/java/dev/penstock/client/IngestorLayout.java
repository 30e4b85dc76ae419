package dev.penstock.client;

import dev.penstock.core.data.Schema;
import java.util.Map;

/** What a source needs to encode and partition an ingestor's records. */
public record IngestorLayout(
    Schema schema, String keyField, int partitionCount, Map<String, String> options) {
  public IngestorLayout(Schema schema, String keyField, int partitionCount) {
    this(schema, keyField, partitionCount, Map.of());
  }
}
