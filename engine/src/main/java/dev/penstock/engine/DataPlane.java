package dev.penstock.engine;

import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.execution.PacedActions;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.owner.LocalLogs;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.partition.LocalPartitions;
import dev.penstock.engine.partition.Partition;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.program.StandbyWarmer;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.source.LocalSources;
import dev.penstock.engine.state.StoreWorker;
import dev.penstock.engine.task.LocalTasks;
import dev.penstock.engine.task.StateExchange;
import dev.penstock.engine.task.TaskHandovers;
import dev.penstock.graph.NodeIds;
import dev.penstock.log.LogService;
import dev.penstock.log.LogStatus;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.Cost;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceConsumer;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One server's data plane. It runs what its slice assigns to it. Used only on the event loop. */
public final class DataPlane implements SliceConsumer {
  /** The keys of paced actions. */
  private record LogCreation(long logId) {}

  private record LogRemoval(long logId) {}

  private final Consumer<Report> reports;
  private final PacedActions pacedActions;
  private final LogLinks links;
  private final LocalLogs logs;
  private final LogService logService;
  private final Programs programs;
  private final StandbyWarmer warmer;
  private final LocalPartitions partitions;
  private final TaskHandovers handovers;
  private final StateExchange stateExchange;
  private final LocalTasks tasks;
  private final LocalSources sources;
  private final Preparations preparations;
  private final CostReporter costReporter;
  private Supplier<Inspector.@Nullable ShardLoad> shardLoad = () -> null;
  private boolean hasSlice;

  public DataPlane(
      EventLoop loop,
      Network network,
      Function<LogService.Listener, LogService> logServiceFactory,
      Connectors connectors,
      JunctionCompiler compiler,
      Consumer<Report> reports) {
    this(
        loop,
        network,
        logServiceFactory,
        connectors,
        compiler,
        reports,
        EngineLimits.createDefault(Runtime.getRuntime().availableProcessors()));
  }

  public DataPlane(
      EventLoop loop,
      Network network,
      Function<LogService.Listener, LogService> logServiceFactory,
      Connectors connectors,
      JunctionCompiler compiler,
      Consumer<Report> reports,
      EngineLimits limits) {
    this.reports = reports;
    pacedActions = new PacedActions(loop, limits.execution());
    links = new LogLinks(loop, network.openEndpoint(LogRequest.class, this::onLogRequest));
    StoreWorker storeWorker =
        new StoreWorker(loop.createWorker("keyed-state"), limits.storeWorkerBytes());
    logs =
        new LocalLogs(
            loop,
            network.getLocalName(),
            network.openEndpoint(LogResponse.class, links::onResponse),
            new LogListener(),
            limits.stateBytes(),
            storeWorker);
    programs = new Programs(loop, compiler);
    warmer = new StandbyWarmer(loop, network, programs);
    partitions = new LocalPartitions(loop, network, links, logs, reports);
    handovers = new TaskHandovers(loop, network);
    stateExchange = new StateExchange(network);
    tasks =
        new LocalTasks(
            loop,
            links,
            logs,
            programs,
            handovers,
            stateExchange,
            connectors,
            reports,
            limits,
            storeWorker,
            pacedActions);
    sources = new LocalSources(loop, network, partitions, connectors, reports);
    preparations = new Preparations(loop, programs, logs, handovers, connectors, reports);
    costReporter = new CostReporter(loop, this::takeCosts, reports);
    logService = logServiceFactory.apply(logs);
    network.addPeerListener((server, _) -> {
      logs.onPeerReset(server);
      links.onPeerReset(server);
    });
  }

  /** Sets the source of the load that the status includes. */
  public void setShardLoad(Supplier<Inspector.@Nullable ShardLoad> source) {
    shardLoad = source;
  }

  /** Returns the node whose task the shard is running, or was when it failed. Thread-safe. */
  public @Nullable String findRunningNodeId() {
    return tasks.findRunningNodeId();
  }

  /** Runs {@code callback} once the emitters that have moved away have been handed over. */
  public void runAfterHandovers(Runnable callback) {
    handovers.runAfterDrains(callback);
  }

  public Partitions getPartitions() {
    return partitions;
  }

  @Override
  public void applySlice(List<SliceItem> upserts, List<SliceItem> removals) {
    pacedActions.startStep();
    removals.forEach(this::removeItem);
    upserts.forEach(this::putItem);
    // These steps act on the other items, so they run once those are in place.
    for (SliceItem item : upserts) {
      if (item instanceof SliceItem.Log log) {
        assignLog(log);
      }
    }
    for (SliceItem item : upserts) {
      if (item instanceof SliceItem.PendingChange change) {
        partitions.getActivation().putChange(change);
      } else if (item instanceof SliceItem.Preparation preparation) {
        preparations.start(preparation);
      }
    }
    tasks.applyChanges();
    // The tasks have now taken over what was prepared for them.
    for (SliceItem item : removals) {
      if (item instanceof SliceItem.Preparation preparation) {
        preparations.remove(preparation.preparationId());
      }
    }
    sources.applyChanges(upserts);
    if (!hasSlice) {
      hasSlice = true;
      logService.removeUnassignedLogs();
    }
  }

  @Override
  public List<Report> collectReports() {
    List<Report> collected = new ArrayList<>();
    logService.getStatuses().forEach(status -> collected.add(new Report.LogChanged(status)));
    partitions.getActivation().collectReports(collected);
    preparations.collectReports(collected);
    tasks.collectReports(collected);
    sources.getHandover().collectReports(collected);
    costReporter.collectReports(collected);
    return collected;
  }

