package dev.penstock.bench.workload;

import dev.penstock.bench.history.Resolution;
import dev.penstock.bench.reference.Hashes;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a run. {@code workloads/defaults.yaml} describes each one. Every {@code at}
 * counts from the end of the warm-up.
 */
public record Workload(
    String name,
    long seed,
    Duration warmup,
    Duration duration,
    Duration drainTimeout,
    Cluster cluster,
    Processes processes,
    Graph graph,
    Load load,
    Sinks sinks,
    Changes changes,
    List<Fault> faults,
    Hostile hostile,
    Recording recording) {
  private static final List<String> FORMATS = List.of("json", "csv", "binary");

  public Workload {
    requireRange("duration in seconds", duration.toMillis() / 1e3, 0.1, 36_000);
    requireRange("load.sites", load.sites, graph.pipelines, 1_000_000);
    Duration previousEnd = Duration.ZERO;
    for (Overload overload : load.overloads) {
      requireRange(
          "load.overloads.at in seconds",
          overload.at.toMillis() / 1e3,
          previousEnd.toMillis() / 1e3,
          duration.minus(overload.duration).toMillis() / 1e3);
      if (overload.pipeline != null) {
        requireRange("load.overloads.pipeline", overload.pipeline, 0, graph.pipelines - 1);
        requireRange(
            "load.overloads.pipelineCount",
            overload.getPipelineCount(),
            1,
            graph.pipelines - overload.pipeline);
      }
      previousEnd = overload.getEnd();
    }
  }

  /** The local cluster that is started if none is given. */
  public record Cluster(int servers, int controllers) {
    public Cluster {
      requireRange("cluster.servers", servers, 1, 100);
      requireRange("cluster.controllers", controllers, 1, 7);
    }
  }

  public record Processes(int sources, int sinks, int threads) {
    public Processes {
      requireRange("processes.sources", sources, 1, 100);
      requireRange("processes.sinks", sinks, 1, 100);
      requireRange("processes.threads", threads, 1, 64);
    }
  }

  public enum Shape {
    SIMPLE,
    BUFFERED,
    REPLICATED,
    DEEP,
    DIAMOND,
    FAN_IN,
    RUNNING_TOTAL,
    STATEFUL,
    FAILING,
    DEDUPLICATE,
    EXPLODE,
    WINDOW,
    LOOKUP,
    STATEFUL_CHAIN,
    STATEFUL_DIAMOND,
    WINDOW_DIAMOND,
    REKEYED,
    REKEYED_TOTAL;

    public boolean hasWindow() {
      return this == WINDOW || this == WINDOW_DIAMOND;
    }
  }

  public record Graph(
      String prefix,
      int pipelines,
      double rateSkew,
      double partitionRate,
      List<Shape> shapes,
      int relayDepth,
      int relayPartitions,
      int hubConsumers,
      double hubShare) {
    public Graph {
      requireRange("graph.pipelines", pipelines, 1, 100_000);
      requireRange("graph.rateSkew", rateSkew, 0, 10);
      requireRange("graph.partitionRate", partitionRate, 1, 1e9);
      requireRange("length of graph.shapes", shapes.size(), 1, 1000);
      requireRange("graph.relayDepth", relayDepth, 1, 16);
      requireRange("graph.relayPartitions", relayPartitions, 1, 256);
      requireRange("graph.hubConsumers", hubConsumers, 0, 100_000);
      requireRange("graph.hubShare", hubShare, 1e-9, 0.9);
    }
  }

  public record Load(
      double rate,
      int sites,
      Duration sendInterval,
      int fastSites,
      Duration fastSendInterval,
      long keys,
      double keySkew,
      boolean preloadKeys,
      int maxNoteBytes,
      String format,
      double httpShare,
      boolean siteTokens,
      List<Burst> bursts,
      List<Overload> overloads,
      List<Interruption> outages) {
    public Load {
      requireRange("load.rate", rate, 1, 1e9);
      requireRange("load.sendInterval in ms", sendInterval.toNanos() / 1e6, 0.1, 60_000);
      requireRange("load.fastSendInterval in ms", fastSendInterval.toNanos() / 1e6, 0.1, 60_000);
      requireRange("load.keys", (double) keys, 1, 1e8);
      requireRange("load.keySkew", keySkew, 0, 10);
      requireRange("load.maxNoteBytes", maxNoteBytes, 0, 65_536);
      requireRange("load.httpShare", httpShare, 0, 1);
      requireFormat("load.format", format);
    }
  }

  /** A period in which the rate is multiplied by {@code factor}. */
  public record Burst(Duration at, Duration duration, double factor) {
    public Burst {
      requireRange("load.bursts.factor", factor, 0, 1000);
    }
  }

  /**
   * A burst that exceeds the cluster's capacity. A site discards the readings of the period that it
   * has not sent by its end.
   *
   * @param pipeline the index of the first pipeline whose rate is multiplied, or null for all
   * @param pipelineCount how many pipelines from {@code pipeline} on are included; null for 1
   */
  public record Overload(
      Duration at,
      Duration duration,
      double factor,
      @Nullable Integer pipeline,
      @Nullable Integer pipelineCount) {
    public Overload {
      Objects.requireNonNull(at, "load.overloads.at is missing");
      Objects.requireNonNull(duration, "load.overloads.duration is missing");
      requireRange("load.overloads.duration in seconds", duration.toMillis() / 1e3, 1, 36_000);
      requireRange("load.overloads.factor", factor, 1, 1e6);
      if (pipelineCount != null) {
        Objects.requireNonNull(pipeline, "load.overloads.pipelineCount requires pipeline");
      }
    }

    public int getPipelineCount() {
      return Objects.requireNonNullElse(pipelineCount, 1);
    }

    public Duration getEnd() {
      return at.plus(duration);
    }
  }

  /** A period in which a share of the sites or sinks is unavailable. */
  public record Interruption(Duration at, Duration duration, double share) {
    public Interruption {
      requireRange("share", share, 0, 1);
    }
  }

  public record Sinks(
      List<String> formats,
      double httpShare,
      double rejectingShare,
      Duration delay,
      double slowShare,
      Duration slowDelay,
      List<Interruption> stalls) {
    public Sinks {
      requireRange("length of sinks.formats", formats.size(), 1, 1000);
      formats.forEach(format -> requireFormat("sinks.formats", format));
      requireRange("sinks.httpShare", httpShare, 0, 1);
      requireRange("sinks.rejectingShare", rejectingShare, 0, 1);
      requireRange("sinks.slowShare", slowShare, 0, 1);
    }
  }

  public enum ChangeKind {
    FILTER,
    REROUTE,
    FORMAT,
    MOVE_SINK,
    ADD_CONSUMER,
    REMOVE_CONSUMER,
    TWELVE_OPERATIONS,
    ROLLBACK,
    HUB,
    INVALID,
    REWIRE,
    TABLE,
    REPARTITION
  }

  public record Changes(int count, Duration at, List<ChangeKind> kinds) {
    public Changes {
      requireRange("changes.count", count, 0, 1_000_000);
      requireRange("length of changes.kinds", kinds.size(), 1, 1000);
    }
  }

  public enum FaultAction {
    KILL,
    TERMINATE,
    PAUSE,
    THROTTLE,
    SLOW_DISK,
    PACKET_LOSS,
    RANDOM,
    EXTERNAL,
    COLLECT
  }

  public enum Disk {
    SAME,
    EMPTY,
    RESTORED
  }

  /**
   * A fault of one server or zone.
   *
   * @param target {@code primary}, {@code leader}, {@code random}, {@code zone} or a server's name
   * @param duration how long the server stays down, paused or slow
   * @param every the interval at which the fault repeats
   * @param percent the share of time that a throttled server runs, or of packets that are lost
   * @param delay what a slow disk adds to each sync
   */
  public record Fault(
      Duration at,
      FaultAction action,
      @Nullable String target,
      Duration duration,
      @Nullable Disk disk,
      @Nullable Duration every,
      @Nullable Integer percent,
      @Nullable Duration delay) {
    public Fault {
      Objects.requireNonNull(at, "faults.at is missing");
      Objects.requireNonNull(action, "faults.action is missing");
      Objects.requireNonNull(duration, "faults.duration is missing");
      if (every != null) {
        requireRange("faults.every in seconds", every.toMillis() / 1e3, 1, 36_000);
      }
      if (percent != null) {
        requireRange("faults.percent", percent, 1, 99);
      }
    }

    public int getPercent() {
      return Objects.requireNonNullElse(percent, 15);
    }

    public Duration getDelay() {
      return Objects.requireNonNullElse(delay, Duration.ofSeconds(1));
    }
  }

  public enum CostlyKind {
    EXPLODE,
    REGEX,
    CHAIN,
    DIAMONDS,
    HUGE_REGEX,
    LOOKUP_VERSIONS,
    UNBOUNDED_STATE,
    DEAD_SINKS,
    PARTITIONS,
    PRODUCER_IDS,
    DEAD_LETTERS,
    MACROS,
    SLIDING_WINDOWS;

    /** Returns the name in a workload file. */
    public String getName() {
      return Pattern.compile("_(.)")
          .matcher(name().toLowerCase(Locale.ROOT))
          .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
    }
  }

  /** The costly pipelines that run beside the load, one at a time. */
  public record Hostile(
      List<CostlyKind> kinds, Duration at, Duration hold, Duration interval, double scale) {
    public Hostile {
      requireRange("hostile.scale", scale, 0.001, 1);
    }
  }

  public record Recording(
      Duration slot, Duration digestInterval, Duration retention, boolean perRecord) {
    public Recording {
      requireRange("recording.slot in ms", slot.toNanos() / 1e6, 1, 1000);
      requireRange("recording.digestInterval in ms", digestInterval.toNanos() / 1e6, 1, 3_600_000);
    }

    public Resolution toResolution() {
      return new Resolution(
          digestInterval.toNanos(), slot.toNanos(), retention.toNanos(), perRecord);
    }
  }

  /** Returns the length of the scheduled load, warm-up included. */
  public long getTotalNanos() {
    return warmup.plus(duration).toNanos();
  }

  /** Converts an {@code at} to the time since the start of the load. */
  public long toElapsedNanos(Duration at) {
    return warmup.plus(at).toNanos();
  }

  /**
   * Returns whether {@code member} is in the pseudorandom {@code share} that {@code purpose} names.
   */
  public boolean isInShare(String purpose, long member, double share) {
    long bits = Hashes.hashPair(Hashes.hashPair(seed, Hashes.hashText(purpose)), member);
    return (bits >>> 11) * 0x1p-53 < share;
  }

  private static void requireRange(String parameter, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          "Expected %s from %s to %s: value=%s".formatted(parameter, minimum, maximum, value));
    }
  }

  private static void requireFormat(String parameter, String format) {
    if (!FORMATS.contains(format)) {
      throw new IllegalArgumentException(
          "Expected %s in %s: value=%s".formatted(parameter, FORMATS, format));
    }
  }
}
