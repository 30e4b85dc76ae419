package dev.penstock.engine.state;

import dev.penstock.engine.entry.StateUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The replay of {@link StateUpdate.StoredCuts}. */
public final class CutTable {
  private final List<StateUpdate.Cut> cuts = new ArrayList<>(0);
  private Map<Long, Long> connectionTimesByInputId = Map.of();

  public int getCutCount() {
    return cuts.size();
  }

  /** Returns an update that restores the table. */
  public StateUpdate.StoredCuts captureCuts() {
    return new StateUpdate.StoredCuts(true, connectionTimesByInputId, List.copyOf(cuts));
  }

  void apply(StateUpdate.StoredCuts update) {
    if (update.replacesAll()) {
      cuts.clear();
      connectionTimesByInputId = update.connectionTimesByInputId();
    }
    cuts.addAll(update.cuts());
  }
}
