package dev.penstock.operator.step;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.penstock.core.data.Origin;
import dev.penstock.operator.InputAvailability;
import dev.penstock.operator.Junction;
import dev.penstock.operator.Outage;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.StateTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Stores the outages of each input partition of a {@code silence}, in its own ingest time. One is a
 * period without an entry, not even a heartbeat: a partition that cannot commit appends none, and a
 * forward step of its clock looks the same. The others are those of the whole ingestor, from {@link
 * InputAvailability}.
 */
final class InputOutages {
  private static final byte OUTAGES_SUFFIX = 1;
  private static final byte SWEEP_SUFFIX = 2;
  private static final byte CONFIRMED_SUFFIX = 3;

  /** A clock is stored at most this often. */
  private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Beyond this count, a partition's two oldest outages and the time between them become one. */
  private static final int MAX_OUTAGE_COUNT = 64;

  private final StateTable table;
  private final long intervalNanos;

  InputOutages(WindowStep step, Junction.StateContext state) {
    table = step.declaration().openHorizonTable(state);
    intervalNanos = Junction.getHeartbeatIntervalNanos(step.timing().idleNanos());
  }

  /** Stores the time of the clock {@code key}, and returns by how much that has advanced it. */
  private long advanceClock(byte[] key, long nowNanos) {
    int address = table.findAddress(key);
    // Nothing is known of the time before a partition's first entry, as after a repartitioning.
    long elapsedNanos = nowNanos - (address == StateTable.ABSENT ? 0 : table.getTimeNanos(address));
    if (elapsedNanos < RESOLUTION_NANOS) {
      return 0;
    }
    table.putEntry(address, key, nowNanos, new ByteWriter(0));
    return elapsedNanos;
  }

  /** Stores the time of the entry at {@code origin}, and the outages that have become known. */
  void observeEntry(Origin origin, InputAvailability availability) {
    long partitionId = origin.partitionId();
    long nowNanos = origin.ingestTimeNanos();
    Outage gap =
        new Outage(nowNanos - advanceClock(Longs.toByteArray(partitionId), nowNanos), nowNanos);
    if (gap.exceedsHeartbeatGap(intervalNanos)) {
      addOutage(partitionId, gap);
    }
    if (availability.untilNanos() == Long.MAX_VALUE) {
      return;
    }
    // The later outages of a backlog would displace those that its keys still need.
    long untilNanos = Math.min(availability.untilNanos(), nowNanos);
    long fromNanos =
        untilNanos - advanceClock(createKey(partitionId, CONFIRMED_SUFFIX), untilNanos);
    for (Outage outage : availability.outages()) {
      if (Math.max(fromNanos, outage.startNanos()) < Math.min(untilNanos, outage.endNanos())
          && outage.exceedsHeartbeatGap(intervalNanos)) {
        addOutage(
            partitionId, new Outage(Math.max(fromNanos, outage.startNanos()), outage.endNanos()));
      }
    }
  }

  /** Returns the ingest time up to which the partition's outages are all known. */
  long getConfirmedNanos(Origin origin, InputAvailability availability) {
    if (availability.untilNanos() == Long.MAX_VALUE) {
      return origin.ingestTimeNanos();
    }
    int address = table.findAddress(createKey(origin.partitionId(), CONFIRMED_SUFFIX));
    return address == StateTable.ABSENT
        ? 0
        : Math.min(origin.ingestTimeNanos(), table.getTimeNanos(address));
  }

  /** Returns by how much the partition's time has advanced since the last such call. */
  long advanceSweepClock(Origin origin) {
    return advanceClock(createKey(origin.partitionId(), SWEEP_SUFFIX), origin.ingestTimeNanos());
  }

  /** Returns the partition's outages by their start. They can overlap. */
  List<Outage> listOutages(long partitionId) {
    List<Outage> outages = new ArrayList<>();
    int address = table.findAddress(createKey(partitionId, OUTAGES_SUFFIX));
    if (address != StateTable.ABSENT) {
      ByteReader input = new ByteReader(table.readValue(address), 0);
      for (int count = input.readLength(); count > 0; count--) {
        outages.add(new Outage(input.readLong(), input.readLong()));
      }
    }
    return outages;
  }

  private void addOutage(long partitionId, Outage added) {
    List<Outage> outages = listOutages(partitionId);
    if (outages.stream()
        .anyMatch(known ->
            known.startNanos() <= added.startNanos() && added.endNanos() <= known.endNanos())) {
      return;
    }
    outages.add(added);
    outages.sort(Comparator.comparingLong(Outage::startNanos));
    if (outages.size() > MAX_OUTAGE_COUNT) {
      Outage first = outages.removeFirst();
      outages.set(
          0,
          new Outage(
              first.startNanos(), Math.max(first.endNanos(), outages.getFirst().endNanos())));
    }
    ByteWriter value = new ByteWriter(2 * Long.BYTES * outages.size());
    value.writeVarint(outages.size());
    for (Outage outage : outages) {
      value.writeLong(outage.startNanos());
      value.writeLong(outage.endNanos());
    }
    byte[] key = createKey(partitionId, OUTAGES_SUFFIX);
    table.putEntry(table.findAddress(key), key, added.endNanos(), value);
  }

  private static byte[] createKey(long partitionId, byte suffix) {
    return Bytes.concat(Longs.toByteArray(partitionId), new byte[] {suffix});
  }
}
