package dev.penstock.control.state;

import java.util.List;
import java.util.function.Supplier;

/**
 * A snapshot as it is stored: version 1 is a {@link Snapshot} alone, and version 2 is this record.
 */
public record StoredSnapshot(Snapshot snapshot, List<long[]> expiredChangeIds) {
  private static final byte VERSION = 2;

  /** Captures {@code state}. The returned supplier encodes it, and may run on another thread. */
  public static Supplier<byte[]> captureState(ControlState state) {
    Supplier<Snapshot> snapshot = Snapshot.capture(state);
    List<long[]> expiredChangeIds = state.history.expiredIds.copyBlocks();
    return () ->
        StorageFormat.encode(
            StoredSnapshot.class, VERSION, new StoredSnapshot(snapshot.get(), expiredChangeIds));
  }

  /** Builds the state from a snapshot of any version. */
  public static ControlState restoreState(byte[] bytes) {
    StoredSnapshot stored =
        bytes[0] == StorageFormat.VERSION
            ? new StoredSnapshot(StorageFormat.decode(Snapshot.class, bytes), List.of())
            : StorageFormat.decode(StoredSnapshot.class, VERSION, bytes);
    ControlState state = new ControlState();
    state.history.expiredIds.restoreBlocks(stored.expiredChangeIds);
    stored.snapshot.restoreInto(state);
    return state;
  }
}
