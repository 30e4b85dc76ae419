package dev.penstock.engine.state;

import dev.penstock.engine.entry.StateUpdate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How far one partition of a keyed relay has received each input. */
public final class ShuffleState {
  private final Map<Long, Long> positionsByInputId = new HashMap<>();
  private long gapNanos;

  /** Returns the position up to which the partition has its rows of the input, or 0. */
  public long getPosition(long inputId) {
    return positionsByInputId.getOrDefault(inputId, 0L);
  }

  /** See {@link StateUpdate.ShuffleProgress#gapNanos}. */
  public long getGapNanos() {
    return gapNanos;
  }

  void apply(StateUpdate.ShuffleProgress progress) {
    positionsByInputId.putAll(progress.positionsByInputId());
    gapNanos = Math.max(gapNanos, progress.gapNanos());
  }

  void captureProgress(List<StateUpdate> updates) {
    if (!positionsByInputId.isEmpty()) {
      updates.add(new StateUpdate.ShuffleProgress(new TreeMap<>(positionsByInputId), gapNanos));
    }
  }
}
