package dev.penstock.connectors.postgres;

import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.core.connector.SinkConnection.Delivery;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.Schema;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * The rule for which of two rows of one {@code upsertKey} is newer, as SQL conditions on a record
 * {@code excluded} and a row {@code t}. A condition is never null.
 *
 * <p>Records arrive in order, and a redelivery ends with the newest one again. So a record replaces
 * its row unless it is known to be older. A replayed one arrives at any time, and must be known to
 * be newer.
 *
 * @param hasVersions whether the records are versions of one interval
 * @param hasOrderedIds whether no {@code window}, {@code sort} or keyed relay has changed the order
 *     of their ids
 * @param hasUnsharedFields whether a row can be from an emitter that lacks some of the fields
 * @param replayEndNumbers by partition id
 */
record UpsertOrder(
    boolean hasVersions,
    boolean hasOrderedIds,
    boolean hasRevisions,
    boolean hasUnsharedFields,
    boolean hasOtherEmitters,
    Map<Long, Long> replayEndNumbers) {
  private static final Field VERSION_FIELD = new Field("version", FieldType.INT, false);

  private static final String HAS_SAME_PARTITION =
      "(pg_catalog.split_part(excluded._id, '-', 1) = pg_catalog.split_part(t._id, '-', 1))";

  private static final String DIGITS =
      "pg_catalog.split_part(pg_catalog.split_part(?._id, '/', 1), '-', 2)";

  private static final String PADDED_NUMBER =
      "pg_catalog.lpad(" + DIGITS + ", 20, '0') COLLATE \"C\"";

  /** It is costly, so it is evaluated last. Null in a row that another program has written. */
  private static final String NUMBER =
      "pg_catalog.\"substring\"(" + DIGITS + ", '^[0-9]+$')::numeric";

  private static final String SUFFIX_WITHOUT_INDEXES =
      "pg_catalog.regexp_replace(?._id, '/m?[0-9]+(?=/|$)', '/', 'g')";

  private static final String PATH_SUFFIX =
      "pg_catalog.regexp_replace(" + SUFFIX_WITHOUT_INDEXES + ", '^[^/]*', '')";

  private static final String PADDED_ID =
      "pg_catalog.regexp_replace(pg_catalog.regexp_replace(?._id, '/m?(?=[0-9])', '/0000000000', 'g'), '/0*(?=[0-9]{10})', '/', 'g') COLLATE \"C\"";

  /**
   * Each restore starts its numbers at a random point, so a row with a much higher number than a
   * live record can be from an abandoned cluster.
   */
  private static final long MAX_RESTORED_DISTANCE = 1L << 32;

  static UpsertOrder create(TargetTable table, Chunk chunk, JsonNode unsharedFields) {
    Schema schema = chunk.getSchema();
    boolean hasTimeInKey =
        table.upsertKey().stream()
            .anyMatch(name -> schema.getField(schema.indexOf(name)).type() == FieldType.TIMESTAMP);
    return new UpsertOrder(
        hasTimeInKey && schema.fields().contains(VERSION_FIELD),
        chunk.selectRecords().stream().allMatch(records -> records.provenance() == null),
        table.columns().containsKey("_revision"),
        !unsharedFields.isEmpty(),
        !unsharedFields.isMissingNode(),
        chunk.mapReplayEndNumbers());
  }

  /** Returns the condition under which a record that arrives after its row is older. */
  String formatStaleDelivery() {
    if (hasVersions) {
      // A later record has a lower version after a reset of the junction's state. Ids of two
      // partitions have no order, but a reset is a revision.
      return "(%s AND %s IS NOT TRUE AND (%s OR %s)) IS TRUE"
          .formatted(
              formatLowerVersion(),
              formatIdComparison(">"),
              HAS_SAME_PARTITION + " AND " + formatSameHistory(),
              hasRevisions
                  ? "NOT %s AND excluded._revision::numeric <= t._revision::numeric"
                      .formatted(HAS_SAME_PARTITION)
                  : "false");
    }
    return hasOrderedIds
        ? "(%s AND %s) IS TRUE".formatted(formatIdComparison("<"), formatSameHistory())
        : "false";
  }

  /** Returns the condition under which a replayed record is its row's correction, or newer. */
  String formatNewerReplay() {
    return "(%s OR %s OR %s) IS TRUE"
        .formatted(
            hasVersions
                ? "(%s OR %s) IS NOT TRUE"
                    .formatted(formatLowerVersion(), formatEarlierRecordOfVersion())
                : "t._id = excluded._id",
            hasOrderedIds ? formatIdComparison(">") : "false",
            formatPendingRow());
  }

  /** A rebuilt state can give a version to an earlier record than the live state did. */
  private String formatEarlierRecordOfVersion() {
    return hasOrderedIds && !replayEndNumbers.containsValue(Delivery.REBUILT_STATE)
        ? "excluded.version::numeric = t.version::numeric AND " + formatIdComparison("<")
        : "false";
  }

  /**
   * Returns the condition that the replay will also deliver the row's own record, which a bad
   * change may have given this key.
   */
  private String formatPendingRow() {
    return replayEndNumbers.entrySet().stream()
        .filter(end -> hasOrderedIds && !hasOtherEmitters && end.getValue() > 0)
        .map(end ->
            " OR t._id LIKE '%s%%' AND %s < %d"
                .formatted(
                    Origin.getIdPrefix(end.getKey()), NUMBER.replace("?.", "t."), end.getValue()))
        .collect(
            Collectors.joining(
                "",
                "%s AND %s AND (false"
                    .formatted(
                        HAS_SAME_PARTITION + " AND " + formatComparison(PATH_SUFFIX, "="),
                        hasVersions ? "(%s) IS NOT TRUE".formatted(formatLowerVersion()) : "true"),
                ")"));
  }

  /** Returns the condition under which a replayed record may be newer or older than its row. */
  String formatUnorderedReplay() {
    String isOlder =
        hasVersions ? HAS_SAME_PARTITION : hasOrderedIds ? formatIdComparison("<") : "false";
    return "NOT (%s) AND %s IS NOT TRUE"
        .formatted(formatNewerReplay(), hasUnsharedFields ? "false" : isOlder);
  }

  /** A record with the id of its row corrects it, whatever its version is. */
  private static String formatLowerVersion() {
    return "excluded.version::numeric < t.version::numeric AND t._id IS DISTINCT FROM excluded._id";
  }

  private static String formatSameHistory() {
    String stored = NUMBER.replace("?.", "t.");
    return "(%s < %d OR %s - %s < %d)"
        .formatted(
            stored,
            RestoreEpoch.MIN_RESTORED_NUMBER,
            stored,
            NUMBER.replace("?.", "excluded."),
            MAX_RESTORED_DISTANCE);
  }

  /** Compares the record numbers of one partition, and then the indexes of one record's copies. */
  private static String formatIdComparison(String operator) {
    return "(CASE WHEN NOT %s THEN NULL WHEN %s THEN %s WHEN %s THEN %s END)"
        .formatted(
            HAS_SAME_PARTITION,
            formatComparison(PADDED_NUMBER, "<>"),
            formatComparison(PADDED_NUMBER, operator),
            formatComparison(SUFFIX_WITHOUT_INDEXES, "="),
            formatComparison(PADDED_ID, operator));
  }

  private static String formatComparison(String value, String operator) {
    return "%s %s %s"
        .formatted(value.replace("?.", "excluded."), operator, value.replace("?.", "t."));
  }
}
