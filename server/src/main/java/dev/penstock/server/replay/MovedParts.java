package dev.penstock.server.replay;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The parts of windows whose rows a bad change has moved across a split. A delivered part without a
 * correction at its own split gets the nearest correction without a delivered part. Confined to one
 * thread.
 */
final class MovedParts {
  /** An estimate for a key and its list. */
  private static final int BYTES_PER_WINDOW = 256;

  /**
   * The correction at {@code correctedSplit} takes the id of the part at {@code deliveredSplit}.
   */
  private record Move(long correctedSplit, long deliveredSplit) {}

  private final Map<ByteBuffer, List<Move>> movesByWindow = new HashMap<>();

  /** Replaces the window's moves, given the split revisions of its unmatched parts, ascending. */
  void setParts(byte[] window, List<Long> deliveredSplits, List<Long> correctedSplits) {
    List<Long> freeSplits = new ArrayList<>(correctedSplits);
    List<Move> moves = new ArrayList<>();
    for (long deliveredSplit : deliveredSplits) {
      int earlierCount = (int) freeSplits.stream().filter(split -> split < deliveredSplit).count();
      if (!freeSplits.isEmpty()) {
        moves.add(new Move(freeSplits.remove(Math.max(0, earlierCount - 1)), deliveredSplit));
      }
    }
    movesByWindow.compute(ByteBuffer.wrap(window), (_, _) -> moves.isEmpty() ? null : moves);
  }

  /** Returns the splits of the delivered parts that the corrections at one split replace. */
  List<Long> listDeliveredSplits(byte[] window, long correctedSplit) {
    return movesByWindow.getOrDefault(ByteBuffer.wrap(window), List.of()).stream()
        .filter(move -> move.correctedSplit == correctedSplit)
        .map(Move::deliveredSplit)
        .toList();
  }

  long getMemoryBytes() {
    return (long) BYTES_PER_WINDOW * movesByWindow.size();
  }
}
