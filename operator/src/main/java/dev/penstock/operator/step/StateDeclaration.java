package dev.penstock.operator.step;

import dev.penstock.core.data.Origin;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.StateTable;
import java.util.List;

/**
 * One table of keyed state.
 *
 * <p>Expired entries are evicted gradually, so a change that lengthens the expiry would revive some
 * of them. A second table therefore has one entry, the <i>horizon</i>: the expiry in force at a
 * barrier, with the ingest time up to which entries had expired by then.
 *
 * @param name identifies the state across changes
 * @param layout what must be equal for a change to keep the state
 * @param tableId replaces the junction's state id unless it is 0
 * @param expiryNanos {@link Long#MAX_VALUE} if entries do not expire
 */
record StateDeclaration(String name, String layout, long tableId, long expiryNanos) {
  private static final byte[] HORIZON_KEY = {0};

  /** An eviction without records examines as many keys as a batch of this size. */
  private static final int EVICTION_ROW_COUNT = 16_384;

  /** Records the ingest time of {@code origin}, and returns the time to evict by. */
  static long advanceEvictionTime(Origin origin, Junction.StateContext state) {
    return state.oldestPendingNanos() == 0
        ? 0
        : getStore(state)
            .advanceEvictionTime(Math.min(origin.ingestTimeNanos(), state.oldestPendingNanos()));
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
    long untilNanos = expiryNanos == Long.MAX_VALUE ? Long.MIN_VALUE : nowNanos - expiryNanos;
    StateTable table =
        getStore(state).findTable(getTableName(state.stateId()) + StateTable.HORIZON_SUFFIX);
    int address = table == null ? StateTable.ABSENT : table.findAddress(HORIZON_KEY);
    if (table == null || address == StateTable.ABSENT) {
      return untilNanos;
    }
    ByteReader horizon = new ByteReader(table.readValue(address), 0);
    long openRevision = horizon.readLong();
    long earlierExpiryNanos = horizon.readLong();
    // A lagging partition's records can precede the horizon's segment, or its barrier.
    return revision < openRevision
        ? untilNanos
        : Math.max(
            untilNanos, Math.min(table.getTimeNanos(address), nowNanos - earlierExpiryNanos));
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
    StateTable table = openHorizonTable(state);
    int address = table.findAddress(HORIZON_KEY);
    if (address == StateTable.ABSENT || table.getTimeNanos(address) < nowNanos - expiryNanos) {
      ByteWriter horizon = new ByteWriter(2 * Long.BYTES);
      horizon.writeLong(openRevision);
      horizon.writeLong(expiryNanos);
      table.putEntry(address, HORIZON_KEY, nowNanos - expiryNanos, horizon);
    }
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
