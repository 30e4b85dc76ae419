package dev.penstock.bench.load;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.DelayHistory;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.SinkRecorder;
import dev.penstock.bench.reference.Operation;
import dev.penstock.bench.reference.TariffTables;
import dev.penstock.bench.workload.ChangeGenerator;
import dev.penstock.bench.workload.GraphBuilder;
import dev.penstock.bench.workload.LoadPlan;
import dev.penstock.bench.workload.SinkEndpoint;
import dev.penstock.bench.workload.Workload;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The coordinator role: creates the graph, starts the load, and submits the changes and faults. */
public final class Coordinator implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration WORKER_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration START_DELAY = Duration.ofMillis(700);

  /** How long sinks keep listening after the last expected output, for unexpected ones. */
  private static final Duration GRACE_PERIOD = Duration.ofMillis(700);

  private static final Duration DEAD_LETTER_TIMEOUT = Duration.ofSeconds(10);

  private final Workload workload;
  private final LoadPlan plan;
  private final ClusterAccess cluster;
  private final Consumer<String> log;
  private final RunClock clock = new RunClock();
  private final ControlApi api;
  private final CoordinatorServer server;
  private final ChangeRunner changes;
  private final FaultInjector faults;
  private final HostileSchedule hostile;
  private Runnable checkWorkers = () -> {};

  /** Listens for workers on {@code address}. {@code log} receives one line for each phase. */
  public Coordinator(
      Workload workload, ClusterAccess cluster, InetSocketAddress address, Consumer<String> log)
      throws IOException {
    this.workload = workload;
    this.cluster = cluster;
    this.log = log;
    plan = new LoadPlan(workload);
    api = new ControlApi(cluster);
    faults = new FaultInjector(cluster, api, clock, plan, log);
    hostile = new HostileSchedule(workload, cluster, api, clock, address.getHostString(), log);
    server = new CoordinatorServer(address, cluster.readClusterFile().token(), workload, clock);
    changes = new ChangeRunner(api, clock, server);
  }

  public int getPort() {
    return server.getPort();
  }

  /**
   * Runs the workload, and returns when every role has written its history.
   *
   * @param earliestStart the load starts then, or as soon as every worker is ready
   * @param workerCheck called periodically; throws if a worker has died
   */
  public void runWorkload(Instant earliestStart, Path historyDirectory, Runnable workerCheck)
      throws IOException, InterruptedException {
    checkWorkers = workerCheck;
    if (!listOwnNodes().isEmpty()) {
      throw new IOException(
          "The cluster already has pipelines of this workload; set another graph.prefix="
              + workload.graph().prefix());
    }
    waitForWorkers(Coordination.Role.SINK, "listen", status -> status.progress().ready());
    List<SinkEndpoint> endpoints =
        server.listStatuses(Coordination.Role.SINK).stream()
            .flatMap(status -> status.progress().endpoints().stream())
            .toList();
    GraphBuilder builder = new GraphBuilder(plan, endpoints);
    ChangeGenerator generator = new ChangeGenerator(plan, builder);
    List<Operation> graph = builder.buildGraph();
    log.accept(
        "Creating %d pipelines with %d nodes".formatted(plan.getPipelines().size(), graph.size()));
    if (graph.stream()
        .anyMatch(
            put -> put.definition() != null && put.definition().findValue("lookup") != null)) {
      for (String name : TariffTables.getNames()) {
        api.uploadTable(TariffTables.getText(name));
      }
    }
    changes.applyOperations("create", graph);
    server.announceGraph();
    waitForWorkers(Coordination.Role.SOURCE, "connect", status -> status.progress().ready());
    long startNanos =
        Math.max(
            clock.getNanos() + START_DELAY.toNanos(),
            ChronoUnit.NANOS.between(Instant.EPOCH, earliestStart));
    server.announceStart(startNanos);
    log.accept(
        "Sending %,.0f readings/s from %,d sites for %d s after %d s of warm-up, with %d changes"
            .formatted(
                workload.load().rate(),
                plan.getReadings().getSiteCount(),
                workload.duration().toSeconds(),
                workload.warmup().toSeconds(),
                workload.changes().count()));
    ServerProcesses processes = new ServerProcesses(cluster);
    try (Tasks monitor = new Tasks();
        Tasks schedules = new Tasks()) {
      monitor.startTask("monitor", faults::monitorServers);
      schedules.startTask("changes", () -> changes.runSchedule(workload, generator, startNanos));
      schedules.startTask("faults", () -> faults.runSchedule(startNanos));
      schedules.startTask("hostile", () -> hostile.runSchedule(startNanos));
      schedules.startTask("usage", () -> processes.measureUsage(plan, clock, startNanos));
      waitUntil(schedules::isFinished, Duration.ofDays(1));
    }
    drainOutputs();
    writeHistory(startNanos, processes.getUsage(), historyDirectory);
    server.announceStop();
    for (Coordination.Role role : Coordination.Role.values()) {
      waitForWorkers(role, "write their histories", Coordination.Status::exited);
    }
  }

  /** Deletes the pipelines that {@link #runWorkload} created, if it created any. */
  public void deleteGraph() throws IOException, InterruptedException {
    hostile.deleteUnfinishedPipeline();
    if (changes.listChanges().isEmpty()) {
      return;
    }
    Set<String> existing = listOwnNodes();
    // The reverse order of creation removes consumers before their inputs; emitters have none.
    Comparator<Operation> emittersFirst =
        Comparator.comparing(put -> put.definition() == null || !put.definition().has("sink"));
    List<Operation> deletes =
        changes.listChanges().stream()
            .flatMap(change -> change.operations().stream())
            .filter(put -> existing.remove(put.node()))
            .toList()
            .reversed()
            .stream()
            .sorted(emittersFirst)
            .map(put -> new Operation(put.node(), null))
            .toList();
    changes.applyOperations("delete", deletes);
  }

  /** Ends the run for any worker that is still polling. */
  @Override
  public void close() {
    server.announceStop();
    server.close();
  }

  private Set<String> listOwnNodes() throws IOException {
    Set<String> pipelines =
        plan.getPipelines().stream().map(LoadPlan.Pipeline::name).collect(Collectors.toSet());
    return api.readGraph().keySet().stream()
        .filter(id -> pipelines.contains(id.substring(0, id.indexOf('.'))))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Waits until the sinks have every expected output, or nothing progresses for the drain timeout.
   */
  private void drainOutputs() throws InterruptedException {
    BooleanSupplier isDrained =
        () ->
            server.matchesAll(Coordination.Role.SOURCE, status -> status.progress().finished())
                && countOutputs(Coordination.Role.SINK) >= countOutputs(Coordination.Role.SOURCE);
    LongSupplier countBoth =
        () -> countOutputs(Coordination.Role.SINK) + countOutputs(Coordination.Role.SOURCE);
    while (!isDrained.getAsBoolean()) {
      long previousCount = countBoth.getAsLong();
      if (!waitUntil(
          () -> isDrained.getAsBoolean() || countBoth.getAsLong() != previousCount,
          workload.drainTimeout())) {
        log.accept(
            "Drain timed out: expectedCount=%d, deliveredCount=%d"
                .formatted(
                    countOutputs(Coordination.Role.SOURCE), countOutputs(Coordination.Role.SINK)));
        return;
      }
    }
    Thread.sleep(GRACE_PERIOD);
  }

  private long countOutputs(Coordination.Role role) {
    return server.listStatuses(role).stream()
        .mapToLong(status -> status.progress().outputCount())
        .sum();
  }

  private void writeHistory(
      long startNanos, ControlHistory.@Nullable Usage usage, Path historyDirectory)
      throws IOException, InterruptedException {
    SinkRecorder deadLetters =
        new SinkRecorder(
            plan.getReadings(),
            workload.recording().toResolution(),
            SinkRecorder.LatencyExclusion.NONE);
    Map<String, JsonNode> finalGraph = null;
    List<DelayHistory> delays = List.of();
    try {
      finalGraph = api.readGraph();
      readDeadLetters(deadLetters);
      delays = new ServerDelays(cluster, clock, log).readDelays(api);
    } catch (IOException e) {
      log.accept("Cannot read the final state: " + e.getMessage());
    }
    List<ClusterFile.Server> servers = cluster.readClusterFile().servers();
    ControlHistory control =
        new ControlHistory(
            workload.name(),
            workload.recording().slot().toNanos(),
            startNanos,
            startNanos + workload.warmup().toNanos(),
            startNanos + workload.getTotalNanos(),
            servers.stream().map(member -> URI.create(member.url()).getHost()).distinct().count()
                == 1,
            server.listStatuses(Coordination.Role.SOURCE).size() * workload.processes().threads(),
            server.listStatuses(Coordination.Role.SINK).size() + 1,
            changes.listChanges(),
            faults.listFaults(),
            finalGraph,
            usage,
            faults.listResourceSamples(),
            hostile.listEpisodes(),
            faults.listOverloads(startNanos));
    History.of(List.of(control), List.of(), List.of(deadLetters.buildHistory(0)))
        .withDelays(delays)
        .writeFile(historyDirectory, "coordinator");
  }

  /** Reads the dead letters until all expected ones are in. */
  private void readDeadLetters(SinkRecorder recorder) throws IOException, InterruptedException {
    DeadLetterReader reader = new DeadLetterReader(api, recorder, changes.listChanges());
    long expectedCount =
        server.listStatuses(Coordination.Role.SOURCE).stream()
            .mapToLong(status -> status.progress().deadLetterCount())
            .sum();
    long deadlineNanos = clock.getNanos() + DEAD_LETTER_TIMEOUT.toNanos();
    do {
      reader.readNewLetters();
      Thread.sleep(POLL_INTERVAL);
    } while (recorder.getFirstDeliveryCount() < expectedCount && clock.getNanos() < deadlineNanos);
  }

  private void waitForWorkers(
      Coordination.Role role, String action, Predicate<Coordination.Status> condition)
      throws IOException, InterruptedException {
    if (!waitUntil(() -> server.matchesAll(role, condition), WORKER_TIMEOUT)) {
      throw new IOException(
          "Timed out waiting for workers to %s: role=%s, statuses=%s"
              .formatted(action, role, server.listStatuses(role)));
    }
  }

  private boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = clock.getNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      checkWorkers.run();
      if (clock.getNanos() > deadlineNanos) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }
}
