package dev.penstock.connectors.postgres;

import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that a correction's UPDATE has skipped, which a policy or a trigger does without
 * an error.
 *
 * @param ids the rows that needed the update
 * @param staleCondition SQL that holds if the row {@code t} may still need it
 * @param isCertain false if {@code staleCondition} can also hold for a corrected row
 * @param updateStatement applies the update to each row {@code t} that meets its final condition
 * @param upsertedSchema the fields, if the correction has set them through ON CONFLICT
 */
record UpdateCheck(
    List<String> ids,
    String staleCondition,
    boolean isCertain,
    String updateStatement,
    @Nullable Schema upsertedSchema) {
  /** Must follow the correction's statements. */
  Set<String> findSkippedIds(Connection connection, TargetTable table) throws SQLException {
    if (ids.isEmpty() || !(table.hasTriggers() || table.traits().hasRowSecurity())) {
      return Set.of();
    }
    Set<String> skippedIds =
        new HashSet<>(RowCorrection.queryIds(connection, "JOIN", table, staleCondition));
    skippedIds.retainAll(new HashSet<>(ids));
    if (skippedIds.isEmpty() || (isCertain && !table.traits().hasInsertTriggers())) {
      return skippedIds;
    }
    if (upsertedSchema != null) {
      skippedIds.retainAll(
          new HashSet<>(
              ConflictProbe.findDifferingIds(connection, table, upsertedSchema, "", "true")));
    } else {
      findUpdatableIds(connection, skippedIds).forEach(skippedIds::remove);
    }
    return skippedIds;
  }

  /** Repeats the update, and undoes it. */
  private List<String> findUpdatableIds(Connection connection, Collection<String> candidateIds)
      throws SQLException {
    Savepoint start = connection.setSavepoint();
    try {
      TargetTable.retainStagedRows(connection, candidateIds);
      return RowCorrection.queryIds(connection, updateStatement + " RETURNING s._id");
    } catch (SQLException _) {
      return List.of(); // The table refuses the update. A failed connection fails the rollback too.
    } finally {
      connection.rollback(start);
    }
  }
}
