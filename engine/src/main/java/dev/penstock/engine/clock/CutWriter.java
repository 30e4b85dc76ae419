package dev.penstock.engine.clock;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.Cut;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Stores the cuts of lagging inputs in the task's log. A new primary could otherwise confirm no
 * time until it had read their whole backlog.
 */
final class CutWriter {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long INTERVAL_NANOS_PER_INPUT = TimeUnit.MILLISECONDS.toNanos(20);

  /** Beyond this many stored cuts, at most half as many replace them. */
  private static final int MAX_CUT_COUNT = 16_384;

  private final EventLoop loop;
  private final LogWriter writer;

  /** Each input's last unpassed cut at the previous {@link #appendDueCuts}. */
  private Map<Long, Cut> lastCutsByInputId = Map.of();

  private final Map<Long, Cut> lastStoredCutsByInputId = new HashMap<>();
  private long nextAppendNanos;

  CutWriter(EventLoop loop, LogWriter writer) {
    this.loop = loop;
    this.writer = writer;
    nextAppendNanos = loop.getMonotonicNanos();
  }

  StateUpdate.StoredCuts readCuts() {
    return writer.getState().getCuts().captureCuts();
  }

  /** Stores the latest cut of each input that lags by at least an interval. */
  void appendDueCuts(Map<Long, CutInput> inputs) {
    if (loop.getMonotonicNanos() - nextAppendNanos < 0) {
      return;
    }
    nextAppendNanos =
        loop.getMonotonicNanos()
            + Math.max(MIN_INTERVAL_NANOS, inputs.size() * INTERVAL_NANOS_PER_INPUT);
    Map<Long, Cut> previousLastCuts = lastCutsByInputId;
    lastCutsByInputId = new HashMap<>();
    List<Cut> dueCuts = new ArrayList<>();
    boolean isAnyLagging = false;
    for (CutInput input : inputs.values()) {
      if (!input.cuts.isEmpty()) {
        Cut last = input.cuts.getLast();
        Cut previous = previousLastCuts.get(last.inputId());
        lastCutsByInputId.put(last.inputId(), last);
        if (previous != null && input.cuts.getFirst().headNanos() <= previous.headNanos()) {
          isAnyLagging = true;
          if (!last.equals(lastStoredCutsByInputId.put(last.inputId(), last))) {
            dueCuts.add(last);
          }
        }
      }
    }
    int storedCount = getStoredCount();
    if (storedCount == 0 ? isAnyLagging : storedCount > MAX_CUT_COUNT) {
      replaceCuts(inputs);
    } else if (!dueCuts.isEmpty()) {
      appendUpdate(new StateUpdate.StoredCuts(false, Map.of(), dueCuts));
    } else if (storedCount > 0 && lastCutsByInputId.isEmpty()) {
      replaceCuts(Map.of());
    }
  }

  /** Call it once floors have been lowered, before the entry that has made them invalid. */
  void onFloorsLowered(Map<Long, CutInput> inputs) {
    if (getStoredCount() > 0) {
      replaceCuts(inputs);
    }
  }

  private int getStoredCount() {
    return writer.getState().getCuts().getCutCount();
  }

  private void replaceCuts(Map<Long, CutInput> inputs) {
    int cutCount = inputs.values().stream().mapToInt(input -> input.cuts.size()).sum();
    int stride = 1 + 2 * cutCount / MAX_CUT_COUNT;
    Map<Long, Long> connectionTimes = new TreeMap<>();
    List<Cut> cuts = new ArrayList<>();
    lastStoredCutsByInputId.clear();
    inputs.forEach((inputId, input) -> {
      connectionTimes.put(inputId, input.connectedNanos);
      int count = input.cuts.size();
      for (int index = (count - 1) % stride; index >= 0 && index < count; index += stride) {
        cuts.add(input.cuts.get(index));
        lastStoredCutsByInputId.put(inputId, cuts.getLast());
      }
    });
    appendUpdate(new StateUpdate.StoredCuts(true, connectionTimes, cuts));
  }

  private void appendUpdate(StateUpdate update) {
    writer.appendUpdates(List.of(update), false);
  }
}
