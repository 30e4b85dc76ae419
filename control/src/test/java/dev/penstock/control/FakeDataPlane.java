package dev.penstock.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.FlowNode;
import dev.penstock.log.LogAssignment;
import dev.penstock.log.LogStatus;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.Cost;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceConsumer;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Answers a slice as the engine would, and checks the slice's contract after every update. */
final class FakeDataPlane implements SliceConsumer {
  private static final long POLL_NANOS = 50_000_000;

  /** What the replicated logs of all servers hold, and the behavior that a test selects. */
  static final class Shared {
    final Map<String, Long> incarnations = new HashMap<>();
    final Map<Long, NavigableSet<Long>> barrierRevisions = new HashMap<>();
    final Map<List<Long>, NavigableSet<Long>> flowRevisions = new HashMap<>();
    final Map<List<Long>, String> primariesByGeneration = new HashMap<>();
    final Set<Long> stalledNodeKeys = new HashSet<>();
    final Set<Long> stalledPartitionIds = new HashSet<>();
    final Set<Long> deletedPartitionIds = new HashSet<>();
    final Set<String> laggingServers = new HashSet<>();
    final Set<String> updatedServers = new HashSet<>();
    final Map<String, Cost> costsByNodeId = new HashMap<>();
    List<String> preparationErrors = List.of();
    int maxUpsertCount;
  }

  private final String name;
  private final EventLoop loop;
  private final Shared shared;
  private final Consumer<Report> reporter;
  private final Map<String, SliceItem> items = new TreeMap<>();
  private Set<Report> sentReports = Set.of();

  FakeDataPlane(String name, EventLoop loop, Shared shared, Consumer<Report> reporter) {
    this.name = name;
    this.loop = loop;
    this.shared = shared;
    this.reporter = reporter;
    loop.execute(this::pollReports);
  }

  <T extends SliceItem> List<T> getItems(Class<T> type) {
    return items.values().stream().filter(type::isInstance).map(type::cast).toList();
  }

  @Override
  public void applySlice(List<SliceItem> upserts, List<SliceItem> removals) {
    shared.updatedServers.add(name);
    shared.maxUpsertCount = Math.max(shared.maxUpsertCount, upserts.size());
    removals.forEach(item -> assertThat(items.remove(item.getKey())).isNotNull());
    for (SliceItem item : upserts) {
      SliceItem previous = items.put(item.getKey(), item);
      if (item instanceof SliceItem.Log log) {
        checkGeneration(log.assignment(), (SliceItem.Log) previous);
      }
    }
    getItems(SliceItem.Flow.class).forEach(this::checkFlow);
    sendNewReports();
  }

  @Override
  public List<Report> collectReports() {
    List<Report> reports = new ArrayList<>();
    for (SliceItem item : items.values()) {
      switch (item) {
        case SliceItem.Preparation preparation ->
            reports.add(new Report.Prepared(preparation.preparationId(), shared.preparationErrors));
        case SliceItem.Log log when log.assignment().primary().equals(name) -> {
          runLog(log.assignment(), reports);
          reportCost(log.assignment().logId(), log.nodeId(), reports);
        }
        case SliceItem.Task task -> reportCost(task.taskId(), task.nodeId(), reports);
        case SliceItem.Flow flow when !shared.stalledNodeKeys.contains(flow.nodeKey()) ->
            runFlow(flow, reports);
        default -> {}
      }
    }
    return reports;
  }

  private void reportCost(long id, String nodeId, List<Report> reports) {
    Cost cost = shared.costsByNodeId.get(nodeId);
    if (cost != null) {
      reports.add(new Report.CostsChanged(Map.of(id, cost)));
    }
  }

  private void pollReports() {
    sendNewReports();
    loop.schedule(POLL_NANOS, this::pollReports);
  }

  private void sendNewReports() {
    Set<Report> reports = new LinkedHashSet<>(collectReports());
    reports.stream().filter(report -> !sentReports.contains(report)).forEach(reporter);
    sentReports = reports;
  }

