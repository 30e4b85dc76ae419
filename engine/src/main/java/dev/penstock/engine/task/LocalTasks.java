package dev.penstock.engine.task;

import dev.penstock.core.HeapBudget;
import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.NodeActivity;
import dev.penstock.engine.clock.HeadTimes;
import dev.penstock.engine.execution.Evaluators;
import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.feed.Feeds;
import dev.penstock.engine.link.LeaseRenewer;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.owner.LocalLogs;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.shuffle.ShuffleGroups;
import dev.penstock.engine.state.StoreWorker;
import dev.penstock.engine.transfer.StateExchange;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.NodeLogic;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Cost;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Starts, updates and stops this server's tasks to match its slice and its serving logs. */
public final class LocalTasks {
  private final TaskContext context;
  private final Connectors connectors;
  private final Set<ReplayDelivery> replayDeliveries = new LinkedHashSet<>();
  private final PreparedSinks preparedSinks;
  private final LocalLogs logs;
  private final TaskHandovers handovers;
  private final Consumer<NodeActivity> endedActivities;
  private final SinkWindows sinkWindows;
  private final RollBuffers rollBuffers;
  private final Map<Long, Map<Long, SliceItem.Task>> itemsByNodeKey = new HashMap<>();
  private final Map<Long, Map<Long, SliceItem.Flow>> flowsByNodeKey = new HashMap<>();
  private final Map<Long, Task> tasks = new HashMap<>();
  private final RemovedEmitters removedEmitters;
  private final TaskCostMeter costMeter = new TaskCostMeter();
  private final Set<Long> changedNodeKeys = new LinkedHashSet<>();

  public LocalTasks(
      EventLoop loop,
      LogLinks links,
      ShuffleGroups shuffles,
      LocalLogs logs,
      Programs programs,
      Connectors connectors,
      TaskHandovers handovers,
      Consumer<Report> reports,
      EngineLimits limits,
      StoreWorker storeWorker,
      StateExchange stateExchange,
      Consumer<NodeActivity> endedActivities) {
    this.endedActivities = endedActivities;
    this.removedEmitters = new RemovedEmitters(loop);
    this.sinkWindows = new SinkWindows(limits.sinkWindowBytes(), loop.getShard());
    this.rollBuffers = new RollBuffers(loop, HeapBudget.ROLL_BUFFER_BYTES);
    this.context =
        new TaskContext(
            loop,
            links,
            new LeaseRenewer(links),
            new Feeds(links, limits),
            programs,
            new PredecessorWatches(links),
            new Scheduler(loop),
            new CongestionMonitor(loop),
            new Evaluators(
                loop,
                limits.execution().divideWorkers(loop.getShard().getCount()),
                this::findRunningNodeId),
            shuffles,
            storeWorker,
            stateExchange,
            reports);
    this.connectors = connectors;
    this.preparedSinks = new PreparedSinks(connectors);
    this.logs = logs;
    this.handovers = handovers;
  }

  public void putTask(SliceItem.Task item) {
    updateItem(itemsByNodeKey, FlowNode.getNodeKey(item.taskId()), item.taskId(), item);
  }

  public void removeTask(long taskId) {
    updateItem(itemsByNodeKey, FlowNode.getNodeKey(taskId), taskId, null);
    Task task = tasks.remove(taskId);
    if (task != null) {
      endedActivities.accept(task.takeActivity());
      removedEmitters.addTask(task);
      handovers.closeTask(task);
    }
  }

  public void putFlow(SliceItem.Flow flow) {
    updateItem(flowsByNodeKey, flow.nodeKey(), flow.ingestorKey(), flow);
  }

  public void removeFlow(SliceItem.Flow flow) {
    updateItem(flowsByNodeKey, flow.nodeKey(), flow.ingestorKey(), null);
  }

  public void putPredecessors(SliceItem.Predecessors item) {
    context.predecessors().putItem(item);
  }

  public void removePredecessors(SliceItem.Predecessors item) {
    context.predecessors().removeItem(item);
  }

