package dev.penstock.operator.step;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.StateTable;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * One table of keyed state.
 *
 * <p>Expired entries are evicted gradually, so a change that lengthens the expiry would revive some
 * of them. A second table therefore has the {@link ExpiryHorizons}.
 *
 * @param name identifies the state across changes
 * @param layout what must be equal for a change to keep the state
 * @param tableId replaces the junction's state id unless it is 0
 * @param expiryNanos {@link Long#MAX_VALUE} if entries do not expire
 */
record StateDeclaration(String name, String layout, long tableId, long expiryNanos) {
  /** An eviction without records examines as many keys as a batch of this size. */
  private static final int EVICTION_ROW_COUNT = 16_384;

  /** Records the ingest time of {@code origin}, and returns the time to evict by. */
  static long advanceEvictionTime(Origin origin, Junction.StateContext state) {
    return state.oldestPendingNanos() == 0
        ? 0
        : getStore(state)
            .advanceEvictionTime(Math.min(origin.ingestTimeNanos(), getOldestReadNanos(state)));
  }

  /**
   * Returns a lower bound on {@link #getReadNanos} of all later rows. A row that the junction's
   * window or sort emits after a lag has the time at which it was due.
   */
  static long getOldestReadNanos(Junction.StateContext state) {
    return Math.min(state.oldestPendingNanos(), state.store().getEarliestDueNanos());
  }

  /**
   * Returns the time at which {@code row} reads state. One release of a window or a sort can span a
   * whole pause. A keyed relay's time can be ahead of its rows, and entries are stored under it.
   */
  static long getReadNanos(Records input, int row) {
    long rowNanos = input.getIngestTimeNanos(row);
    return input.provenance() != null && input.provenance().isRekeyed(row)
        ? Math.max(rowNanos, input.origin().ingestTimeNanos())
        : rowNanos;
  }

  List<String> getTableNames(long stateId) {
    String tableName = getTableName(stateId);
    return List.of(
        tableName,
        tableName + StateTable.HORIZON_SUFFIX,
        tableName + StateTable.HISTORY_SUFFIX,
        tableName + StateTable.FIELDS_SUFFIX);
  }

  /** Returns the table of a {@link PassHistory}. */
  StateTable openHistoryTable(Junction.StateContext state) {
    return getStore(state).openTable(getTableName(state.stateId()) + StateTable.HISTORY_SUFFIX);
  }

  /** Returns the table of the entries that belong to no key. */
  StateTable openHorizonTable(Junction.StateContext state) {
    return getStore(state).openTable(getTableName(state.stateId()) + StateTable.HORIZON_SUFFIX);
  }

  /** Returns the table of {@link LargeFields}. */
  StateTable openFieldsTable(Junction.StateContext state) {
    return getStore(state).openTable(getTableName(state.stateId()) + StateTable.FIELDS_SUFFIX);
  }

  StateTable openTable(Junction.StateContext state) {
    return getStore(state).openTable(getTableName(state.stateId()));
  }

  /** Returns the time at or before which an entry has expired for a record of {@code revision}. */
  long getExpiredUntilNanos(Junction.StateContext state, long revision, long nowNanos) {
    return readExpiry(state, revision).applyAsLong(nowNanos);
  }

  /** Returns {@link #getExpiredUntilNanos} as a function of a record's time. */
  LongUnaryOperator readExpiry(Junction.StateContext state, long revision) {
    ExpiryHorizons horizons =
        new ExpiryHorizons(
            getStore(state).findTable(getTableName(state.stateId()) + StateTable.HORIZON_SUFFIX));
    return nowNanos ->
        Math.max(
            expiryNanos == Long.MAX_VALUE ? Long.MIN_VALUE : nowNanos - expiryNanos,
            horizons.getExpiredUntilNanos(revision, nowNanos));
  }

  /** Continues the scan for entries that had expired at {@code nowNanos}, and counts them. */
  long evictEntries(Junction.StateContext state, long nowNanos) {
    return expiryNanos == Long.MAX_VALUE
        ? 0
        : evictEntries(
            state,
            EVICTION_ROW_COUNT,
            nowNanos - PagedStateStore.EVICTION_DELAY_NANOS - expiryNanos);
  }

  /** Runs {@link StateTable#evictEntries} on the table and on its history. */
  long evictEntries(Junction.StateContext state, int rowCount, long cutoffNanos) {
    return evictFromTable(state, "", rowCount, cutoffNanos)
        + evictFromTable(
            state, StateTable.HISTORY_SUFFIX, rowCount, PassHistory.getCutoffNanos(cutoffNanos));
  }

  private long evictFromTable(
      Junction.StateContext state, String suffix, int rowCount, long cutoffNanos) {
    StateTable table = getStore(state).findTable(getTableName(state.stateId()) + suffix);
    return table == null ? 0 : table.evictEntries(rowCount, cutoffNanos);
  }

  /** Records the horizon at the end of the segment that opened at {@code openRevision}. */
  void advanceHorizon(Junction.StateContext state, long openRevision, long nowNanos) {
    if (expiryNanos == Long.MAX_VALUE) {
      return;
    }
    ExpiryHorizons.addHorizon(
        openHorizonTable(state),
        new ExpiryHorizons.Horizon(openRevision, expiryNanos, nowNanos - expiryNanos),
        state.oldestPendingNanos());
  }

  String getTableName(long stateId) {
    return Long.toString(tableId == 0 ? stateId : tableId, Character.MAX_RADIX)
        + "/"
        + name
        + "/"
        + layout;
  }

  private static PagedStateStore getStore(Junction.StateContext state) {
    return (PagedStateStore) state.store();
  }
}