  private void runLog(LogAssignment log, List<Report> reports) {
    Map<String, Long> caughtUp = new TreeMap<>();
    Stream.of(log.replicas(), log.nextReplicas(), log.learners())
        .flatMap(List::stream)
        .filter(server -> !shared.laggingServers.contains(server))
        .forEach(server -> caughtUp.put(server, shared.incarnations.get(server)));
    reports.add(
        new Report.LogChanged(
            new LogStatus(
                log.logId(), log.generation(), true, caughtUp, List.of(), false, List.of())));
    NavigableSet<Long> revisions = getRevisions(shared.barrierRevisions, log.logId());
    for (SliceItem.PendingChange change : getItems(SliceItem.PendingChange.class)) {
      for (Barrier barrier : change.barriers()) {
        if (barrier.ingestorKey() == FlowNode.getNodeKey(log.logId())
            && !shared.stalledPartitionIds.contains(log.logId())) {
          if (barrier.ingestor() == null) {
            shared.deletedPartitionIds.add(log.logId());
          }
          appendBarrier(log.logId(), barrier.revision(), barrier.flows());
          barrier
              .streams()
              .forEach(
                  stream -> appendBarrier(stream.nodeKey(), barrier.revision(), stream.flows()));
        }
      }
    }
    if (!revisions.isEmpty()) {
      reports.add(new Report.BarrierDurable(log.logId(), revisions.last()));
    }
    if (shared.deletedPartitionIds.contains(log.logId())) {
      reports.add(new Report.NoReceipts(log.logId(), false));
    }
  }

  private void appendBarrier(long partitionId, long revision, List<Barrier.FlowChange> flows) {
    getRevisions(shared.barrierRevisions, partitionId).add(revision);
    flows.forEach(flow ->
        getRevisions(shared.flowRevisions, List.of(flow.nodeKey(), partitionId)).add(revision));
  }

  private void runFlow(SliceItem.Flow flow, List<Report> reports) {
    for (SliceItem.Segment segment : flow.segments()) {
      for (int index = 0; index < flow.partitionCount(); index++) {
        long partitionId = flow.ingestorKey() + index;
        NavigableSet<Long> revisions =
            getRevisions(shared.flowRevisions, List.of(flow.nodeKey(), partitionId));
        if (revisions.higher(segment.openRevision()) != null) {
          reports.add(
              new Report.SegmentFinished(
                  new CursorKey(flow.nodeKey(), partitionId, segment.openRevision()),
                  getGeneration(flow.nodeKey() + index)));
        }
      }
    }
  }

  private long getGeneration(long taskId) {
    return items.get("task/" + taskId) instanceof SliceItem.Task task ? task.generation() : 0;
  }

  private void checkGeneration(LogAssignment log, SliceItem.Log previous) {
    assertThat(log.replicas()).contains(log.primary());
    assertThat(
            shared.primariesByGeneration.computeIfAbsent(
                List.of(log.logId(), log.generation()), _ -> log.primary()))
        .isEqualTo(log.primary());
    if (previous != null) {
      assertThat(log.generation()).isGreaterThanOrEqualTo(previous.assignment().generation());
    }
  }

  private void checkFlow(SliceItem.Flow flow) {
    for (SliceItem.Segment segment : flow.segments()) {
      checkInputs(getProgram(segment.signature()));
      for (int index = 0; segment.active() && index < flow.partitionCount(); index++) {
        long partitionId = flow.ingestorKey() + index;
        if (!shared.stalledPartitionIds.contains(partitionId)) {
          assertThat(shared.barrierRevisions.get(partitionId)).contains(segment.openRevision());
        }
      }
    }
  }

  private void checkInputs(FlowNode node) {
    for (FlowNode.Input input : node.inputs()) {
      FlowNode upstream = getProgram(input.signature());
      if (upstream.ownsLog()) {
        Objects.requireNonNull(items.get("location/" + upstream.nodeKey()), upstream.nodeId());
      } else {
        checkInputs(upstream);
      }
    }
  }

  private FlowNode getProgram(String signature) {
    return ((SliceItem.Program) Objects.requireNonNull(items.get("program/" + signature))).node();
  }

  private static <K> NavigableSet<Long> getRevisions(Map<K, NavigableSet<Long>> revisions, K key) {
    return revisions.computeIfAbsent(key, _ -> new TreeSet<>());
  }
}
