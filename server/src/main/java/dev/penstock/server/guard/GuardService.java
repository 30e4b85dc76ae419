package dev.penstock.server.guard;

import dev.penstock.control.api.Job;
import dev.penstock.operator.WorkMeter;
import dev.penstock.runtime.EventLoop;
import dev.penstock.server.inspection.ClusterServices;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Answers the leader's requests for the samples of guards, on a data server. */
public final class GuardService implements ChangeWatcher.Budget {
  private static final long MAX_STATE_BYTES = 32 << 20;
  private static final long EVALUATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A watcher outlives an election, so that its counts do. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final class Entry {
    final ChangeWatcher watcher;
    boolean isSampling;
    boolean isRequested;

    Entry(ChangeWatcher watcher) {
      this.watcher = watcher;
    }
  }

  private final ClusterServices services;
  private final EventLoop loop;
  private final Executor executor;

  /** Confined to {@link #executor}. */
  private final Map<Long, Entry> entriesByRevision = new TreeMap<>();

  /**
   * {@code executor} has one thread, which compiles and evaluates. {@code loop} supplies only time.
   */
  public GuardService(ClusterServices services, EventLoop loop, Executor executor) {
    this.services = services;
    this.loop = loop;
    this.executor = executor;
  }

  /** Takes and reports a sample, unless the previous one is unfinished. Thread-safe. */
  public void requestSample(Job.WatchChange job) {
    executor.execute(() -> {
      Entry entry =
          entriesByRevision.computeIfAbsent(
              job.revision(),
              revision -> {
                scheduleExpiry(revision);
                return new Entry(new ChangeWatcher(services, executor, this, revision));
              });
      entry.isRequested = true;
      if (!entry.isSampling) {
        entry.isSampling = true;
        var _ =
            entry
                .watcher
                .takeSample(job)
                .thenCompose(services.control().getJobs()::reportSample)
                .whenCompleteAsync((_, _) -> entry.isSampling = false, executor);
      }
    });
  }

  @Override
  public void runEvaluation(Runnable evaluation) {
    long startNanos = loop.getMonotonicNanos();
    new WorkMeter(_ -> loop.getMonotonicNanos() - startNanos > EVALUATION_TIMEOUT_NANOS)
        .runMetered(() -> {
          evaluation.run();
          return true;
        });
  }

  @Override
  public long getMaxStateBytes() {
    return MAX_STATE_BYTES / entriesByRevision.size();
  }

  private void scheduleExpiry(long revision) {
    loop.execute(() ->
        loop.schedule(IDLE_TIMEOUT_NANOS, () -> executor.execute(() -> removeIfIdle(revision))));
  }

  private void removeIfIdle(long revision) {
    Entry entry = Objects.requireNonNull(entriesByRevision.get(revision));
    if (entry.isRequested || entry.isSampling) {
      entry.isRequested = false;
      scheduleExpiry(revision);
    } else {
      entry.watcher.close();
      entriesByRevision.remove(revision);
    }
  }
}
