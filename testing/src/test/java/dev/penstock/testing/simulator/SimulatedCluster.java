package dev.penstock.testing.simulator;

import dev.penstock.control.ControlAgent;
import dev.penstock.control.agent.ShardRouter;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.protocol.StoredTokens;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.DataPlane;
import dev.penstock.engine.InspectorClient;
import dev.penstock.engine.ShardInspector;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.ExecutionLimits;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Planner;
import dev.penstock.log.LogConfig;
import dev.penstock.log.ReplicaManager;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.runtime.ShardAddresses;
import dev.penstock.server.guard.GuardService;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.replay.ReplayService;
import dev.penstock.simulation.SimulatedProcess;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.SimulatedShard;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceConsumer;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The production control plane, data plane and logs on simulated servers. */
final class SimulatedCluster {
  static final List<String> CONTROL_SERVERS = List.of("control-1", "control-2", "control-3");

  /**
   * Makes a short run slice entries, divide batches, use workers, run out of credit, evict entries
   * and replay them.
   */
  static final EngineLimits SMALL_LIMITS =
      new EngineLimits(
          2 << 10,
          4 << 10,
          24 << 10,
          100,
          1 << 30,
          80,
          new ExecutionLimits(new BatchLimit(4, 1 << 20), 1500, 2));

  /** With this much memory, nearly every junction's state is on disk. */
  private static final long SPILLING_STATE_BYTES = 8 << 10;

  final SimulatedStateDisk.Controls stateDisks = new SimulatedStateDisk.Controls();

  private static final JunctionCompiler COMPILER = new JunctionCompiler(LookupTables::readTable);

  /** The current process of one server. {@code dataPlane} is null on a control server. */
  record Member(
      SimulatedProcess process,
      ClusterServices services,
      SimulatedDataPlanes dataPlane,
      SimulatedThreads threads) {
    ControlClient control() {
      return services.control();
    }

    Inspector inspector() {
      return services.inspector();
    }
  }

  final Simulation simulation;
  final RunHistory history = new RunHistory();
  final List<String> dataServers = new ArrayList<>();
  final Set<Integer> stalledDestinations = new HashSet<>();

  /** Stalled too, but not ended by {@link FaultSchedule#heal}. */
  final Set<Integer> deadDestinations = new HashSet<>();

  /**
   * The length of the text that sources add to some readings, so that logs checkpoint and spill.
   */
  final int maxPaddingLength;

  /** A control server reads it at its start, so a lower one stands for an earlier release. */
  int maxExpressionVersion = Integer.MAX_VALUE;

  /** Selects the reports of the data plane that are lost, as in a failover. */
  Predicate<Report> losesReport = _ -> false;

  /** Receives each slice item before its server applies it. */
  BiConsumer<String, SliceItem> receivedSliceListener = (_, _) -> {};

  /** Receives each slice item after its server has applied it. */
  BiConsumer<String, SliceItem> sliceListener = (_, _) -> {};

  /** Applies to the processes that start afterwards. */
  LogConfig logConfig = LogConfig.createSmall();

  private boolean probesCommands;

  /** Each start of a data server draws its number of shards, up to this. */
  int maxShardCount = Integer.getInteger("simulation.maxShards", 1);

  /** Null unless the processes that start afterwards take part in backups. */
  SimulatedBackups backups;

  private final EngineLimits limits;
  private final Map<String, StoredTokens> storedTokens = new HashMap<>();
  private final Map<String, Member> members = new HashMap<>();

  SimulatedCluster(Simulation simulation, int dataServerCount) {
    this(simulation, dataServerCount, pickLimits(simulation, false));
  }

  SimulatedCluster(Simulation simulation, int dataServerCount, EngineLimits limits) {
    this.simulation = simulation;
    this.limits = limits;
    maxPaddingLength = simulation.getRandom().nextBoolean() ? 0 : 1000;
    CONTROL_SERVERS.forEach(
        name -> simulation.addControlServer(name, process -> startMember(process, false, "")));
    for (int i = 1; i <= dataServerCount; i++) {
      dataServers.add("data-" + i);
      String zone = getZone(dataServers.getLast());
      simulation.addServer(dataServers.getLast(), process -> startMember(process, true, zone));
    }
  }

