package dev.penstock.operator.step;

import dev.penstock.core.data.Origin;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.OverdueWindow;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.Supplier;

/** Describes the {@link OverdueWindow} of a key, for one batch. */
record WaitReporter(
    WindowTiming timing,
    Junction.StateContext state,
    SourceSuccession succession,
    long nowNanos,
    long progressNanos) {
  private static final int MAX_SHOWN_KEY_BYTES = 64;

  void reportWait(KeyWindows entry, Supplier<byte[]> key) {
    OpenWindow oldest = entry.progress == null ? null : entry.findEarliestDueWindow();
    OverdueWindow reported = state.store().getOverdueWindow();
    if (oldest != null
        && entry.progress != null
        && nowNanos - oldest.dueNanos > timing.idleNanos()) {
      String description =
          "The %s of key=%s at time=%s has waited for longer than idleTimeout for %s"
              .formatted(
                  timing.isSort() ? "record" : "window",
                  formatKey(entry, key.get()),
                  Instant.EPOCH.plusNanos(oldest.startNanos),
                  describeAwaitedInput(entry.progress, oldest));
      state
          .store()
          .setOverdueWindow(new OverdueWindow(key.get(), state.streamRevision(), description));
    } else if (reported != null && Arrays.equals(reported.key(), key.get())) {
      state.store().setOverdueWindow(null);
    }
  }

  private String describeAwaitedInput(KeyProgress progress, OpenWindow window) {
    for (KeyProgress.Source source : progress.sources) {
      if (window.dueNanos <= progressNanos
          && source.watermarkNanos < window.endNanos
          && source.lastNanos + timing.idleNanos() > progressNanos
          && !succession.hasEnded(source)) {
        return source.partitionId < 0
            ? "an input of the window or sort upstream with partitionId=" + -source.partitionId
            : "partitionId=%d (ids %s*), whose records of that key have only reached time=%s"
                .formatted(
                    source.partitionId,
                    Origin.getIdPrefix(source.partitionId),
                    Instant.EPOCH.plusNanos(source.watermarkNanos + timing.latenessNanos()));
      }
    }
    return "an input that lags, is unreachable or has a slower clock, and is read up to ingestTime="
        + Instant.EPOCH.plusNanos(progressNanos);
  }

  private static String formatKey(KeyWindows entry, byte[] key) {
    return entry.fixedWidthKey
        ? Long.toString(ByteReader.readLong(key, 0))
        : new String(key, 0, Math.min(key.length, MAX_SHOWN_KEY_BYTES), StandardCharsets.UTF_8);
  }
}
