package dev.penstock.engine.protocol;

import dev.penstock.operator.state.KeyPartitioning;
import dev.penstock.operator.state.StateTransfer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The protocol by which a junction's logs copy the state of the logs that they replace. */
public sealed interface StateMessage {
  /**
   * Asks the log {@code parentId}, which answers once it has processed its last record.
   *
   * @param recordKeys if set, it answers as soon as its remaining records share no state with these
   */
  record Request(
      long parentId, long childId, long requestId, Query query, @Nullable RecordKeys recordKeys)
      implements StateMessage {}

  /** What a request asks for. */
  sealed interface Query {}

  /** Asks for the names of the tables, and for the entries that belong to no key. */
  record Open() implements Query {}

  /** Asks for the entries of {@code keys}. */
  record Lookup(String tableName, List<byte[]> keys) implements Query {}

  /**
   * Asks for the child's next entries. {@code position} is valid in the parent's {@code
   * generation}.
   */
  record Scan(KeyPartitioning partitioning, StateTransfer.ScanPosition position, long generation)
      implements Query {}

  /**
   * The entries for a request.
   *
   * @param tableNames set for {@link Open}
   * @param remainder asks for what {@code delta} does not cover; null if it covers the whole query
   */
  record Answer(
      long childId,
      long requestId,
      byte[] delta,
      List<String> tableNames,
      @Nullable Query remainder)
      implements StateMessage {}
}