  /** Creates a cluster that neither divides small batches nor moves them to workers. */
  static SimulatedCluster createWithDefaultExecution(Simulation simulation, int dataServerCount) {
    return new SimulatedCluster(
        simulation,
        dataServerCount,
        replaceExecution(pickLimits(simulation, false), ExecutionLimits.DEFAULT));
  }

  static EngineLimits replaceExecution(EngineLimits limits, ExecutionLimits execution) {
    return new EngineLimits(
        limits.subscriptionWindowBytes(),
        limits.retainedFeedBytes(),
        limits.sinkWindowBytes(),
        limits.sliceBytes(),
        limits.stateBytes(),
        limits.storeWorkerBytes(),
        execution,
        limits.receiptBytes());
  }

  /** Creates a cluster that spills its keyed state in a third of the seeds. */
  static SimulatedCluster createForRandomRun(Simulation simulation, int dataServerCount) {
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, dataServerCount, pickLimits(simulation, true));
    cluster.probesCommands = true;
    return cluster;
  }

  private static EngineLimits pickLimits(Simulation simulation, boolean maySpill) {
    int choice = simulation.getRandom().nextInt(3);
    if ((maySpill && choice == 2) || Boolean.getBoolean("simulation.alwaysSpills")) {
      return new EngineLimits(
          SMALL_LIMITS.subscriptionWindowBytes(),
          SMALL_LIMITS.retainedFeedBytes(),
          SMALL_LIMITS.sinkWindowBytes(),
          SMALL_LIMITS.sliceBytes(),
          SPILLING_STATE_BYTES,
          SMALL_LIMITS.storeWorkerBytes(),
          SMALL_LIMITS.execution(),
          SMALL_LIMITS.receiptBytes());
    }
    return choice == 0 ? EngineLimits.DEFAULT : SMALL_LIMITS;
  }

  /** Runs {@code action} on the server's shard, unless the server is down. */
  void runOn(String server, Consumer<Member> action) {
    Member member = members.get(server);
    if (member != null && member.process().isAlive()) {
      simulation.getServer(server).getShard().execute(() -> action.accept(member));
    }
  }

  /** Ends the threads of blocking code, which would otherwise outlive the run. */
  void abortThreads() {
    members.values().forEach(member -> member.threads().abortThreads());
  }

  String getZone(String dataServer) {
    return "zone-" + (dataServers.indexOf(dataServer) + 1) % 3;
  }

  String pickDataServer() {
    return dataServers.get(simulation.getRandom().nextInt(dataServers.size()));
  }

  /** Repeats a call on random servers until one succeeds. */
  <T> void call(Function<Member, CompletableFuture<T>> request, Consumer<T> onSuccess) {
    attemptCall(this::pickDataServer, request, new CompletableFuture<>(), onSuccess);
  }

  /** Runs the simulation until a call has succeeded, and returns its result. */
  <T> T await(Function<Member, CompletableFuture<T>> request) {
    return awaitAt(this::pickDataServer, request);
  }

  /** Like {@link #await}, with each attempt on the server that {@code gateways} supplies. */
  <T> T awaitAt(Supplier<String> gateways, Function<Member, CompletableFuture<T>> request) {
    List<T> results = new ArrayList<>();
    attemptCall(gateways, request, new CompletableFuture<>(), results::add);
    simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(60));
    return results.getFirst();
  }

  /** Repeats a change, which must not be refused, until it is active. */
  void submitUntilActive(ChangeRequest request, Consumer<ChangeView> onActive) {
    call(
        member -> member.control().submitChange(request),
        view -> {
          if (view.refusal() != null) {
            throw new AssertionError("P7: a valid change was refused: " + view.refusal());
          }
          if (view.state() == ChangeView.State.ACTIVE || view.state() == ChangeView.State.RETIRED) {
            onActive.accept(view);
          } else {
            submitUntilActive(request, onActive);
          }
        });
  }

  /** Repeats {@code request} on all data servers until one has accepted it. */
  void appendUntilAccepted(AppendRequest request, Consumer<AppendResult.Accepted> onAccepted) {
    attemptAppend(request, new ArrayList<>(), onAccepted);
  }

  private void attemptAppend(
      AppendRequest request,
      List<AppendResult.Accepted> receipts,
      Consumer<AppendResult.Accepted> onAccepted) {
    if (!receipts.isEmpty()) {
      onAccepted.accept(receipts.getFirst());
      return;
    }
    Consumer<AppendResult> onResult =
        result -> {
          if (result instanceof AppendResult.Accepted receipt) {
            receipts.add(receipt);
          }
        };
    for (String server : dataServers) {
      runOn(server, member -> member.dataPlane().getPartitions().append(request, onResult));
    }
    simulation.schedule(
        Duration.ofMillis(simulation.getRandom().nextInt(1, 150)),
        () -> attemptAppend(request, receipts, onAccepted));
  }

  Inspector.ServerStatus getStatus(String server) {
    return await(member -> member.inspector().getStatus(server, null));
  }

  List<String> listTaskErrors() {
    return dataServers.stream()
        .flatMap(server -> getStatus(server).tasks().stream())
        .filter(task -> task.error() != null)
        .map(task -> "nodeId=" + task.nodeId() + ", error=" + task.error())
        .toList();
  }

  List<RecordFailure> readDeadLetters(String nodeId) {
    List<RecordFailure> letters = new ArrayList<>();
    Inspector.DeadLetterPage page = new Inspector.DeadLetterPage(List.of(), 0);
    do {
      long offset = page.nextOffset();
      page =
          await(member ->
              member
                  .control()
                  .locateDeadLetters(nodeId)
                  .thenCompose(location ->
                      member.inspector().readDeadLetters(location.primary(), nodeId, offset)));
    } while (letters.addAll(page.records()));
    return letters;
  }

  private <T> void attemptCall(
      Supplier<String> gateways,
      Function<Member, CompletableFuture<T>> request,
      CompletableFuture<T> result,
      Consumer<T> onSuccess) {
    if (result.isDone()) {
      return;
    }
    runOn(
        gateways.get(),
        member -> {
          var _ =
              request
                  .apply(member)
                  .thenAccept(value -> {
                    if (result.complete(value)) {
                      simulation.schedule(Duration.ZERO, () -> onSuccess.accept(value));
                    }
                  });
        });
    simulation.schedule(
        Duration.ofMillis(500), () -> attemptCall(gateways, request, result, onSuccess));
  }

  private Consumer<Report> filterReports(Consumer<Report> reporter) {
    return report -> {
      if (!losesReport.test(report)) {
        reporter.accept(report);
      }
    };
  }

  /** Lets the listeners observe the slice, as the leader has rendered it. */
  private SliceConsumer passSlices(
      String server, Queue<List<SliceItem>> unappliedSlices, ShardRouter router) {
    return new SliceConsumer() {
      @Override
      public void applySlice(List<SliceItem> upserts, List<SliceItem> removals) {
        upserts.forEach(item -> receivedSliceListener.accept(server, item));
        unappliedSlices.add(upserts);
        router.applySlice(upserts, removals);
      }

      @Override
      public void setFeatureLevel(int level) {
        router.setFeatureLevel(level);
      }

      @Override
      public List<Report> collectReports() {
        return router.collectReports();
      }
    };
  }

  /** Calls {@link #sliceListener} in the task in which the first shard applies an update. */
  private SliceConsumer observePlane(
      String server, Queue<List<SliceItem>> unappliedSlices, DataPlane plane) {
    return new SliceConsumer() {
      @Override
      public void applySlice(List<SliceItem> upserts, List<SliceItem> removals) {
        plane.applySlice(upserts, removals);
        unappliedSlices.remove().forEach(item -> sliceListener.accept(server, item));
      }

      @Override
      public void setFeatureLevel(int level) {
        plane.setFeatureLevel(level);
      }

      @Override
      public List<Report> collectReports() {
        return plane.collectReports();
      }
    };
  }

  /** Draws the number of shards at each start, so that restarts convert the directory. */
  private List<SimulatedShard> createShards(SimulatedProcess process, boolean hasDataRole) {
    SimulatedServer server = simulation.getServer(process.getName());
    if (hasDataRole && maxShardCount > 1) {
      server.createShards(
          SimulatedDataPlanes.convertDirectory(
              process, process.getRandom().nextInt(maxShardCount) + 1));
    }
    return server.getShards();
  }

  private Connectors createSinks(SimulatedShard shard) {
    return new SimulatedSinks(
        shard,
        simulation::getNowNanos,
        history,
        id -> stalledDestinations.contains(id) || deadDestinations.contains(id));
  }

  private void startMember(SimulatedProcess process, boolean hasDataRole, String zone) {
    long incarnation = process.getRandom().nextLong();
    List<SimulatedShard> shards = createShards(process, hasDataRole);
    SimulatedShard shard = shards.getFirst();
    Connectors sinks = createSinks(shard);
    ControlAgent[] agent = new ControlAgent[1];
    SimulatedStateDisk stateDisk = new SimulatedStateDisk(stateDisks);
    ShardRouter router =
        new ShardRouter(
            process.getName(),
            name -> agent[0].findServer(name),
            process,
            report -> agent[0].report(report));
    Queue<List<SliceItem>> unappliedSlices = new ArrayDeque<>();
    List<DataPlane> planes = new ArrayList<>();
    List<ReplicaManager> logs = new ArrayList<>();
    for (SimulatedShard loop : hasDataRole ? shards : List.<SimulatedShard>of()) {
      DataPlane plane =
          new DataPlane(
              loop,
              loop.getNetwork(),
              listener -> {
                logs.add(
                    new ReplicaManager(
                        loop,
                        loop.getNetwork(),
                        process.getDisk(),
                        incarnation,
                        logConfig,
                        listener));
                logs.getLast().chargeExternalFiles(stateDisk::getSizeBytes);
                return logs.getLast();
              },
              planes.isEmpty() ? sinks : createSinks(loop),
              COMPILER,
              filterReports(router.createReporter(planes.size())),
              limits,
              stateDisk);
      router.addShard(
          new ShardRouter.Target(
              loop,
              planes.isEmpty() ? observePlane(process.getName(), unappliedSlices, plane) : plane));
      if (!planes.isEmpty()) {
        var _ = new InspectorClient(loop, loop.getNetwork(), plane);
      }
      planes.add(plane);
    }
    if (backups != null && hasDataRole) {
      backups.addProcess(process, shards, logs, () -> agent[0].getClient());
    }
    if (hasDataRole) {
      process.execute(() ->
          agent[0].startHealthMonitor(
              process.createMachineProbe(),
              () -> logs.stream().mapToLong(ReplicaManager::getWriteAgeNanos).max().orElseThrow(),
              () -> logs.stream().anyMatch(ReplicaManager::pollDiskFull)));
    }
    SimulatedDataPlanes dataPlane = hasDataRole ? new SimulatedDataPlanes(shards, planes) : null;
    ServerInfo info =
        new ServerInfo(process.getName(), !hasDataRole, hasDataRole, zone, Map.of())
            .withShardCount(shards.size());
    agent[0] =
        new ControlAgent(
            process,
            process.getNetwork(),
            new ControlAgent.Options(info, incarnation, CONTROL_SERVERS, "token"),
            hasDataRole ? passSlices(process.getName(), unappliedSlices, router) : null,
            _ -> {});
    for (SimulatedShard loop : shards) {
      loop.getNetwork()
          .addPeerListener((address, cause) ->
              process.execute(
                  () -> agent[0].handleDataReset(ShardAddresses.getServer(address), cause)));
    }
    if (!hasDataRole) {
      agent[0].startController(
          probesCommands ? new CommandProbe(process.getConsensus()) : process.getConsensus(),
          new Planner(COMPILER, sinks).withMaxExpressionVersion(maxExpressionVersion),
          Math.min(3, dataServers.size()));
    }
    agent[0].setTokenStore(
        storedTokens.getOrDefault(process.getName(), StoredTokens.NONE),
        tokens -> storedTokens.put(process.getName(), tokens));
    Inspector inspector =
        new ShardInspector(
            new InspectorClient(shard, shard.getNetwork(), hasDataRole ? planes.getFirst() : null),
            name -> agent[0].getShardCount(name));
    ClusterServices services =
        new ClusterServices(agent[0].getClient(), inspector, COMPILER, sinks);
    GuardService guards = new GuardService(services, process, process);
    SimulatedThreads threads = new SimulatedThreads(process);
    ReplayService replays = new ReplayService(services, process.getName(), threads);
    agent[0].setJobListener(job -> {
      switch (job) {
        case Job.WatchChange watch -> guards.requestSample(watch);
        case Job.RunReplay part -> replays.startPart(part);
      }
    });
    agent[0].start();
    Member former =
        members.put(process.getName(), new Member(process, services, dataPlane, threads));
    if (former != null) {
      former.threads().abortThreads();
    }
  }
}
