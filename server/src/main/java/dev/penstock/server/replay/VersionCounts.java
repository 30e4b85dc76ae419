package dev.penstock.server.replay;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;

/**
 * The highest version of each interval, in the live graph and in a replay. A sink keeps the highest
 * one, so the replay's last version must have the live graph's number: a lower one would be
 * ignored, and a higher one would hide the next live correction. Confined to one thread.
 */
final class VersionCounts implements AutoCloseable {
  static final Field VERSION_FIELD = new Field("version", FieldType.INT, false);

  /** The result of {@link #selectVersion} for an output that is not delivered. */
  static final long SUPERSEDED = 0;

  private final PagedStateStore store = (PagedStateStore) StateStore.create();

  // An interval with one version has no entry. An entry's time is its version.
  private final StateTable liveCounts = store.openTable("live");
  private final StateTable replayedCounts = store.openTable("replayed");

  void addLiveVersion(byte[] interval, long version) {
    addVersion(liveCounts, interval, version);
  }

  void addReplayedVersion(byte[] interval, long version) {
    addVersion(replayedCounts, interval, version);
  }

  /** Returns the number under which the replay delivers its {@code version} of {@code interval}. */
  long selectVersion(byte[] interval, long version) {
    long liveCount = getCount(liveCounts, interval);
    if (version >= getCount(replayedCounts, interval)) {
      return liveCount;
    }
    return version < liveCount ? version : SUPERSEDED;
  }

  long getMemoryBytes() {
    return store.getMemoryBytes();
  }

  private void addVersion(StateTable counts, byte[] interval, long version) {
    if (version > 1 && version > getCount(counts, interval)) {
      counts.putEntry(counts.findAddress(interval), interval, version, new ByteWriter(0));
      store.drainDelta();
    }
  }

  private static long getCount(StateTable counts, byte[] interval) {
    int address = counts.findAddress(interval);
    return address == StateTable.ABSENT ? 1 : counts.getTimeNanos(address);
  }

  @Override
  public void close() {
    store.close();
  }
}
