package dev.penstock.repair;

import dev.penstock.connectors.session.UndecodableMessages;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.Formats;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Turns one node's dead letters into its input again, under its current version. Not thread-safe.
 */
final class DeadLetterParser {
  private final Schema schema;
  private final Decoder decoder;
  private final @Nullable UndecodableMessages messages;
  private final long nowNanos = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());

  DeadLetterParser(GraphNode node) {
    boolean isIngestor = node.kind() == NodeKind.INGESTOR;
    schema = isIngestor ? node.outputSchema() : node.inputSchema();
    decoder = Formats.JSON.createDecoder(schema, DecodeOptions.DEFAULT);
    messages =
        isIngestor
            ? new UndecodableMessages(GraphJson.MAPPER.readTree(node.definitionJson()), schema)
            : null;
  }

  /** Returns the partition that accepted the record. */
  static long parsePartitionId(RecordFailure letter) {
    return Long.parseLong(letter.id(), 0, letter.id().indexOf('-'), Character.MAX_RADIX);
  }

  /** Returns the source's decoder if the dead letter is a message that its identity applies to. */
  @Nullable UndecodableMessages findIdentitySource(RecordFailure letter) {
    return messages != null
            && messages.hasIdentity()
            && UndecodableMessages.isMessage(GraphJson.MAPPER.readTree(letter.dataJson()))
        ? messages
        : null;
  }

  /** Returns whether the dead letter has the record's key, or a field that stands for it. */
  boolean hasKey(RecordFailure letter, String keyField) {
    int index = schema.indexOf(keyField);
    return letter.key() != null || (index >= 0 && !schema.getField(index).optional());
  }

  /**
   * Returns the record, or those of an undecodable message. If a message has several, their ids end
   * in their indexes. Without {@link #hasKey}, the key is empty.
   *
   * @throws FormatException if the dead letter does not fit the current schema
   */
  Records parseRecords(RecordFailure letter, String keyField) {
    String id = letter.id();
    int suffixStart = id.contains("/") ? id.indexOf('/') : id.length();
    long recordNumber = Long.parseLong(id, id.indexOf('-') + 1, suffixStart, 10);
    Batch batch = decodeRows(letter.dataJson());
    int rowCount = batch.rowCount();
    List<String> suffixes =
        IntStream.range(0, rowCount)
            .mapToObj(row -> id.substring(suffixStart) + (rowCount > 1 ? "/" + row : ""))
            .toList();
    Column keys =
        letter.key() == null && hasKey(letter, keyField)
            ? batch.columns().get(schema.indexOf(keyField))
            : repeatKey(letter.key() == null ? ":" : letter.key(), rowCount);
    return new Records(
        new Origin(parsePartitionId(letter), recordNumber, letter.revision(), nowNanos),
        batch,
        new int[rowCount],
        keys,
        ReplayAppender.createStrings(suffixes),
        letter.sinkKey() == null ? null : repeatKey(letter.sinkKey(), rowCount));
  }

  private static Column repeatKey(String key, int rowCount) {
    return Keys.parseKey(key).selectRows(new int[rowCount], rowCount);
  }

  private Batch decodeRows(String dataJson) {
    if (messages != null) {
      JsonNode data = GraphJson.MAPPER.readTree(dataJson);
      if (UndecodableMessages.isMessage(data)) {
        return messages.decodeMessage(data);
      }
    }
    byte[] text = dataJson.getBytes(StandardCharsets.UTF_8);
    return decoder.decode(text, 0, text.length);
  }
}
