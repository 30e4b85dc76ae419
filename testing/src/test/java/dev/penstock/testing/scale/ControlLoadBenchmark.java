package dev.penstock.testing.scale;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.graph.Operation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Measures real control servers, each on one CPU, under the sessions and changes of a large
 * cluster. Run it in the repository's root; {@code journal/control-plane-scale.md} has the command.
 */
public final class ControlLoadBenchmark {
  private static final int PIPELINES_PER_CHANGE = 200;
  private static final int WIDE_CHANGE_PIPELINE_COUNT = 1000;
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
  private static final int CHANGES_PER_SECOND = 20;
  private static final int SOAK_ROUND_CHANGE_COUNT = 10_000;
  private static final int SOAK_CONCURRENCY = 4;

  private interface Phase {
    void run() throws Exception;
  }

  private final StubCluster cluster;
  private final ControlClient client;
  private final int pipelineCount;
  private final List<Long> latenciesNanos = Collections.synchronizedList(new ArrayList<>());
  private final AtomicInteger failureCount = new AtomicInteger();
  private int changeCount;

  private ControlLoadBenchmark(StubCluster cluster, int pipelineCount) {
    this.cluster = cluster;
    this.client = cluster.clients.getFirst();
    this.pipelineCount = pipelineCount;
  }

