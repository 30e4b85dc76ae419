package dev.penstock.core.connector;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads an ingestor's external source on threads of its own. It runs on the primary of partition 0,
 * and is replaced when the ingestor's schema, format or source changes. Its methods are called on
 * the event loop and must not block.
 */
public interface SourceConnection {
  /** The limit on submissions whose {@code onDurable} has not been called. */
  int MAX_PENDING_SUBMISSION_COUNT = 8;

  /** The number of most recent identities by which duplicates are recognized. */
  int IDENTITY_WINDOW = 1 << 17;

  /** The number of most recent message hashes that are stored. MQTT has 65,535 packet ids. */
  int MESSAGE_WINDOW = 1 << 16;

  /** Returns the cause of the failure that is being retried, or null if the source is healthy. */
  @Nullable String getError();

  /** Returns a risk or loss at the external system that does not stop the source, or null. */
  default @Nullable String getWarning() {
    return null;
  }

  /** Returns the number of messages that were dropped as redeliveries. */
  default long getDuplicateCount() {
    return 0;
  }

  /** Releases the connection. Submissions that have not been appended yet are discarded. */
  void close();

  /**
   * What a removed source has appended, all of it durable.
   *
   * @param ingestor its last definition
   * @param positionWriter stores further positions for a later source, from any thread. Its result
   *     completes once they are durable
   */
  record FinalState(
      String nodeId,
      JsonNode ingestor,
      Map<String, Long> positions,
      long[] messageHashes,
      List<RestoreGap> restoreGaps,
      Function<Map<String, Long>, Future<?>> positionWriter) {
    public JsonNode getSource() {
      return ingestor.path("source");
    }

    public Schema parseSchema() {
      return new Schema(
          ingestor
              .path("schema")
              .propertyStream()
              .map(field -> parseField(field.getKey(), field.getValue().asString()))
              .toList());
    }

    private static Field parseField(String name, String typeName) {
      return new Field(
          name,
          FieldType.valueOf(typeName.replace("?", "").toUpperCase(Locale.ROOT)),
          typeName.endsWith("?"));
    }
  }

  /**
   * What a source starts with.
   *
   * @param ingestor the ingestor's definition
   * @param positions the positions of every submission that has been appended, by any primary
   * @param messageHashes the latest message hashes of those submissions, oldest first
   * @param restoreEpoch that of the cluster; the positions may be from before its restore
   * @param isRestored whether the ingestor had a source at the cut of that restore
   * @param output takes submissions on any thread, and appends them in that order, without gaps
   */
  record Context(
      String nodeId,
      JsonNode ingestor,
      Schema schema,
      String keyField,
      int partitionCount,
      Map<String, Long> positions,
      long[] messageHashes,
      RestoreEpoch restoreEpoch,
      boolean isRestored,
      List<RestoreGap> restoreGaps,
      Consumer<Submission> output) {}

  /**
   * Records, dead letters and positions that take effect atomically.
   *
   * @param parts at most one for each partition
   * @param positions named values to store, such as offsets; a negative value removes the name
   * @param messageHashes two longs for each message that the source must recognize if it is
   *     redelivered
   * @param ignoresBacklog whether it is appended at {@code maxBacklog} or the dead-letter quota
   *     too. Only for the few that a connection needs to start
   * @param onDurable runs on the event loop, in submission order, once every partition has
   *     committed its part; never if the primary changes first
   */
  record Submission(
      List<Part> parts,
      List<Undecodable> undecodables,
      Map<String, Long> positions,
      long[] messageHashes,
      boolean ignoresBacklog,
      Runnable onDurable) {
    public Submission(
        List<Part> parts,
        List<Undecodable> undecodables,
        Map<String, Long> positions,
        long[] messageHashes,
        Runnable onDurable) {
      this(parts, undecodables, positions, messageHashes, false, onDurable);
    }
  }

  /**
   * The rows of one partition.
   *
   * @param identities two hashes for each row: of its content, and of its identity. A row is
   *     dropped if the latest recent row with its identity has the same content. Two zeros exempt
   *     it.
   */
  record Part(int partitionIndex, Batch batch, long @Nullable [] identities) {}

  /**
   * A message for the dead-letter log.
   *
   * @param precedingRowCount how many rows of the submission's part for partition 0 were read
   *     before it
   */
  record Undecodable(String error, String dataJson, int precedingRowCount) {
    /** Returns this letter for a part of which only the ascending {@code rows} remain. */
    public Undecodable selectRows(int[] rows) {
      int index = Arrays.binarySearch(rows, precedingRowCount);
      return new Undecodable(error, dataJson, index < 0 ? -index - 1 : index);
    }
  }
}
