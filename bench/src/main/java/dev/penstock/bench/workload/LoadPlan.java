package dev.penstock.bench.workload;

import dev.penstock.bench.reference.Readings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The pipelines and sites of a workload, and when each reading is due. Every process derives the
 * same plan. Times count from the start of the load. Immutable.
 */
public final class LoadPlan {
  /** The name of the ingestor in every pipeline. */
  public static final String INGESTOR = "in";

  private static final long IN_FLIGHT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A generated pipeline. {@code rate} is in readings a second. */
  public record Pipeline(
      int index,
      String name,
      Workload.Shape shape,
      boolean isHub,
      double rate,
      int partitionCount) {
    public String getNodeId(String node) {
      return name + "." + node;
    }
  }

  /**
   * A source. It sends the readings that have become due at {@code phaseNanos + k * intervalNanos}.
   */
  public record Site(
      int index,
      Pipeline pipeline,
      double rate,
      long intervalNanos,
      long phaseNanos,
      boolean usesHttp) {}

  private final Workload workload;
  private final List<Pipeline> pipelines = new ArrayList<>();
  private final List<Site> sites = new ArrayList<>();
  private final Readings readings;

  public LoadPlan(Workload workload) {
    this.workload = workload;
    Workload.Graph graph = workload.graph();
    Workload.Load load = workload.load();
    double hubRate = graph.hubConsumers() == 0 ? 0 : load.rate() * graph.hubShare();
    double[] weights =
        IntStream.range(0, graph.pipelines())
            .mapToDouble(i -> StrictMath.pow(i + 1, -graph.rateSkew()))
            .toArray();
    double ratePerWeight = (load.rate() - hubRate) / Arrays.stream(weights).sum();
    for (int i = 0; i < weights.length; i++) {
      addPipeline(
          graph.prefix() + i,
          graph.shapes().get(i % graph.shapes().size()),
          false,
          weights[i] * ratePerWeight);
    }
    if (hubRate > 0) {
      addPipeline(graph.prefix() + "hub", Workload.Shape.BUFFERED, true, hubRate);
    }
    addSites();
    readings =
        new Readings(
            workload.seed(),
            sites.stream().map(site -> site.pipeline.getNodeId(INGESTOR)).toList(),
            (int) Math.max(1, load.keys() / sites.size()),
            load.keySkew(),
            load.maxNoteBytes(),
            load.preloadKeys());
  }

  public Workload getWorkload() {
    return workload;
  }

  /** Returns the pipelines from the busiest to the least busy, and then the hub. */
  public List<Pipeline> getPipelines() {
    return pipelines;
  }

  public Readings getReadings() {
    return readings;
  }

  /** Returns one of {@code partCount} contiguous parts, so that most ingestors lie in one part. */
  public List<Site> listSites(int partIndex, int partCount) {
    long siteCount = sites.size();
    return sites.subList(
        (int) (siteCount * partIndex / partCount), (int) (siteCount * (partIndex + 1) / partCount));
  }

  /** Returns how many readings of {@code site} are due by {@code elapsedNanos}. */
  public long countDueReadings(Site site, long elapsedNanos) {
    long nanos = Math.clamp(elapsedNanos, 0, workload.getTotalNanos());
    // The rate rises linearly over the first half of the warm-up.
    double rampNanos = workload.warmup().toNanos() / 2.0;
    double area = nanos < rampNanos ? nanos / rampNanos * nanos / 2 : nanos - rampNanos / 2;
    for (Workload.Burst burst : workload.load().bursts()) {
      area += (burst.factor() - 1) * measureOverlap(burst.at(), burst.duration(), nanos);
    }
    for (Workload.Overload overload : workload.load().overloads()) {
      if (includesSite(overload, site)) {
        area += (overload.factor() - 1) * measureOverlap(overload.at(), overload.duration(), nanos);
      }
    }
    return (long) (site.rate * area / 1e9 + (double) site.phaseNanos / site.intervalNanos);
  }

  /** Returns how many readings of all sites are due by {@code elapsedNanos}. */
  public long countDueReadings(long elapsedNanos) {
    return sites.stream().mapToLong(site -> countDueReadings(site, elapsedNanos)).sum();
  }

  /** Returns how many readings the sites of {@code overload} are offered during it. */
  public long countOfferedReadings(Workload.Overload overload) {
    return sites.stream()
        .filter(site -> includesSite(overload, site))
        .mapToLong(site ->
            countDueReadings(site, workload.toElapsedNanos(overload.getEnd()))
                - countDueReadings(site, workload.toElapsedNanos(overload.at())))
        .sum();
  }

  /** Returns the end of the overload that {@code site} is in, or {@code elapsedNanos} if none. */
  public long getOverloadEnd(Site site, long elapsedNanos) {
    for (Workload.Overload overload : workload.load().overloads()) {
      long endNanos = workload.toElapsedNanos(overload.getEnd());
      if (elapsedNanos >= workload.toElapsedNanos(overload.at())
          && elapsedNanos < endNanos
          && includesSite(overload, site)) {
        return endNanos;
      }
    }
    return elapsedNanos;
  }

