package dev.penstock.connectors.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The properties of a table and its descendants that decide where an inserted row is stored.
 *
 * @param isUnlogged whether the table or a descendant is emptied by a crash
 * @param hasTriggers whether the table or a descendant has a user's trigger
 * @param hasChildren whether it has inheritance children, which its unique indexes do not cover
 * @param hasBeforeInsertTrigger whether a row trigger of the table itself precedes each insert
 * @param hasInsertTriggers whether a user's trigger in the table or a descendant may change an
 *     inserted row
 * @param hasRowSecurity whether policies may hide rows from an UPDATE
 * @param hasRules whether a rule rewrites its INSERT or UPDATE statements
 */
record TableTraits(
    boolean isUnlogged,
    boolean hasTriggers,
    boolean hasChildren,
    boolean hasBeforeInsertTrigger,
    boolean hasInsertTriggers,
    boolean hasRowSecurity,
    boolean hasRules) {

  /**
   * Defines {@code tree} as the table in the first parameter and its descendants. Unlike {@code
   * pg_partition_tree}, it locks none of them.
   */
  static final String TREE_CLAUSE =
      """
      WITH RECURSIVE tree (id, is_root) AS (SELECT pg_catalog.to_regclass(?)::oid, true
        UNION SELECT inhrelid, false FROM tree JOIN pg_catalog.pg_inherits ON inhparent = id)
      """;

  /** TimescaleDB's chunks are inheritance children, but it applies ON CONFLICT to them. */
  private static final String QUERY =
      TREE_CLAUSE
          + """
          SELECT pg_catalog.bool_or(c.relpersistence = 'u' AND (is_root OR c.relispartition)),
            pg_catalog.bool_or(EXISTS (SELECT FROM pg_catalog.pg_trigger
              WHERE tgrelid = id AND NOT tgisinternal)),
            pg_catalog.bool_or(NOT is_root AND NOT c.relispartition
              AND n.nspname !~ '^_timescaledb' AND c.relname !~ '_[0-9]+_chunk$'),
            pg_catalog.bool_or(is_root AND EXISTS (SELECT FROM pg_catalog.pg_trigger
              WHERE tgrelid = id AND tgtype & 7 = 7 AND tgenabled <> 'D')),
            pg_catalog.bool_or(EXISTS (SELECT FROM pg_catalog.pg_trigger
              WHERE tgrelid = id AND NOT tgisinternal AND tgtype & 4 = 4)),
            pg_catalog.bool_or(c.relrowsecurity),
            pg_catalog.bool_or(is_root AND EXISTS (SELECT FROM pg_catalog.pg_rewrite
              WHERE ev_class = id AND ev_type IN ('2', '3') AND ev_enabled <> 'D'))
          FROM tree JOIN pg_catalog.pg_class c ON c.oid = id
            JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
          """;

  static TableTraits read(Connection connection, String tableName) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(QUERY)) {
      query.setString(1, tableName);
      ResultSet row = query.executeQuery();
      row.next();
      return new TableTraits(
          row.getBoolean(1),
          row.getBoolean(2),
          row.getBoolean(3),
          row.getBoolean(4),
          row.getBoolean(5),
          row.getBoolean(6),
          row.getBoolean(7));
    }
  }

  /** Returns every reason why the table cannot keep exactly one row for each id. */
  List<String> listMismatches(String tableName) {
    List<String> mismatches = new ArrayList<>();
    if (isUnlogged) {
      mismatches.add(
          "Table %s or a partition of it is UNLOGGED, so a crash would lose acknowledged rows"
              .formatted(tableName));
    }
    if (hasChildren && hasBeforeInsertTrigger) {
      mismatches.add(
          "Table %s has inheritance children and a BEFORE INSERT trigger, which can bypass the unique index on \"_id\"; use PARTITION BY, or name a child table"
              .formatted(tableName));
    }
    if (hasRules) {
      mismatches.add(
          "Table %s has an INSERT or UPDATE rule, which ON CONFLICT does not support; drop the rule, or name the table that stores the rows"
              .formatted(tableName));
    }
    return mismatches;
  }
}
