package dev.penstock.engine.task;

import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.NodeActivity;
import dev.penstock.engine.clock.HeadTimes;
import dev.penstock.engine.execution.PipelineAccount;
import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.TaskHandover.CursorMark;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a relay, junction or emitter in one generation: an output and a lane per
 * partition and destination.
 */
final class Task {
  /** Creates a task's output. */
  interface OutputFactory {
    TaskOutput create(
        Counters counters, Runnable wakeLanes, Collection<Lane> lanes, Scheduler.Share share);
  }

  private record LaneKey(long partitionId, @Nullable String destination) {}

  private static final Comparator<LaneKey> LANE_ORDER =
      Comparator.comparingLong(LaneKey::partitionId)
          .thenComparing(key -> Objects.requireNonNullElse(key.destination(), ""));

  private final TaskContext context;
  private final Counters counters;
  private final Map<LaneKey, Lane> lanes = new TreeMap<>(LANE_ORDER);
  private final Scheduler.Share share;
  private final TaskOutput output;
  private final @Nullable IncomingMove move;
  private SliceItem.Task item;
  private long revision;

  Task(
      TaskContext context,
      SliceItem.Task item,
      @Nullable IncomingMove move,
      OutputFactory outputFactory) {
    this.move = move;
    this.context = context;
    this.item = item;
    counters = new Counters(context.loop()::getMonotonicNanos);
    share = context.scheduler().openShare(NodeIds.getPipeline(item.nodeId()));
    output =
        outputFactory.create(
            counters, () -> lanes.values().forEach(Lane::wake), lanes.values(), share);
  }

  SliceItem.Task getItem() {
    return item;
  }

  Counters getCounters() {
    return counters;
  }

  PipelineAccount getAccount() {
    return share.getAccount();
  }

  /** Applies the task's item and all flows into its node. */
  void update(SliceItem.Task newItem, Collection<SliceItem.Flow> flows) {
    item = newItem;
    updateRevisions(flows);
    long instanceIndex = item.taskId() - FlowNode.getNodeKey(item.taskId());
    Set<LaneKey> removedKeys = new LinkedHashSet<>(lanes.keySet());
    for (SliceItem.Flow flow : flows) {
      Set<@Nullable String> destinations = new LinkedHashSet<>();
      for (SliceItem.Segment segment : flow.segments()) {
        destinations.add(segment.destination());
      }
      for (long index = instanceIndex;
          index < flow.partitionCount();
          index += item.instanceCount()) {
        long partitionId = flow.ingestorKey() + index;
        for (String destination : destinations) {
          LaneKey key = new LaneKey(partitionId, destination);
          removedKeys.remove(key);
          lanes
              .computeIfAbsent(
                  key, _ -> new Lane(context, item, partitionId, destination, output, share, move))
              .setFlow(flow);
        }
      }
    }
    removedKeys.forEach(key -> Objects.requireNonNull(lanes.remove(key)).close());
    output.onSliceChanged(item, flows);
  }

  private void updateRevisions(Collection<SliceItem.Flow> flows) {
    long previousRevision = revision;
    long firstCurrentRevision = Long.MAX_VALUE;
    for (SliceItem.Flow flow : flows) {
      for (SliceItem.Segment segment : flow.segments()) {
        revision = Math.max(revision, segment.openRevision());
        if (!segment.closed()) {
          firstCurrentRevision = Math.min(firstCurrentRevision, segment.openRevision());
        }
      }
    }
    // The slice omits the open segments behind a long backlog.
    counters.setFirstCurrentRevision(
        firstCurrentRevision == Long.MAX_VALUE ? 0 : firstCurrentRevision);
    if (revision > previousRevision) {
      counters.discardGap();
    }
  }

  void collectReports(List<Report> reports) {
    lanes.values().forEach(lane -> lane.collectReports(reports));
  }

  NodeActivity takeActivity() {
    return counters.takeActivity(FlowNode.getNodeKey(item.taskId()), item.nodeId());
  }

  Inspector.TaskStatus getStatus() {
    Set<Long> inputLogIds = new TreeSet<>();
    String error = output.getError();
    for (Lane lane : lanes.values()) {
      lane.collectInputLogIds(inputLogIds);
      error = error != null ? error : lane.getError();
    }
    return new Inspector.TaskStatus(
        item.taskId(),
        item.nodeId(),
        item.generation(),
        counters.inputCount,
        counters.outputCount,
        counters.failureCount,
        counters.inputCountSinceOutput,
        List.copyOf(inputLogIds),
        error,
        output.getSinkErrors(),
        0,
        counters.reorderedCount,
        output.getWarning(),
        lanes.values().stream()
            .filter(lane -> item.repair().paused() || lane.isPaused())
            .map(Lane::getProgress)
            .toList(),
        counters.getBaseline(),
        counters.listRevisionStarts(),
        revision,
        counters.sourceCount);
  }

  void startDrain() {
    lanes.values().forEach(Lane::startDrain);
  }

  boolean isDrained() {
    return lanes.values().stream().allMatch(Lane::isDrained);
  }

  List<CursorMark> listMarks() {
    List<CursorMark> marks = new ArrayList<>();
    lanes.values().forEach(lane -> lane.collectMarks(marks));
    return marks;
  }

  void close() {
    lanes.values().forEach(Lane::close);
    output.close();
    share.close();
  }

  void requestPacing(long partitionId, long intervalNanos) {
    listSourceLanes(partitionId).forEach(lane -> lane.requestPacing(intervalNanos));
  }

  void forwardHeartbeat(LogRequest.RequestHeartbeat request) {
    if (output.tryAnswerHeartbeat(request)) {
      return;
    }
    if (request.releasesHeldRows()) {
      output.onHeldRowsWaiting();
    }
    listSourceLanes(request.partitionId()).forEach(Lane::forwardHeartbeat);
  }

  void readUpstreamHeads(LogRequest.ReadHead request, Consumer<HeadTimes> onHeads) {
    output.readUpstreamHeads(request, onHeads);
  }

  /** Returns the lanes whose entries cause those of {@code partitionId} in the task's log. */
  private Collection<Lane> listSourceLanes(long partitionId) {
    if (partitionId == item.taskId()) {
      return lanes.values();
    }
    Lane lane = lanes.get(new LaneKey(partitionId, null));
    return lane == null ? List.of() : List.of(lane);
  }
}