  /** Arguments: {@code faults} or {@code soak}, data server count, pipeline count, first CPU. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("control-load");
    System.out.println("directory=" + directory);
    try (StubCluster cluster =
        new StubCluster(
            directory, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[3]))) {
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
      ControlLoadBenchmark benchmark =
          new ControlLoadBenchmark(cluster, Integer.parseInt(arguments[2]));
      benchmark.measurePhase(
          "join", () -> waitUntil(() -> cluster.clients.stream().allMatch(ControlClient::isReady)));
      benchmark.measurePhase("create", () -> benchmark.editAllPipelines(true));
      if (arguments[0].equals("soak")) {
        benchmark.runSoak();
      } else {
        benchmark.runFaults();
      }
    }
    System.exit(0);
  }

  private void runFaults() throws Exception {
    measurePhase("warm-up", () -> submitChanges(20));
    measurePhase("idle", () -> Thread.sleep(5_000));
    measurePhase("steady", () -> submitChanges(10));
    measurePhase(
        "leader paused 1 s",
        () -> {
          long pid = cluster.controlProcesses.get(getLeader()).pid();
          new ProcessBuilder(
                  "sh", "-c", "kill -STOP $0; sleep 1; kill -CONT $0", Long.toString(pid))
              .start();
          submitChanges(10);
        });
    CountDownLatch resumption = new CountDownLatch(1);
    measurePhase(
        "10 silent, until down",
        () -> {
          cluster.suspendDataServers(resumption);
          waitUntil(
              () -> cluster.countLogLines(" is down") >= StubCluster.SUSPENDABLE_SERVER_COUNT);
        });
    measurePhase(
        "10 return",
        () -> {
          resumption.countDown();
          submitChanges(5);
        });
    measurePhase(
        "leader killed",
        () -> {
          cluster.controlProcesses.get(getLeader()).destroyForcibly();
          submitChanges(15);
        });
    measurePhase(
        "wide change",
        () ->
            submitChange(
                    IntStream.range(0, Math.min(pipelineCount, WIDE_CHANGE_PIPELINE_COUNT))
                        .mapToObj(index -> createFilter("p" + index + ".second", "filter", -3))
                        .toList())
                .join());
    measurePhase("delete", () -> editAllPipelines(false));
  }

  private void runSoak() throws Exception {
    for (int round = 1; round <= 15; round++) {
      measurePhase(
          "revision " + round * SOAK_ROUND_CHANGE_COUNT,
          () -> {
            Semaphore permits = new Semaphore(SOAK_CONCURRENCY);
            for (int index = 0; index < SOAK_ROUND_CHANGE_COUNT; index++) {
              permits.acquire();
              var _ = submitFilterEdit().thenRun(permits::release);
            }
            permits.acquire(SOAK_CONCURRENCY);
          });
    }
  }

  private String getLeader() throws Exception {
    waitUntil(() -> client.getLeader() != null);
    return Objects.requireNonNull(client.getLeader());
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "The condition does not hold after timeout=" + WAIT_TIMEOUT);
      }
      Thread.sleep(20);
    }
  }

  private void submitChanges(int seconds) throws InterruptedException {
    List<CompletableFuture<?>> changes = new ArrayList<>();
    for (int index = 0; index < seconds * CHANGES_PER_SECOND; index++) {
      changes.add(submitFilterEdit());
      Thread.sleep(1000 / CHANGES_PER_SECOND);
    }
    changes.forEach(CompletableFuture::join);
  }

  private CompletableFuture<?> submitFilterEdit() {
    return submitChange(
        List.of(
            createFilter("p" + changeCount % pipelineCount + ".filter", "buffer", changeCount)));
  }

  private void editAllPipelines(boolean creates) {
    for (int first = 0; first < pipelineCount; first += PIPELINES_PER_CHANGE) {
      submitChange(
              IntStream.range(first, Math.min(pipelineCount, first + PIPELINES_PER_CHANGE))
                  .mapToObj(index -> createPipeline("p" + index))
                  .flatMap(List::stream)
                  .map(put -> creates ? put : Operation.delete(((Operation.Put) put).nodeId()))
                  .toList())
          .join();
    }
  }

  private CompletableFuture<?> submitChange(List<Operation> operations) {
    long startNanos = System.nanoTime();
    return client
        .submitChange(
            new ChangeRequest(
                "change-" + changeCount++, "benchmark", "", null, null, false, operations))
        .handle((view, _) -> {
          if (view == null || view.state() != ChangeView.State.ACTIVE) {
            failureCount.incrementAndGet();
          }
          return latenciesNanos.add(System.nanoTime() - startNanos);
        });
  }

  private static List<Operation> createPipeline(String name) {
    return List.of(
        createNode(name + ".in", "'kind':'ingestor','key':'k','schema':{'k':'string','v':'int'}"),
        createNode(name + ".buffer", "'kind':'relay','inputs':['in']"),
        createFilter(name + ".filter", "buffer", -1),
        createFilter(name + ".second", "filter", -2),
        createNode(
            name + ".out",
            "'kind':'emitter','inputs':['second'],'sink':{'type':'http','url':'http://127.0.0.1/%s'}"
                .formatted(name)));
  }

  private static Operation createFilter(String nodeId, String input, int threshold) {
    return createNode(
        nodeId,
        "'kind':'junction','inputs':['%s'],'steps':[{'filter':'v > %d'}]"
            .formatted(input, threshold));
  }

  private static Operation createNode(String nodeId, String properties) {
    return Operation.put(nodeId, "{" + properties.replace('\'', '"') + "}");
  }

  private void measurePhase(String name, Phase phase) throws Exception {
    latenciesNanos.clear();
    failureCount.set(0);
    List<Long> cpuNanos = readCpuNanos();
    long startNanos = System.nanoTime();
    phase.run();
    double elapsedNanos = System.nanoTime() - startNanos;
    List<Long> endCpuNanos = readCpuNanos();
    List<Long> sorted = latenciesNanos.stream().sorted().toList();
    System.out.printf(
        "%-22s %5.1f s  cores=%s  p50=%.1f ms  max=%.0f ms  failed=%d  totals: elections=%d down=%d resets=%d%n",
        name,
        elapsedNanos / 1e9,
        IntStream.range(0, cpuNanos.size())
            .mapToObj(i ->
                "%.2f".formatted(Math.max(0, endCpuNanos.get(i) - cpuNanos.get(i)) / elapsedNanos))
            .toList(),
        sorted.isEmpty() ? 0 : sorted.get(sorted.size() / 2) / 1e6,
        sorted.isEmpty() ? 0 : sorted.getLast() / 1e6,
        failureCount.get(),
        cluster.countLogLines("Leading: "),
        cluster.countLogLines(" is down"),
        cluster.countLogLines("Session ended"));
  }

  private List<Long> readCpuNanos() {
    return cluster.controlProcesses.values().stream()
        .map(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .toList();
  }
}
