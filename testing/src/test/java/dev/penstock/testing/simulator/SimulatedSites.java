package dev.penstock.testing.simulator;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The sources of each site, which follow the site's ingestor through replacements. */
final class SimulatedSites {
  private static final int WIDE_READING_COUNT = 2200;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Set<Feature> features;
  private final Map<Integer, List<SimulatedSource>> sourcesBySite = new TreeMap<>();
  private final Set<Integer> runningSites = new HashSet<>();
  private int resumingCount;
  private boolean isStopping;

  SimulatedSites(SimulatedCluster cluster, Set<Feature> features) {
    this.cluster = cluster;
    this.features = features;
    random = cluster.simulation.getRandom();
  }

  boolean isRunning(NodeSpec ingestor) {
    return runningSites.contains(ingestor.getSiteIndex());
  }

  boolean areFinished() {
    return resumingCount == 0
        && sourcesBySite.values().stream()
            .flatMap(List::stream)
            .allMatch(SimulatedSource::isFinished);
  }

  /** Starts or continues the sources of an ingestor that is active. */
  void resume(NodeSpec ingestor) {
    resumingCount++;
    cluster.call(
        member -> member.control().getNode(ingestor.getNodeId()),
        placement -> {
          resumingCount--;
          runningSites.add(ingestor.getSiteIndex());
          for (SimulatedSource source :
              sourcesBySite.computeIfAbsent(ingestor.getSiteIndex(), this::createSources)) {
            source.resume(
                ingestor.index(),
                placement.nodeKey(),
                placement.instances().size(),
                features.contains(Feature.LATE_RETRIES));
          }
          if (isStopping) {
            finishSoon();
          }
        });
  }

  /** Stops the sources of a running site, and runs {@code onIdle} once they have every answer. */
  void suspend(NodeSpec ingestor, Runnable onIdle) {
    suspendSources(ingestor, sourcesBySite.get(ingestor.getSiteIndex()), onIdle);
  }

  /** Like {@link #suspend}, but HTTP sources keep sending. A replacement ends a native producer. */
  void prepareReplacement(NodeSpec ingestor, Runnable onReady) {
    List<SimulatedSource> sources = sourcesBySite.get(ingestor.getSiteIndex());
    sources.forEach(SimulatedSource::expectReplacement);
    suspendSources(ingestor, sources.stream().filter(source -> !source.isHttp()).toList(), onReady);
  }

  private void suspendSources(NodeSpec ingestor, List<SimulatedSource> sources, Runnable onIdle) {
    runningSites.remove(ingestor.getSiteIndex());
    sources.forEach(SimulatedSource::suspend);
    if (sources.stream().allMatch(SimulatedSource::isFinished)) {
      onIdle.run();
    } else {
      cluster.simulation.schedule(
          Duration.ofMillis(1), () -> suspendSources(ingestor, sources, onIdle));
    }
  }

  void finishSoon() {
    isStopping = true;
    sourcesBySite.values().forEach(sources -> sources.forEach(SimulatedSource::finishSoon));
  }

  /** The two sources of a site send the same values under different batchings. */
  private List<SimulatedSource> createSources(int siteIndex) {
    boolean isWide = features.contains(Feature.WIDE_FAN_OUT);
    boolean isOverload = features.contains(Feature.OVERLOAD);
    long inputSeed = random.nextLong();
    int firstRemainder = random.nextInt(SimulatedSource.HASH_MODULUS);
    int readingCount =
        isWide ? WIDE_READING_COUNT : !isOverload && random.nextInt(5) == 0 ? 25 : 600;
    List<IntSupplier> batchings =
        isWide
            ? List.of(() -> readingCount, () -> random.nextInt(1, readingCount / 2))
            : List.of(
                () -> random.nextInt(1, 5),
                () -> random.nextInt(8) == 0 ? random.nextInt(1, 30) : 1);
    return IntStream.range(0, batchings.size())
        .mapToObj(i ->
            new SimulatedSource(
                cluster,
                siteIndex,
                (firstRemainder + i) % SimulatedSource.HASH_MODULUS,
                new SimulatedSource.Workload(
                    inputSeed,
                    readingCount,
                    batchings.get(i),
                    isWide ? 0 : cluster.maxPaddingLength,
                    random.nextInt(3) < (features.contains(Feature.REPLACEMENT_UNDER_LOAD) ? 2 : 1),
                    isOverload ? Overload.SERVER : "")))
        .toList();
  }
}
