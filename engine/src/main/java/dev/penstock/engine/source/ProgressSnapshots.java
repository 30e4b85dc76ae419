package dev.penstock.engine.source;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.protocol.SourceMessage;
import dev.penstock.engine.state.HashRing;
import dev.penstock.engine.state.SourceState;
import dev.penstock.slice.SliceItem.RemovedSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the progress of an ingestor's removed sources as it was before its next source started. The
 * next one continues the same positions and hashes, and what it reads is not the removed source's.
 * A snapshot is stored among the positions: a copy of them, and the end of each ring.
 */
final class ProgressSnapshots {
  private static final String PREFIX = "removed-source\n";
  private static final String POSITION = "position\n";
  private static final String IDENTITIES = "identities\n";
  private static final String MESSAGES = "messages\n";
  private static final String NEXT_SLOT = "slot";
  private static final String LAST_HASH = "hash";

  private ProgressSnapshots() {}

  /** Returns the updates that leave a snapshot for each of {@code sources}, and no other. */
  static List<StateUpdate> createSnapshots(SourceState state, List<RemovedSource> sources) {
    Map<String, Long> positions = state.copyPositions();
    Map<String, Long> changes = new TreeMap<>();
    for (String name : positions.keySet()) {
      if (name.startsWith(PREFIX)
          && sources.stream().noneMatch(source -> name.startsWith(formatPrefix(source)))) {
        changes.put(name, -1L);
      }
    }
    for (RemovedSource source : sources) {
      if (!hasSnapshot(positions, source)) {
        String prefix = formatPrefix(source);
        selectLivePositions(positions)
            .forEach((name, value) -> changes.put(prefix + POSITION + name, value));
        putRingEnd(changes, prefix + IDENTITIES, state.getIdentities());
        putRingEnd(changes, prefix + MESSAGES, state.getMessages());
      }
    }
    return createUpdates(changes);
  }

  /** Returns the updates that store {@code changes} of the removed {@code source} itself. */
  static List<StateUpdate> createUpdates(
      SourceState state, RemovedSource source, Map<String, Long> changes) {
    Map<String, Long> all = new TreeMap<>(changes);
    if (hasSnapshot(state.copyPositions(), source)) {
      changes.forEach((name, value) -> all.put(formatPrefix(source) + POSITION + name, value));
    }
    return createUpdates(all);
  }

  private static List<StateUpdate> createUpdates(Map<String, Long> changes) {
    List<StateUpdate> updates = new ArrayList<>();
    changes.forEach((name, value) -> updates.add(new StateUpdate.SourcePosition(name, value)));
    return updates;
  }

  static SourceMessage.Progress readProgress(SourceState state, RemovedSource source) {
    Map<String, Long> positions = state.copyPositions();
    if (!hasSnapshot(positions, source)) {
      return new SourceMessage.Progress(
          source,
          selectLivePositions(positions),
          state.getIdentities().copyHashes(),
          state.getMessages().copyHashes());
    }
    String prefix = formatPrefix(source);
    Map<String, Long> stored = new TreeMap<>();
    positions.forEach((name, value) -> {
      if (name.startsWith(prefix + POSITION)) {
        stored.put(name.substring(prefix.length() + POSITION.length()), value);
      }
    });
    return new SourceMessage.Progress(
        source,
        stored,
        readHashes(positions, prefix + IDENTITIES, state.getIdentities()),
        readHashes(positions, prefix + MESSAGES, state.getMessages()));
  }

  private static void putRingEnd(Map<String, Long> changes, String prefix, HashRing ring) {
    changes.put(prefix + NEXT_SLOT, (long) ring.getNextSlot());
    changes.put(prefix + LAST_HASH, getLastHash(ring.copyHashes()));
  }

  /** Returns the hashes that the ring still has from before the stored end, oldest first. */
  private static long[] readHashes(Map<String, Long> positions, String prefix, HashRing ring) {
    long[] hashes = ring.copyHashes();
    int laterCount = ring.countSlotsSince(positions.getOrDefault(prefix + NEXT_SLOT, 0L));
    long[] earlier = Arrays.copyOf(hashes, Math.max(0, hashes.length - 2 * laterCount));
    // Another last hash means that the next source has overwritten the whole ring.
    return getLastHash(earlier) == positions.getOrDefault(prefix + LAST_HASH, 0L)
        ? earlier
        : new long[0];
  }

  /** A negative position would be a deletion. */
  private static long getLastHash(long[] hashes) {
    return hashes.length == 0 ? 0 : hashes[hashes.length - 1] & Long.MAX_VALUE;
  }

  private static Map<String, Long> selectLivePositions(Map<String, Long> positions) {
    Map<String, Long> live = new TreeMap<>(positions);
    live.keySet().removeIf(name -> name.startsWith(PREFIX));
    return live;
  }

  private static boolean hasSnapshot(Map<String, Long> positions, RemovedSource source) {
    return positions.containsKey(formatPrefix(source) + IDENTITIES + NEXT_SLOT);
  }

  private static String formatPrefix(RemovedSource source) {
    return PREFIX + source.revision() + "\n";
  }
}