  /**
   * Connects an emitter to {@code sink} if that is a new destination. Returns the release action.
   */
  public Runnable prepareSink(FlowNode emitter, JsonNode sink) {
    boolean isOpen =
        itemsByNodeKey.getOrDefault(emitter.nodeKey(), Map.of()).values().stream()
            .anyMatch(item -> item.sinkJsonByDestination().containsKey(emitter.destination()));
    return isOpen ? () -> {} : preparedSinks.prepareSink(emitter.nodeId(), sink);
  }

  /** Applies the puts and removals since the last call. */
  public void applyChanges() {
    List<Long> nodeKeys = List.copyOf(changedNodeKeys);
    changedNodeKeys.clear();
    nodeKeys.forEach(this::updateTasks);
  }

  public void onServing(ServingLog log) {
    updateTasks(log.getNodeKey());
  }

  /** Passes {@code request} to the logs upstream of the task that owns its log. */
  public void forwardHeartbeat(LogRequest.RequestHeartbeat request) {
    Task task = tasks.get(request.logId());
    if (task != null) {
      task.forwardHeartbeat(request);
    }
  }

  /** Passes {@code request} to the log upstream of the task that owns its log. */
  public void forwardPacing(LogRequest.PaceEntries request) {
    Task task = tasks.get(request.logId());
    if (task != null) {
      task.requestPacing(request.partitionId(), request.intervalNanos());
    }
  }

  /** Returns false if the log of {@code request} has no task here. */
  public boolean tryReadUpstreamHeads(LogRequest.ReadHead request, Consumer<HeadTimes> onHeads) {
    Task task = tasks.get(request.logId());
    if (task != null) {
      task.readUpstreamHeads(request, onHeads);
    }
    return task != null;
  }

  public void stopTask(long taskId) {
    Task task = tasks.remove(taskId);
    if (task != null) {
      endedActivities.accept(task.takeActivity());
      removedEmitters.addTask(task);
      task.close();
    }
  }

  public void collectReports(List<Report> reports) {
    tasks.values().forEach(task -> task.collectReports(reports));
  }

  /** Returns each task's cost since the previous call, by task id. */
  public Map<Long, Cost> takeCosts() {
    return costMeter.takeCosts(tasks.values());
  }

  public Collection<Long> getTaskIds() {
    return tasks.keySet();
  }

  /** Reports a task's activity since the previous call, unless it has stopped. */
  public void takeActivity(long taskId, Consumer<NodeActivity> output) {
    Task task = tasks.get(taskId);
    if (task != null) {
      output.accept(task.takeActivity());
    }
  }

  public List<Inspector.TaskStatus> getStatuses(@Nullable String nodeId) {
    return tasks.values().stream()
        .filter(task -> nodeId == null || task.getItem().nodeId().equals(nodeId))
        .map(Task::getStatus)
        .toList();
  }

  public List<Inspector.TaskStatus> getRemovedStatuses(@Nullable String nodeId) {
    return removedEmitters.listStatuses(nodeId);
  }

  public List<Inspector.PipelineUsage> getPipelineUsages() {
    Map<String, Long> tableBytes = context.programs().getTableBytesByPipeline();
    Map<String, Long> stateBytes = new HashMap<>();
    for (ServingLog log : logs.getServingLogs()) {
      if (log.getItem().kind() == SliceItem.LogKind.NODE) {
        stateBytes.merge(
            NodeIds.getPipeline(log.getItem().nodeId()),
            log.getWriter().getState().getStoreMemoryBytes(),
            Long::sum);
      }
    }
    return context.scheduler().getAccounts().stream()
        .map(account ->
            new Inspector.PipelineUsage(
                account.getPipeline(),
                account.getShardNanos(),
                account.getWorkerNanos()
                    + context.evaluators().getWorkers().getRunningNanos(account),
                account.getThrottledNanos()
                    + context.evaluators().getWorkers().getWaitingNanos(account),
                stateBytes.getOrDefault(account.getPipeline(), 0L),
                tableBytes.getOrDefault(account.getPipeline(), 0L)))
        .toList();
  }

