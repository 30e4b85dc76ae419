package dev.penstock.bench.load;

import dev.penstock.bench.history.Episode;
import dev.penstock.bench.workload.CostlyPipelineGenerator;
import dev.penstock.bench.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one costly pipeline after the other beside a workload's load. */
final class HostileSchedule {
  private final Workload workload;
  private final ClusterAccess cluster;
  private final ControlApi api;
  private final RunClock clock;
  private final String host;
  private final Consumer<String> log;
  private final Queue<Episode> episodes = new ConcurrentLinkedQueue<>();
  private volatile @Nullable EpisodeRunner running;

  /** The servers reach the costly pipelines' sinks at {@code host}. */
  HostileSchedule(
      Workload workload,
      ClusterAccess cluster,
      ControlApi api,
      RunClock clock,
      String host,
      Consumer<String> log) {
    this.workload = workload;
    this.cluster = cluster;
    this.api = api;
    this.clock = clock;
    this.host = host;
    this.log = log;
  }

  List<Episode> listEpisodes() {
    return List.copyOf(episodes);
  }

  /** Starts episodes for as long as one can reach its undo before the load ends. */
  void runSchedule(long startNanos) throws IOException, InterruptedException {
    Workload.Hostile settings = workload.hostile();
    long lastStartNanos = startNanos + workload.getTotalNanos() - settings.hold().toNanos();
    long nextNanos = startNanos + workload.toElapsedNanos(settings.at());
    Random random = new Random(workload.seed());
    List<Workload.CostlyKind> kinds = new ArrayList<>(settings.kinds());
    while (!kinds.isEmpty() && nextNanos < lastStartNanos) {
      clock.sleepUntil(nextNanos);
      int kindIndex = episodes.size() % kinds.size();
      if (kindIndex == 0) {
        Collections.shuffle(kinds, random);
      }
      Workload.CostlyKind kind = kinds.get(kindIndex);
      try (CostlySinks sinks = new CostlySinks(host)) {
        EpisodeRunner runner =
            new EpisodeRunner(
                cluster,
                api,
                clock,
                workload.graph().prefix() + "costly" + episodes.size(),
                new CostlyPipelineGenerator(workload, sinks.getUrls(), random.nextLong())
                    .generatePipeline(kind));
        running = runner;
        log.accept("Costly pipeline %d: %s".formatted(episodes.size(), kind.getName()));
        Episode episode =
            runner.runEpisode(
                kind.getName(), sinks.getUrls(), settings.hold(), random.nextBoolean());
        running = null;
        episodes.add(episode);
        log.accept("  " + episode.describeResult());
      }
      nextNanos = clock.getNanos() + settings.interval().toNanos();
    }
  }

  /** Deletes the pipeline of an episode that was interrupted, if there is one. */
  void deleteUnfinishedPipeline() throws IOException, InterruptedException {
    EpisodeRunner runner = running;
    if (runner != null) {
      runner.deletePipeline();
    }
  }
}
