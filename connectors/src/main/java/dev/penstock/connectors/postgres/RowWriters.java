package dev.penstock.connectors.postgres;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Origin;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Tells from the {@code _id} of a row {@code t} whether the emitter of that id has written a field.
 * Only then does {@link UpsertOrder} apply to the field's value.
 */
final class RowWriters {
  /** The last suffix that is not from a step, a replayed message or a restore. */
  private static final String ID_ENDING =
      "coalesce(pg_catalog.\"substring\"(pg_catalog.regexp_replace(t._id, '/((late|m)?[0-9]*|[^/]*[~@][^/]*)(?=/|$)', '', 'g'), '/[^/]*$'), '')";

  private final JsonNode unsharedFields;
  private final JsonNode formerUnsharedFields;
  private final JsonNode writersByIngestor;

  /** The partitions of the chunk's records. Empty if no field is unshared. */
  private final Map<Long, List<Long>> partitionIdsByIngestor;

  RowWriters(PropertyReader sink, Chunk chunk) {
    unsharedFields = sink.readValue(SinkConnection.UNSHARED_FIELDS_PROPERTY);
    formerUnsharedFields = sink.readValue(SinkConnection.FORMER_UNSHARED_PROPERTY);
    writersByIngestor = sink.readValue(SinkConnection.ROW_WRITERS_PROPERTY);
    partitionIdsByIngestor = hasUnsharedFields() ? groupPartitionIds(chunk) : Map.of();
  }

  /** Returns whether another emitter of the table lacks or has lacked any field. */
  boolean hasUnsharedFields() {
    return !unsharedFields.isEmpty() || !formerUnsharedFields.isEmpty();
  }

  /** Returns the condition, never null, that the row's writer may lack the field {@code name}. */
  String formatMayLackField(String name) {
    if (!unsharedFields.has(name) && !formerUnsharedFields.has(name)) {
      return "false";
    }
    StringBuilder hasField = new StringBuilder("false");
    partitionIdsByIngestor.forEach((ingestorKey, partitionIds) -> {
      List<String> endings =
          writersByIngestor.path(ingestorKey.toString()).properties().stream()
              .filter(writer -> !writer.getValue().has(name))
              .map(Map.Entry::getKey)
              .toList();
      if (!endings.isEmpty()) {
        hasField.append(
            " OR pg_catalog.split_part(t._id, '-', 1) || '-' IN %s AND %s IN %s"
                .formatted(
                    formatLiterals(partitionIds.stream().map(Origin::getIdPrefix)),
                    ID_ENDING,
                    formatLiterals(endings.stream())));
      }
    });
    return "(%s) IS NOT TRUE".formatted(hasField);
  }

  private static Map<Long, List<Long>> groupPartitionIds(Chunk chunk) {
    return chunk.selectRecords().stream()
        .flatMapToLong(
            records -> IntStream.range(0, records.getRowCount()).mapToLong(records::getPartitionId))
        .distinct()
        .boxed()
        .collect(
            Collectors.groupingBy(
                id -> id - id % Keys.MAX_PARTITION_COUNT, TreeMap::new, Collectors.toList()));
  }

  private static String formatLiterals(Stream<String> values) {
    return values
        .map(value -> "'" + value.replace("'", "''") + "'")
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
