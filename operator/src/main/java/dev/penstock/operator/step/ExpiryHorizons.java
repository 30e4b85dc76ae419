package dev.penstock.operator.step;

import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.StateTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The horizons of one table of keyed state. A <i>horizon</i> is the expiry in force at a barrier,
 * with the ingest time up to which entries had expired by then. One input can be several barriers
 * ahead of another, so a horizon stays until every input has passed a later one.
 *
 * <p>They share one entry, whose time is the {@code untilNanos} of the first.
 */
final class ExpiryHorizons {
  private static final byte[] KEY = {0};

  /** {@code openRevision} is that of the segment which the barrier closes. */
  record Horizon(long openRevision, long expiryNanos, long untilNanos) {}

  /** By descending {@code untilNanos}. */
  private final List<Horizon> horizons = new ArrayList<>();

  ExpiryHorizons(@Nullable StateTable table) {
    int address = table == null ? StateTable.ABSENT : table.findAddress(KEY);
    if (table != null && address != StateTable.ABSENT) {
      ByteReader input = new ByteReader(table.readValue(address), 0);
      horizons.add(new Horizon(input.readLong(), input.readLong(), table.getTimeNanos(address)));
      while (input.getPosition() < table.getValueLength(address)) {
        horizons.add(new Horizon(input.readLong(), input.readLong(), input.readLong()));
      }
    }
  }

  /** Returns the time up to which barriers have expired the entries that a record reads. */
  long getExpiredUntilNanos(long revision, long nowNanos) {
    long untilNanos = Long.MIN_VALUE;
    for (Horizon horizon : horizons) {
      // A lagging partition's records can precede the horizon's segment, or its barrier.
      if (revision >= horizon.openRevision) {
        untilNanos =
            Math.max(untilNanos, Math.min(horizon.untilNanos, nowNanos - horizon.expiryNanos));
      }
    }
    return untilNanos;
  }

  /**
   * Stores {@code added} in {@code table}.
   *
   * @param oldestPendingNanos the ingest time that every input has reached
   */
  static void addHorizon(StateTable table, Horizon added, long oldestPendingNanos) {
    List<Horizon> candidates = new ExpiryHorizons(table).horizons;
    candidates.add(added);
    candidates.sort(Comparator.comparingLong(Horizon::untilNanos).reversed());
    List<Horizon> retained = new ArrayList<>();
    ByteWriter value = new ByteWriter(3 * Long.BYTES * candidates.size());
    for (Horizon horizon : candidates) {
      if (retained.stream().noneMatch(later -> supersedes(later, horizon, oldestPendingNanos))) {
        value.writeLong(horizon.openRevision);
        value.writeLong(horizon.expiryNanos);
        if (!retained.isEmpty()) {
          value.writeLong(horizon.untilNanos);
        }
        retained.add(horizon);
      }
    }
    table.putEntry(table.findAddress(KEY), KEY, retained.getFirst().untilNanos, value);
  }

  private static boolean supersedes(Horizon later, Horizon earlier, long oldestPendingNanos) {
    return (later.openRevision <= earlier.openRevision && later.expiryNanos <= earlier.expiryNanos)
        || later.untilNanos + later.expiryNanos < oldestPendingNanos;
  }
}