  /** Thread-safe. */
  public @Nullable String findRunningNodeId() {
    return context.scheduler().findRunningLane() instanceof Lane lane ? lane.getNodeId() : null;
  }

  /** Thread-safe. */
  public Map<Long, String> getWorkerNodeIds() {
    return context.evaluators().getWorkers().getLatestNodeIds();
  }

  public void setWorkerProgressListener(Runnable listener) {
    context.evaluators().getWorkers().setProgressListener(listener);
  }

  /** Delivers replayed records to the sink of an emitter's task. */
  public void deliverRecords(
      Inspector.DeliveryRequest request, Consumer<Inspector.DeliveryResult> callback) {
    Task task = tasks.get(request.taskId());
    ReplayDelivery.start(
        context.loop(),
        replayDeliveries,
        connectors,
        task == null ? null : task.getItem(),
        ingestorKey -> findIngestorFlows(FlowNode.getNodeKey(request.taskId()), ingestorKey),
        request,
        callback);
  }

  /** Without a flow of its own, an ingestor can be behind any keyed relay that the node reads. */
  private Collection<SliceItem.Flow> findIngestorFlows(long nodeKey, long ingestorKey) {
    Map<Long, SliceItem.Flow> flows = flowsByNodeKey.getOrDefault(nodeKey, Map.of());
    SliceItem.Flow own = flows.get(ingestorKey);
    return own == null ? flows.values() : List.of(own);
  }

  private <T> void updateItem(
      Map<Long, Map<Long, T>> byNodeKey, long nodeKey, long key, @Nullable T item) {
    Map<Long, T> items = byNodeKey.computeIfAbsent(nodeKey, _ -> new TreeMap<>());
    items.compute(key, (_, _) -> item);
    if (items.isEmpty()) {
      byNodeKey.remove(nodeKey);
    }
    changedNodeKeys.add(nodeKey);
  }

  private void updateTasks(long nodeKey) {
    Collection<SliceItem.Flow> flows =
        List.copyOf(flowsByNodeKey.getOrDefault(nodeKey, Map.of()).values());
    for (SliceItem.Task item : itemsByNodeKey.getOrDefault(nodeKey, Map.of()).values()) {
      Task task = tasks.get(item.taskId());
      if (task == null || task.getItem().generation() != item.generation()) {
        stopTask(item.taskId());
        task = createTask(item);
      }
      if (task != null) {
        tasks.put(item.taskId(), task);
        task.update(item, flows);
      } else if (!item.exportsState() && flows.stream().allMatch(flow -> isDiscarded(item, flow))) {
        logs.abandonState(item.taskId());
      }
    }
  }

  private static boolean isDiscarded(SliceItem.Task item, SliceItem.Flow flow) {
    return flow.segments().stream()
        .allMatch(segment ->
            segment.closed()
                && item.repair().isSegmentDiscarded(flow.ingestorKey(), segment.openRevision()));
  }

  /** Returns null while the task's own log does not serve in the task's generation. */
  private @Nullable Task createTask(SliceItem.Task item) {
    if (logs.isAssignedPrimary(item.taskId())) {
      ServingLog log = logs.findServing(item.taskId());
      return log == null || log.getWriter().getGeneration() != item.generation()
          ? null
          : new Task(
              context,
              item,
              null,
              (counters, wakeLanes, lanes, share) ->
                  NodeLogic.of(log.getItem().definitionJson()).relayKey() != null
                      ? new ShuffleOutput(
                          context, item, log, counters, wakeLanes, lanes, share.getWriteWindow())
                      : new LogOutput(context, log, counters, wakeLanes, lanes, share));
    }
    IncomingMove move = handovers.startMove(item);
    return new Task(
        context,
        item,
        move,
        (counters, wakeLanes, _, share) ->
            !item.sinkJsonByDestination().isEmpty()
                ? new EmitterOutput(
                    context,
                    item,
                    connectors,
                    preparedSinks,
                    move,
                    sinkWindows,
                    rollBuffers,
                    counters,
                    wakeLanes)
                : new StatelessOutput(context, item, counters, wakeLanes, share.getWriteWindow()));
  }
}
