package dev.penstock.bench.load;

import dev.penstock.bench.history.History;
import dev.penstock.bench.history.SourceHistory;
import dev.penstock.bench.workload.LoadPlan;
import dev.penstock.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The source role: sends one shard of the sites' readings, and records what they should produce.
 */
public final class SourceProcess {
  private final List<SiteScheduler> schedulers = new ArrayList<>();
  private final List<ReceiptProcessor> processors = new ArrayList<>();
  private CompletableFuture<Void> connected = new CompletableFuture<>();

  private SourceProcess() {}

  /** Runs until the coordinator at {@code host:port} ends the run, and writes the history. */
  public static void runSource(
      Workload workload,
      ClusterAccess cluster,
      String coordinatorAddress,
      Shard shard,
      Path historyDirectory)
      throws IOException, InterruptedException {
    LoadPlan plan = new LoadPlan(workload);
    String token = cluster.readClusterFile().token();
    SourceProcess source = new SourceProcess();
    int threadCount = workload.processes().threads();
    List<List<LoadPlan.Site>> sitesByThread =
        IntStream.range(0, threadCount)
            .mapToObj(
                i -> plan.listSites(shard.index() * threadCount + i, shard.count() * threadCount))
            .toList();
    List<LoadPlan.Site> sitesWithTokens =
        workload.load().siteTokens()
            ? sitesByThread.stream().flatMap(List::stream).toList()
            : List.of();
    try (var coordinator =
            new CoordinatorClient(
                coordinatorAddress, token, Coordination.Role.SOURCE, shard, workload);
        var tokens = new SiteTokens(cluster, sitesWithTokens);
        var connector = new SiteConnector(cluster, plan, tokens);
        var probe = new DelayProbe()) {
      for (List<LoadPlan.Site> sites : sitesByThread) {
        source.processors.add(new ReceiptProcessor(plan, coordinator.getGraphs()));
        source.schedulers.add(
            new SiteScheduler(
                plan, sites, connector, source.processors.getLast(), coordinator.getClock()));
      }
      source.sendLoad(coordinator);
      History.of(List.of(), source.buildHistories(coordinator.getClock()), List.of())
          .withDelays(
              List.of(probe.buildHistory("source-" + shard.index(), coordinator.getClock())))
          .writeFile(historyDirectory, "source-" + shard.index());
      // The coordinator may stop the cluster after the last status.
      tokens.revokeTokens();
      coordinator.exchangeStatus(source.getProgress(), true);
    }
  }

  private void sendLoad(CoordinatorClient coordinator) throws IOException, InterruptedException {
    if (coordinator.pollUntil(this::getProgress, Coordination.RunState::graphCreated).stopping()) {
      return;
    }
    connected =
        CompletableFuture.allOf(
            schedulers.stream()
                .map(SiteScheduler::connectSites)
                .toArray(CompletableFuture<?>[]::new));
    Coordination.RunState state =
        coordinator.pollUntil(this::getProgress, current -> current.startNanos() != 0);
    if (state.stopping()) {
      return;
    }
    try (Tasks tasks = new Tasks()) {
      schedulers.forEach(
          scheduler -> tasks.startTask("sender", () -> scheduler.sendReadings(state.startNanos())));
      processors.forEach(processor -> tasks.startTask("receipts", processor::processOutcomes));
      coordinator.pollUntil(this::getProgress, _ -> tasks.isFinished());
    }
  }

  private Coordination.Progress getProgress() {
    if (connected.isCompletedExceptionally()) {
      throw new IllegalStateException("A site cannot connect: " + connected.exceptionNow());
    }
    boolean isFinished = schedulers.stream().allMatch(SiteScheduler::isFinished);
    if (isFinished) {
      processors.forEach(ReceiptProcessor::recordFinalSplits);
    }
    return new Coordination.Progress(
        connected.isDone(),
        isFinished,
        processors.stream().mapToLong(ReceiptProcessor::getOutputCount).sum(),
        processors.stream().mapToLong(ReceiptProcessor::getDeadLetterCount).sum(),
        List.of());
  }

  private List<SourceHistory> buildHistories(RunClock clock) {
    return IntStream.range(0, schedulers.size())
        .mapToObj(i ->
            processors
                .get(i)
                .getRecorder()
                .buildHistory(schedulers.get(i).getScheduledCount(), clock.getMaxErrorNanos()))
        .toList();
  }
}
