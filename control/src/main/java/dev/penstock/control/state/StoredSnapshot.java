package dev.penstock.control.state;

import dev.penstock.control.api.ReplayJob;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.slice.LogRecovery;
import dev.penstock.slice.SliceItem.RemovedSource;
import dev.penstock.slice.StreamConversion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** A snapshot as it is stored, in version 3. Version 1 is a {@link Snapshot} alone. */
public record StoredSnapshot(
    Snapshot snapshot,
    List<long[]> expiredChangeIds,
    List<RemovedSource> removedSources,
    int featureLevel,
    long historyId,
    Map<Long, LogRecovery> recoveries,
    Map<Long, AppliedEntries.SequenceRange> sequencesByTerm,
    long decisionSequence,
    Map<Long, StreamConversion> streamConversions,
    List<ReplayJob> replays,
    List<RestoreGap> restoreGaps,
    List<Long> restoredSourceKeys,
    List<LineageTable.Lineage> lineages) {
  /** The first byte of the stored form. */
  public static final byte VERSION = 3;

  /** Version 2 of this record. */
  public record Version2(Snapshot snapshot, List<long[]> expiredChangeIds) {}

  /** Captures {@code state}. The returned supplier encodes it, and may run on another thread. */
  public static Supplier<byte[]> captureState(ControlState state) {
    Supplier<StoredSnapshot> stored = capture(state, Snapshot.capture(state));
    return () -> StorageFormat.encode(StoredSnapshot.class, VERSION, stored.get());
  }

  /** Returns an equal state that shares only immutable records with {@code state}. */
  public static ControlState copyState(ControlState state) {
    ControlState copy = buildState(capture(state, Snapshot.captureTables(state)).get());
    copy.graph = state.graph;
    copy.flows.copyFrom(state.flows);
    return copy;
  }

  private static Supplier<StoredSnapshot> capture(ControlState state, Supplier<Snapshot> snapshot) {
    long decisionSequence = state.decisionSequence;
    Map<Long, StreamConversion> streamConversions = new TreeMap<>(state.getStreamConversions());
    List<long[]> expiredChangeIds = state.history.expiredIds.copyBlocks();
    List<RemovedSource> removedSources = state.removedSources.copyAll();
    List<ReplayJob> replays = state.replays.copyAll();
    List<RestoreGap> restoreGaps = state.restoreGaps;
    List<Long> restoredSourceKeys = state.restoredSourceKeys;
    List<LineageTable.Lineage> lineages = state.lineages.copyAll();
    int featureLevel = state.featureLevel;
    long historyId = state.historyId;
    Map<Long, LogRecovery> recoveries = new TreeMap<>(state.recoveries);
    Map<Long, AppliedEntries.SequenceRange> sequencesByTerm =
        new TreeMap<>(state.appliedEntries.rangesByTerm);
    return () ->
        new StoredSnapshot(
            snapshot.get(),
            expiredChangeIds,
            removedSources,
            featureLevel,
            historyId,
            recoveries,
            sequencesByTerm,
            decisionSequence,
            streamConversions,
            replays,
            restoreGaps,
            restoredSourceKeys,
            lineages);
  }

  /** Builds the state from a snapshot of any version. */
  public static ControlState restoreState(byte[] bytes) {
    StoredSnapshot stored =
        switch (bytes[0]) {
          case 1 ->
              new StoredSnapshot(
                  StorageFormat.decode(Snapshot.class, bytes),
                  List.of(),
                  List.of(),
                  0,
                  0,
                  Map.of(),
                  Map.of(),
                  0,
                  Map.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of());
          case 2 -> {
            Version2 old = StorageFormat.decode(Version2.class, bytes[0], bytes);
            yield new StoredSnapshot(
                old.snapshot,
                old.expiredChangeIds,
                List.of(),
                0,
                0,
                Map.of(),
                Map.of(),
                0,
                Map.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of());
          }
          default -> StorageFormat.decode(StoredSnapshot.class, VERSION, bytes);
        };
    return buildState(stored);
  }

  private static ControlState buildState(StoredSnapshot stored) {
    ControlState state = new ControlState();
    state.decisionSequence = stored.decisionSequence;
    state.featureLevel = Math.max(state.featureLevel, stored.featureLevel);
    state.historyId = stored.historyId;
    state.restoreGaps = stored.restoreGaps;
    state.restoredSourceKeys = stored.restoredSourceKeys;
    state.appliedEntries.rangesByTerm.putAll(stored.sequencesByTerm);
    state.getStreamConversions().putAll(stored.streamConversions);
    state.recoveries.putAll(stored.recoveries);
    state.history.expiredIds.restoreBlocks(stored.expiredChangeIds);
    stored.snapshot.restoreInto(state);
    stored.lineages.forEach(state.lineages::putLineage);
    stored.replays.forEach(replay -> state.replays.setReplay(replay.id(), replay));
    stored.removedSources.forEach(source -> state.removedSources.update(source, true));
    return state;
  }
}