  public boolean isOverloaded(Site site, long elapsedNanos) {
    return getOverloadEnd(site, elapsedNanos) > elapsedNanos;
  }

  /** Returns the end of the outage that {@code site} is in, or {@code elapsedNanos} if none. */
  public long getOutageEnd(int site, long elapsedNanos) {
    return getInterruptionEnd(workload.load().outages(), "outage", site, elapsedNanos);
  }

  /** Returns the end of the stall that a sink is in, or {@code elapsedNanos} if none. */
  public long getStallEnd(String destination, long elapsedNanos) {
    return getInterruptionEnd(
        workload.sinks().stalls(), "stall", destination.hashCode(), elapsedNanos);
  }

  /** Returns how long a sink that is not stalled waits before each acknowledgement. */
  public long getAcknowledgementDelayNanos(String destination) {
    return (isSlow(destination) ? workload.sinks().slowDelay() : workload.sinks().delay())
        .toNanos();
  }

  /**
   * Returns whether the workload delays an output on purpose: in a window, at a slow sink, by an
   * overload of its pipeline, or by an outage or a stall, whose backlog may take as long again to
   * clear.
   */
  public boolean isDelayed(String destination, int site, long scheduledElapsedNanos) {
    return sites.get(site).pipeline.shape.hasWindow()
        || isSlow(destination)
        || isOverloaded(sites.get(site), scheduledElapsedNanos)
        || isRecovering(workload.load().outages(), "outage", site, scheduledElapsedNanos)
        || isRecovering(
            workload.sinks().stalls(), "stall", destination.hashCode(), scheduledElapsedNanos);
  }

  private boolean includesSite(Workload.Overload overload, Site site) {
    Integer index = overload.pipeline();
    return index == null
        || (site.pipeline.index >= index
            && site.pipeline.index < index + overload.getPipelineCount());
  }

  private long measureOverlap(Duration at, Duration duration, long elapsedNanos) {
    return Math.clamp(elapsedNanos - workload.toElapsedNanos(at), 0, duration.toNanos());
  }

  private boolean isSlow(String destination) {
    double share = workload.sinks().slowShare();
    return share > 0 && workload.isInShare("slowSink", destination.hashCode(), share);
  }

  private boolean isRecovering(
      List<Workload.Interruption> interruptions, String purpose, long member, long nanos) {
    for (Workload.Interruption interruption : interruptions) {
      long sinceNanos = nanos - workload.toElapsedNanos(interruption.at());
      if (sinceNanos >= -IN_FLIGHT_NANOS
          && sinceNanos < 2 * interruption.duration().toNanos()
          && workload.isInShare(purpose, member, interruption.share())) {
        return true;
      }
    }
    return false;
  }

  private long getInterruptionEnd(
      List<Workload.Interruption> interruptions, String purpose, long member, long nanos) {
    for (Workload.Interruption interruption : interruptions) {
      long startNanos = workload.toElapsedNanos(interruption.at());
      long endNanos = startNanos + interruption.duration().toNanos();
      if (nanos >= startNanos
          && nanos < endNanos
          && workload.isInShare(purpose, member, interruption.share())) {
        return endNanos;
      }
    }
    return nanos;
  }

  private void addPipeline(String name, Workload.Shape shape, boolean isHub, double rate) {
    int partitionCount = (int) Math.ceil(rate / workload.graph().partitionRate());
    pipelines.add(
        new Pipeline(pipelines.size(), name, shape, isHub, rate, Math.max(1, partitionCount)));
  }

  /** Gives each pipeline one site and a share of the others by rate, and spreads the fast sites. */
  private void addSites() {
    Workload.Load load = workload.load();
    SplittableRandom random = new SplittableRandom(workload.seed());
    int sharedCount = Math.max(0, load.sites() - pipelines.size());
    double cumulativeRate = 0;
    for (int i = 0; i < pipelines.size(); i++) {
      Pipeline pipeline = pipelines.get(i);
      cumulativeRate += pipeline.rate;
      int siteCount =
          (int) Math.round(sharedCount * cumulativeRate / load.rate()) + i + 1 - sites.size();
      for (int j = 0; j < siteCount; j++) {
        boolean isFast = (long) j * pipelines.size() + i < load.fastSites();
        long intervalNanos = (isFast ? load.fastSendInterval() : load.sendInterval()).toNanos();
        boolean usesHttp = workload.isInShare("httpSite", sites.size(), load.httpShare());
        sites.add(
            new Site(
                sites.size(),
                pipeline,
                pipeline.rate / siteCount,
                intervalNanos,
                random.nextLong(intervalNanos),
                usesHttp));
      }
    }
  }
}
