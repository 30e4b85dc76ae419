package dev.penstock.testing.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;

/** Runs a range of seeds in parallel, and prints one line for each that fails. */
final class SeedRunner {
  private static final int MAX_FAILURE_COUNT =
      Integer.getInteger("simulation.maxFailureCount", 200);

  /** The passed runs, and the failure of each other seed. */
  record Result(Queue<ClusterRun.Summary> summaries, NavigableMap<Long, Throwable> failures) {}

  private SeedRunner() {}

  /**
   * Takes {@code FIRST_SEED SEED_COUNT [THREAD_COUNT]}, and exits with 1 if a seed fails. {@code
   * -Dsimulation.run} selects {@code cluster} (the default), {@code shards}, {@code sharedKeys},
   * {@code streams}, {@code shuffledStreams}, {@code rollingStreams}, {@code swappedStreams},
   * {@code repartition}, {@code repartitionedCluster}, {@code restore}, {@code rekey}, {@code
   * rekeyedChain}, {@code guards} or {@code replays}. A third of the seeds spill their keyed state,
   * and with {@code -Dsimulation.alwaysSpills=true} all that have small limits do.
   */
  static void main(String[] arguments) throws InterruptedException {
    long seedCount = Long.parseLong(arguments[1]);
    int threadCount =
        arguments.length > 2
            ? Integer.parseInt(arguments[2])
            : Runtime.getRuntime().availableProcessors();
    LongFunction<ClusterRun.Summary> run =
        switch (System.getProperty("simulation.run", "cluster")) {
          case "cluster" -> ClusterRun::runSeed;
          case "shards" -> ClusterRun::runSeedWithShards;
          case "sharedKeys" -> SharedKeyRun::runSeed;
          case "streams" -> StreamRun::runSeed;
          case "repartitionedCluster" -> ClusterRun::runSeedWithRepartitioning;
          case "repartition" -> RepartitionRun::runSeed;
          case "shuffledStreams" -> StreamRun::runSeedWithKeyedRelays;
          case "corrections" -> RepartitionRun::runSeedWithCorrections;
          case "rollingStreams" -> StreamRun::runSeedWithRollingSinks;
          case "swappedStreams" -> StreamRun::runSeedWithSwaps;
          case "outages" -> RepartitionRun::runSeedWithOutages;
          case "restore" -> RepartitionRun::runSeedWithRestore;
          case "rekey" -> RekeyRun::runSeed;
          case "rekeyedChain" -> RekeyRun::runSeedWithHolder;
          case "guards" -> GuardRun::runSeed;
          case "replays" -> ReplayRun::runSeed;
          case String name -> throw new IllegalArgumentException("Unknown simulation.run=" + name);
        };
    Result result = runSeeds(run, Long.parseLong(arguments[0]), seedCount, threadCount);
    System.out.println(
        "cpuSeconds="
            + ProcessHandle.current().info().totalCpuDuration().orElseThrow().toSeconds());
    if (seedCount == 1 || Boolean.getBoolean("simulation.printFailures")) {
      result.failures.forEach((seed, failure) -> {
        System.out.println("Description of seed=" + seed);
        failure.printStackTrace(System.out);
      });
    }
    System.exit(result.failures.isEmpty() ? 0 : 1);
  }

  static Result runSeeds(
      LongFunction<ClusterRun.Summary> run, long firstSeed, long seedCount, int threadCount)
      throws InterruptedException {
    Result result = new Result(new ConcurrentLinkedQueue<>(), new ConcurrentSkipListMap<>());
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    List<Thread> threads = new ArrayList<>();
    while (threads.size() < threadCount) {
      threads.add(
          Thread.ofPlatform()
              .start(() -> {
                for (long seed = nextSeed.getAndIncrement();
                    seed < firstSeed + seedCount && result.failures.size() < MAX_FAILURE_COUNT;
                    seed = nextSeed.getAndIncrement()) {
                  runSeed(run, seed, result);
                }
              }));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    System.out.printf(
        "passedSeeds=%d failedSeeds=%d readings=%d outputs=%d changes=%d faults=%d%n",
        result.summaries.size(),
        result.failures.size(),
        sum(result, ClusterRun.Summary::readingCount),
        sum(result, ClusterRun.Summary::outputCount),
        sum(result, ClusterRun.Summary::changeCount),
        sum(result, ClusterRun.Summary::faultCount));
    return result;
  }

  private static void runSeed(LongFunction<ClusterRun.Summary> run, long seed, Result result) {
    // A thread dump then names a seed that does not end.
    Thread.currentThread().setName("seed-" + seed);
    try {
      result.summaries.add(run.apply(seed));
    } catch (RuntimeException | Error e) {
      result.failures.put(seed, e);
      String cause = e instanceof AssertionError ? e.getMessage() : e.toString();
      System.out.println("Failed: seed=" + seed + ", " + cause.lines().findFirst().orElse(""));
    }
  }

  private static long sum(Result result, ToIntFunction<ClusterRun.Summary> count) {
    return result.summaries.stream().mapToLong(count::applyAsInt).sum();
  }
}
