package dev.penstock.engine;

import dev.penstock.engine.api.NodeActivity;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Takes one sample of a shard's tasks and logs, in short steps. Used only on the event loop. */
final class ActivitySampler {
  private static final long MAX_STEP_NANOS = 100_000;
  private static final long STEP_INTERVAL_NANOS = 1_000_000;

  private final EventLoop loop;
  private final List<NodeActivity> activities = new ArrayList<>();

  ActivitySampler(EventLoop loop) {
    this.loop = loop;
  }

  List<NodeActivity> getActivities() {
    return activities;
  }

  /** Samples the current elements of {@code sources}, and then runs {@code onDone}. */
  <T> void sampleAll(
      Collection<T> sources, BiConsumer<T, Consumer<NodeActivity>> sampleSource, Runnable onDone) {
    runStep(new ArrayList<>(sources).iterator(), sampleSource, onDone);
  }

  private <T> void runStep(
      Iterator<T> sources, BiConsumer<T, Consumer<NodeActivity>> sampleSource, Runnable onDone) {
    long startNanos = loop.getMonotonicNanos();
    while (sources.hasNext() && loop.getMonotonicNanos() - startNanos < MAX_STEP_NANOS) {
      sampleSource.accept(sources.next(), activities::add);
    }
    loop.schedule(
        STEP_INTERVAL_NANOS,
        sources.hasNext() ? () -> runStep(sources, sampleSource, onDone) : onDone);
  }
}
