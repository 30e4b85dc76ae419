package dev.penstock.control.state;

import dev.penstock.control.api.TrustPolicy;
import dev.penstock.slice.SliceItem.RemovedSource;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A snapshot as it is stored, in version 3. Version 1 is a {@link Snapshot} alone. */
@SuppressWarnings("ArrayRecordComponent")
public record StoredSnapshot(
    Snapshot snapshot,
    List<long[]> expiredChangeIds,
    List<RemovedSource> removedSources,
    int featureLevel,
    long[] olderChangeIdFilter,
    @Nullable TrustPolicy trust,
    long restoreId) {
  private static final byte VERSION = 3;

  /** Version 2 of this record. */
  public record Version2(Snapshot snapshot, List<long[]> expiredChangeIds) {}

  /** Captures {@code state}. The returned supplier encodes it, and may run on another thread. */
  public static Supplier<byte[]> captureState(ControlState state) {
    Supplier<Snapshot> snapshot = Snapshot.capture(state);
    List<long[]> expiredChangeIds = state.history.expiredIds.copyBlocks();
    List<RemovedSource> removedSources = state.removedSources.copyAll();
    long[] filter = state.history.expiredIds.getFilter();
    int featureLevel = state.featureLevel;
    TrustPolicy trust = state.access.getTrust();
    long restoreId = state.restoreId;
    return () ->
        StorageFormat.encode(
            StoredSnapshot.class,
            VERSION,
            new StoredSnapshot(
                snapshot.get(),
                expiredChangeIds,
                removedSources,
                featureLevel,
                filter,
                trust,
                restoreId));
  }

  /** Builds the state from a snapshot of any version. */
  public static ControlState restoreState(byte[] bytes) {
    ControlState state = new ControlState();
    restoreInto(state, bytes);
    return state;
  }

  /** Adds a snapshot to a state without revisions. */
  static void restoreInto(ControlState state, byte[] bytes) {
    StoredSnapshot stored =
        switch (bytes[0]) {
          case 1 ->
              new StoredSnapshot(
                  StorageFormat.decode(Snapshot.class, bytes),
                  List.of(),
                  List.of(),
                  0,
                  new long[0],
                  null,
                  0);
          case 2 -> {
            Version2 old = StorageFormat.decode(Version2.class, bytes[0], bytes);
            yield new StoredSnapshot(
                old.snapshot, old.expiredChangeIds, List.of(), 0, new long[0], null, 0);
          }
          default -> StorageFormat.decode(StoredSnapshot.class, VERSION, bytes);
        };
    state.featureLevel = Math.max(state.featureLevel, stored.featureLevel);
    state.history.expiredIds.restoreFilter(stored.olderChangeIdFilter);
    state.history.expiredIds.restoreBlocks(stored.expiredChangeIds);
    stored.snapshot.restoreInto(state);
    stored.removedSources.forEach(source -> state.removedSources.update(source, true));
    state.access.setTrust(Objects.requireNonNullElse(stored.trust, TrustPolicy.EMPTY));
    state.restoreId = stored.restoreId;
  }
}
