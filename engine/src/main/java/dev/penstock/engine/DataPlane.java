package dev.penstock.engine;

import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.NodeActivity;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.clock.HeadTimes;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.owner.LocalLogs;
import dev.penstock.engine.owner.LocalRetention;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.owner.StateBudget;
import dev.penstock.engine.partition.LocalPartitions;
import dev.penstock.engine.partition.Partition;
import dev.penstock.engine.partition.PartitionWriter;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.program.StandbyWarmer;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.shuffle.ShuffleGroups;
import dev.penstock.engine.source.LocalSources;
import dev.penstock.engine.state.StoreWorker;
import dev.penstock.engine.task.LocalTasks;
import dev.penstock.engine.task.TaskHandovers;
import dev.penstock.engine.transfer.StateExchange;
import dev.penstock.log.LogService;
import dev.penstock.log.LogStatus;
import dev.penstock.operator.state.StateDisk;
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
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One server's data plane. It runs what its slice assigns to it. Used only on the event loop. */
public final class DataPlane implements SliceConsumer {
  private final EventLoop loop;
  private final Consumer<Report> reports;
  private final LogLinks links;
  private final LocalLogs logs;
  private final LocalRetention retention;
  private final LogService logService;
  private final Programs programs;
  private final StandbyWarmer warmer;
  private final LocalPartitions partitions;
  private final LocalTasks tasks;
  private final EndedActivities endedActivities = new EndedActivities();
  private final StateExchange stateExchange;
  private final TaskHandovers handovers;
  private final Network.Endpoint<LogResponse> responses;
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
      Consumer<Report> reports,
      EngineLimits limits,
      StateDisk stateDisk) {
    this.loop = loop;
    this.reports = reports;
    links = new LogLinks(loop, network.openEndpoint(LogRequest.class, this::onLogRequest));
    responses = network.openEndpoint(LogResponse.class, links::onResponse);
    StoreWorker storeWorker = StoreWorker.create(loop, limits.storeWorkerBytes());
    retention = new LocalRetention(loop);
    logs =
        new LocalLogs(
            loop,
            network.getLocalName(),
            responses,
            new LogListener(),
            new StateBudget(loop, limits.stateBytes(), stateDisk),
            storeWorker);
    programs = new Programs(loop, compiler);
    warmer = new StandbyWarmer(loop, network, programs);
    partitions = new LocalPartitions(loop, network, links, logs, reports, limits.receiptBytes());
    stateExchange =
        new StateExchange(loop, network, storeWorker, limits.subscriptionWindowBytes(), reports);
    handovers = new TaskHandovers(loop, network, connectors);
    tasks =
        new LocalTasks(
            loop,
            links,
            new ShuffleGroups(network, links),
            logs,
            programs,
            connectors,
            handovers,
            reports,
            limits,
            storeWorker,
            stateExchange,
            endedActivities::addActivity);
    sources = new LocalSources(loop, network, partitions, connectors, reports);
    preparations =
        new Preparations(loop, programs, logs, partitions, connectors, handovers, tasks, reports);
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

  /** Returns the node of each worker's running or last job, by thread id. Thread-safe. */
  public Map<Long, String> getWorkerNodeIds() {
    return tasks.getWorkerNodeIds();
  }

  /** Sets what each worker runs at intervals during an evaluation. */
  public void setWorkerProgressListener(Runnable listener) {
    tasks.setWorkerProgressListener(listener);
  }

  /** Returns whether this server stores any replica of a log. */
  public boolean hasLogs() {
    return logService.hasLogs();
  }

  /** Returns whether an emitter that has moved away has not handed over its marks yet. */
  public boolean isDraining() {
    return handovers.isDraining();
  }

  public Partitions getPartitions() {
    return partitions;
  }

  @Override
  public void applySlice(List<SliceItem> upserts, List<SliceItem> removals) {
    removals.forEach(this::removeItem);
    upserts.forEach(this::putItem);
    // These steps act on the other items, so they run once those are in place.
    for (SliceItem item : upserts) {
      if (item instanceof SliceItem.Log log) {
        logService.applyAssignment(log.assignment());
        retention.putItem(log, logService.getRetention(log.assignment().logId()));
        warmer.putAssignment(log.assignment());
        partitions.onItemChanged(log.assignment().logId());
      }
    }
    for (SliceItem item : upserts) {
      if (item instanceof SliceItem.PendingChange change) {
        partitions.putChange(change);
      } else if (item instanceof SliceItem.Preparation preparation) {
        preparations.start(preparation);
      }
    }
    tasks.applyChanges();
    sources.applyChanges(upserts);
    if (!hasSlice) {
      hasSlice = true;
      logService.removeUnassignedLogs();
    }
  }

  @Override
  public void setFeatureLevel(int level) {
    links.setFeatureLevel(level);
    partitions.requestRecoveries(reports);
  }

  @Override
  public List<Report> collectReports() {
    List<Report> collected = new ArrayList<>();
    logService
        .getStatuses()
        .forEach(status -> collected.add(new Report.LogChanged(logs.addShortage(status))));
    partitions.getActivation().collectReports(collected);
    partitions.requestRecoveries(collected::add);
    preparations.collectReports(collected);
    tasks.collectReports(collected);
    stateExchange.collectReports(collected);
    sources.getHandover().collectReports(collected);
    costReporter.collectReports(collected);
    return collected;
  }

  Inspector.ServerStatus getStatus(
      @Nullable String nodeId, @Nullable NavigableSet<Long> splitRevisions) {
    List<Inspector.LogUsage> usages =
        logs.getServingLogs().stream()
            .filter(log -> nodeId == null || log.getItem().nodeId().equals(nodeId))
            .map(log -> log.getUsage(splitRevisions))
            .toList();
    List<Inspector.TaskStatus> statuses = new ArrayList<>(tasks.getStatuses(nodeId));
    sources.collectStatuses(nodeId, statuses);
    partitions.collectStatuses(nodeId, statuses);
    logs.collectStatuses(nodeId, statuses);
    return new Inspector.ServerStatus(
        statuses,
        usages,
        nodeId == null ? tasks.getPipelineUsages() : List.of(),
        shardLoad.get(),
        List.of(),
        retention.getUsages(nodeId),
        tasks.getRemovedStatuses(nodeId));
  }

  /** Reports the nodes' activity since the previous call, which takes many short tasks. */
  public void sampleActivity(Consumer<List<NodeActivity>> callback) {
    ActivitySampler sampler = new ActivitySampler(loop);
    sampler.sampleAll(
        tasks.getTaskIds(),
        tasks::takeActivity,
        () ->
            sampler.sampleAll(
                logs.getServingLogs(),
                this::takeLogActivity,
                () -> {
                  endedActivities.drainInto(sampler.getActivities());
                  callback.accept(sampler.getActivities());
                }));
  }

  private void takeLogActivity(ServingLog log, Consumer<NodeActivity> output) {
    if (log.equals(logs.findServing(log.getLogId()))) {
      log.takeActivity(output);
    }
  }

  LocalLogs getLogs() {
    return logs;
  }

  LocalTasks getTasks() {
    return tasks;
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
    switch (request) {
      case LogRequest.RequestHeartbeat heartbeat ->
          findPartitionWriter(heartbeat.logId())
              .ifPresentOrElse(
                  writer -> writer.appendHeartbeat(heartbeat.releasesHeldRows()),
                  () -> tasks.forwardHeartbeat(heartbeat));
      case LogRequest.PaceEntries pacing ->
          findPartitionWriter(pacing.logId())
              .ifPresentOrElse(
                  writer -> writer.paceEntries(pacing.intervalNanos()),
                  () -> tasks.forwardPacing(pacing));
      case LogRequest.ReadHead read -> readHead(server, read);
      case LogRequest.ReadAvailability read ->
          Optional.ofNullable(partitions.findPartition(read.logId()))
              .ifPresentOrElse(
                  partition ->
                      partition.readAvailability(
                          read, response -> responses.send(server, Network.Lane.LIVE, response)),
                  () -> logs.handleRequest(server, request));
      case LogRequest.ReadOutages read ->
          Optional.ofNullable(partitions.findPartition(read.logId()))
              .ifPresentOrElse(
                  partition ->
                      responses.send(server, Network.Lane.LIVE, partition.readOutages(read)),
                  () -> logs.handleRequest(server, request));
      case LogRequest.ReadIngestTime(long logId, long requestId) ->
          findPartitionWriter(logId)
              .ifPresentOrElse(
                  writer ->
                      responses.send(
                          server,
                          Network.Lane.LIVE,
                          new LogResponse.IngestTime(
                              logId, requestId, writer.getIngestTimeNanos())),
                  () -> logs.handleRequest(server, request));
      default -> logs.handleRequest(server, request);
    }
  }

  private void readHead(String server, LogRequest.ReadHead request) {
    BiConsumer<HeadTimes, Long> sendHead =
        (times, nextRecordNumber) ->
            responses.send(
                server,
                Network.Lane.LIVE,
                new LogResponse.Head(
                    request.logId(),
                    request.requestId(),
                    times.latestNanos(),
                    nextRecordNumber,
                    times.earliestNanos()));
    Partition partition = partitions.findPartition(request.logId());
    if (partition != null) {
      partition
          .getLog()
          .readHead(head ->
              sendHead.accept(
                  new HeadTimes(head.ingestTimeNanos(), head.ingestTimeNanos()),
                  head.nextRecordNumber()));
    } else if (!tasks.tryReadUpstreamHeads(
        request, times -> sendHead.accept(times, LogResponse.Head.NO_RECORD_NUMBER))) {
      logs.handleRequest(server, request);
    }
  }

  private Optional<PartitionWriter> findPartitionWriter(long partitionId) {
    return Optional.ofNullable(partitions.findPartition(partitionId)).map(Partition::getWriter);
  }

  private void putItem(SliceItem item) {
    switch (item) {
      case SliceItem.Log log -> logs.putItem(log);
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
      case SliceItem.Log log -> {
        logs.removeLog(log.assignment().logId());
        retention.removeLog(log.assignment().logId());
        logService.removeLog(log.assignment().logId());
        warmer.removeAssignment(log.assignment().logId());
      }
      case SliceItem.Location location -> setPrimary(location.logId(), null);
      case SliceItem.Program program -> programs.removeNode(program.node().signature());
      case SliceItem.Task task -> tasks.removeTask(task.taskId());
      case SliceItem.Flow flow -> tasks.removeFlow(flow);
      case SliceItem.Predecessors predecessors -> tasks.removePredecessors(predecessors);
      case SliceItem.RemovedSource source -> sources.getHandover().removeSource(source);
      case SliceItem.PendingChange change -> partitions.removeChange(change.revision());
      case SliceItem.Preparation preparation -> preparations.remove(preparation.preparationId());
    }
  }

  private void setPrimary(long logId, @Nullable String primary) {
    links.setPrimary(logId, primary);
    sources.setPrimary(logId, primary);
    partitions.setPrimary(logId, primary);
    stateExchange.setPrimary(logId, primary);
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
        case PARTITION -> {
          log.takeActivity(endedActivities::addActivity);
          partitions.onDeposed(log);
        }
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