  void collectStatus(@Nullable String nodeId, Consumer<Inspector.ServerStatus> callback) {
    tasks.collectStatuses(nodeId, statuses -> callback.accept(createStatus(nodeId, statuses)));
  }

  private Inspector.ServerStatus createStatus(
      @Nullable String nodeId, List<Inspector.TaskStatus> statuses) {
    List<Inspector.LogUsage> usages =
        logs.getServingLogs().stream()
            .filter(log -> nodeId == null || log.getItem().nodeId().equals(nodeId))
            .map(ServingLog::getUsage)
            .toList();
    sources.collectStatuses(nodeId, statuses);
    partitions.collectStatuses(nodeId, statuses);
    return new Inspector.ServerStatus(
            statuses,
            usages,
            nodeId == null ? tasks.getPipelineUsages() : List.of(),
            shardLoad.get())
        .withRetentions(logs.getRetentionUsages(nodeId));
  }

  LocalTasks getTasks() {
    return tasks;
  }

  LocalSources getSources() {
    return sources;
  }

  @Nullable Partition findPartition(long partitionId) {
    return partitions.findPartition(partitionId);
  }

  @Nullable ServingLog findServingLog(long logId) {
    return logs.findServing(logId);
  }

  private Map<Long, Cost> takeCosts() {
    Map<Long, Cost> costs = new HashMap<>(tasks.takeCosts());
    for (ServingLog log : logs.getServingLogs()) {
      costs.merge(log.getLogId(), log.takeCost(), (task, own) -> task.addScaled(own, 1));
    }
    return costs;
  }

  private void onLogRequest(String server, LogRequest request) {
    if (!(request instanceof LogRequest.RequestHeartbeat(long logId, long partitionId))) {
      logs.handleRequest(server, request);
    } else if (logId != partitionId) {
      tasks.requestHeartbeat(logId, partitionId);
    } else {
      Optional.ofNullable(partitions.findPartition(partitionId))
          .ifPresent(partition -> partition.getWriter().appendHeartbeat());
    }
  }

  /** Only a new replica can wait. The first slice must claim the stored ones at once. */
  private void assignLog(SliceItem.Log log) {
    long logId = log.assignment().logId();
    String pipeline = NodeIds.getPipeline(log.nodeId());
    Runnable assign =
        () -> {
          logService.applyAssignment(log.assignment(), pipeline);
          logs.applyRetention(log, logService.getLog(log.assignment().logId()));
          warmer.putAssignment(log.assignment());
          partitions.getActivation().onItemChanged(logId);
        };
    if (hasSlice && !logService.isAssigned(logId)) {
      pacedActions.submit(pipeline, new LogCreation(logId), assign);
    } else {
      assign.run();
    }
  }

  private void removeLog(SliceItem.Log log) {
    long logId = log.assignment().logId();
    pacedActions.submit(
        NodeIds.getPipeline(log.nodeId()),
        new LogRemoval(logId),
        () -> {
          pacedActions.runNow(new LogCreation(logId));
          logs.removeLog(logId);
          logService.removeLog(logId);
          warmer.removeAssignment(logId);
        });
  }

  private void putItem(SliceItem item) {
    switch (item) {
      case SliceItem.Log log -> {
        pacedActions.runNow(new LogRemoval(log.assignment().logId()));
        logs.putItem(log);
      }
      case SliceItem.Location location -> setPrimary(location.logId(), location.primary());
      case SliceItem.Program program -> programs.putNode(program.node());
      case SliceItem.Task task -> tasks.putTask(task);
      case SliceItem.Flow flow -> tasks.putFlow(flow);
      case SliceItem.Predecessors predecessors -> tasks.putPredecessors(predecessors);
      case SliceItem.RemovedSource source -> sources.getHandover().putSource(source);
      case SliceItem.PendingChange _, SliceItem.Preparation _ -> {}
    }
  }

  private void removeItem(SliceItem item) {
    switch (item) {
      case SliceItem.Log log -> removeLog(log);
      case SliceItem.Location location -> setPrimary(location.logId(), null);
      case SliceItem.Program program -> programs.removeNode(program.node().signature());
      case SliceItem.Task task -> tasks.removeTask(task.taskId());
      case SliceItem.Flow flow -> tasks.removeFlow(flow);
      case SliceItem.Predecessors predecessors -> tasks.removePredecessors(predecessors);
      case SliceItem.RemovedSource source -> sources.getHandover().removeSource(source);
      case SliceItem.PendingChange change ->
          partitions.getActivation().removeChange(change.revision());
      case SliceItem.Preparation _ -> {}
    }
  }

  private void setPrimary(long logId, @Nullable String primary) {
    links.setPrimary(logId, primary);
    stateExchange.setPrimary(logId, primary);
    sources.setPrimary(logId, primary);
    partitions.setPrimary(logId, primary);
  }

  private final class LogListener implements LocalLogs.Listener {
    @Override
    public void onServing(ServingLog log) {
      switch (log.getItem().kind()) {
        case PARTITION -> partitions.onServing(log);
        case NODE -> tasks.onServing(log);
        case DEAD_LETTERS -> {}
      }
      sources.onServing(log.getLogId());
      preparations.onServing(log.getLogId());
      links.onLocalLogServing(log.getLogId());
    }

    @Override
    public void onDeposed(ServingLog log) {
      sources.onDeposed(log.getLogId());
      switch (log.getItem().kind()) {
        case PARTITION -> partitions.onDeposed(log);
        case NODE -> tasks.stopTask(log.getLogId());
        case DEAD_LETTERS -> {}
      }
    }

    @Override
    public void onStatus(LogStatus status) {
      reports.accept(new Report.LogChanged(status));
    }
  }
}
