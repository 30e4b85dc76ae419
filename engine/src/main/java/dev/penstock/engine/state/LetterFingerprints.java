package dev.penstock.engine.state;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.RepeatableLetters;
import dev.penstock.slice.CursorKey;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The stored dead letters that a task can send again and that no position identifies, such as a
 * sink's rejections. Each is kept until the task's cursor has committed a higher position.
 */
public final class LetterFingerprints {
  private static final int ESTIMATED_FINGERPRINT_BYTES = 10;

  private record Segment(String nodeId, CursorKey cursor) {}

  private static final class Fingerprints {
    final Map<Long, Long> positionsByFingerprint = new LinkedHashMap<>();
    long committedPosition = -1;
  }

  private final Map<Segment, Fingerprints> fingerprintsBySegment = new LinkedHashMap<>();
  private long fingerprintCount;

  /** Omits the error, which a sink can word differently for each attempt. */
  public static long computeFingerprint(RecordFailure letter) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putUnencodedChars(letter.id())
        .putUnencodedChars(letter.dataJson())
        .hash()
        .asLong();
  }

  public boolean containsLetter(String nodeId, CursorKey cursor, RecordFailure letter) {
    Fingerprints known = fingerprintsBySegment.get(new Segment(nodeId, cursor));
    return known != null && known.positionsByFingerprint.containsKey(computeFingerprint(letter));
  }

  /**
   * Returns whether {@code cursor} has committed a higher position, which it does only after the
   * letters at {@code position} are stored. Only a deposed task can still send those.
   */
  public boolean isPassed(String nodeId, CursorKey cursor, long position) {
    Fingerprints known = fingerprintsBySegment.get(new Segment(nodeId, cursor));
    return known != null && position < known.committedPosition;
  }

  /** Returns the updates that remove all fingerprints of a node. */
  public List<StateUpdate> createRemovals(String nodeId) {
    return fingerprintsBySegment.keySet().stream()
        .filter(segment -> segment.nodeId().equals(nodeId))
        .<StateUpdate>map(segment ->
            new RepeatableLetters(nodeId, segment.cursor(), 0, new long[0], Long.MAX_VALUE))
        .toList();
  }

  void applyUpdate(RepeatableLetters update) {
    Segment segment = new Segment(update.nodeId(), update.cursor());
    Fingerprints known = fingerprintsBySegment.computeIfAbsent(segment, _ -> new Fingerprints());
    Map<Long, Long> positions = known.positionsByFingerprint;
    fingerprintCount -= positions.size();
    if (update.committedPosition() > known.committedPosition) {
      known.committedPosition = update.committedPosition();
      positions.values().removeIf(position -> position < update.committedPosition());
    }
    for (long fingerprint : update.fingerprints()) {
      positions.putIfAbsent(fingerprint, update.position());
    }
    fingerprintCount += positions.size();
    if (positions.isEmpty()) {
      fingerprintsBySegment.remove(segment);
    }
  }

  long getSizeBytes() {
    return fingerprintCount * ESTIMATED_FINGERPRINT_BYTES;
  }

  /** A segment's fingerprints all get its highest position, which only keeps them longer. */
  void captureFingerprints(List<StateUpdate> updates) {
    fingerprintsBySegment.forEach((segment, known) ->
        updates.add(
            new RepeatableLetters(
                segment.nodeId(),
                segment.cursor(),
                Collections.max(known.positionsByFingerprint.values()),
                Longs.toArray(known.positionsByFingerprint.keySet()),
                known.committedPosition)));
  }
}
