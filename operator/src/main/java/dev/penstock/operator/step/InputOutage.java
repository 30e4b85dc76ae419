package dev.penstock.operator.step;

import com.google.common.primitives.Longs;
import dev.penstock.core.data.Origin;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.StateTable;
import java.util.concurrent.TimeUnit;

/**
 * The latest period in which an input partition of a {@code silence} has had no entry, not even a
 * heartbeat. No key could send then, so that time does not count as silence.
 *
 * @param lengthNanos includes that of earlier outages which the same keys can have had
 */
record InputOutage(long endNanos, long lengthNanos) {
  static final InputOutage NONE = new InputOutage(0, 0);

  private static final byte[] OUTAGE_KEY = {1};

  /** A clock is stored at most this often. */
  private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A partition that has just become idle gets its first heartbeat after two intervals. */
  private static final int MAX_INTERVAL_COUNT = 3;

  static InputOutage read(WindowStep step, Junction.StateContext state) {
    StateTable table = step.declaration().openHorizonTable(state);
    int address = table.findAddress(OUTAGE_KEY);
    return address == StateTable.ABSENT
        ? NONE
        : new InputOutage(
            table.getTimeNanos(address), ByteReader.readLong(table.readValue(address), 0));
  }

  /**
   * Stores the time of the clock {@code key}, and returns by how much that has advanced it. Outside
   * the running graph, where there are no heartbeats, the result is 0.
   */
  static long advanceClock(
      WindowStep step, Junction.StateContext state, byte[] key, long nowNanos) {
    if (state.inputPartitionIds().isEmpty()) {
      return 0;
    }
    StateTable table = step.declaration().openHorizonTable(state);
    int address = table.findAddress(key);
    long elapsedNanos = address == StateTable.ABSENT ? 0 : nowNanos - table.getTimeNanos(address);
    if (address != StateTable.ABSENT && elapsedNanos < RESOLUTION_NANOS) {
      return 0;
    }
    table.putEntry(address, key, nowNanos, new ByteWriter(0));
    return elapsedNanos;
  }

  /** Stores the time of the entry at {@code origin}, and any outage before it. */
  static void observeEntry(WindowStep step, Junction.StateContext state, Origin origin) {
    long nowNanos = origin.ingestTimeNanos();
    long idleNanos = step.timing().idleNanos();
    byte[] clockKey = Longs.toByteArray(origin.partitionId());
    // Nothing is known of the time before a partition's first entry, as after a repartitioning.
    boolean isFirstEntry =
        !state.inputPartitionIds().isEmpty()
            && step.declaration().openHorizonTable(state).findAddress(clockKey)
                == StateTable.ABSENT;
    long elapsedNanos = advanceClock(step, state, clockKey, nowNanos);
    if (isFirstEntry) {
      elapsedNanos = nowNanos;
    }
    if (elapsedNanos > MAX_INTERVAL_COUNT * Junction.getHeartbeatIntervalNanos(idleNanos)) {
      InputOutage previous = read(step, state);
      long startNanos = nowNanos - elapsedNanos;
      long endNanos = Math.max(nowNanos, previous.endNanos);
      ByteWriter length = new ByteWriter(Long.BYTES);
      // The outages of several partitions can overlap.
      length.writeLong(
          startNanos - previous.endNanos >= idleNanos
              ? elapsedNanos
              : Math.max(
                  elapsedNanos,
                  previous.lengthNanos + endNanos - Math.max(startNanos, previous.endNanos)));
      StateTable table = step.declaration().openHorizonTable(state);
      table.putEntry(table.findAddress(OUTAGE_KEY), OUTAGE_KEY, endNanos, length);
    }
  }

  /** Returns from when a key has been silent, given the ingest time of its last record. */
  long getSilenceStartNanos(long lastNanos) {
    return lastNanos >= endNanos ? lastNanos : Math.min(endNanos, lastNanos + lengthNanos);
  }
}
