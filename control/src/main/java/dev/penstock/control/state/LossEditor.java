package dev.penstock.control.state;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.LogRecovery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** Records, on behalf of one command, that logs may continue without their newest entries. */
final class LossEditor {
  private final ControlState state;
  private final StateDelta delta;
  private final AssignmentEditor assignments;

  LossEditor(ControlState state, StateDelta delta, AssignmentEditor assignments) {
    this.state = state;
    this.delta = delta;
    this.assignments = assignments;
  }

  /** Gives the logs a {@link LogRecovery}, and them and their consumers a new generation. */
  void recordLosses(List<Long> logIds) {
    Set<Long> nodeKeys = new TreeSet<>();
    for (long logId : logIds) {
      if (state.findNode(FlowNode.getNodeKey(logId)) != null) {
        incrementGeneration(logId);
        nodeKeys.add(FlowNode.getNodeKey(logId));
      }
    }
    // A rebuilt barrier carries none for the streams downstream, which restore their own.
    for (long streamKey : findStreamsDownstream(nodeKeys)) {
      if (nodeKeys.add(streamKey)) {
        incrementGeneration(streamKey);
      }
    }
    nodeKeys.forEach(this::recordLoss);
  }

  /** Lets those of the logs whose only replica is on the running {@code server} continue there. */
  void acceptDamagedReplicas(String server, List<Long> logIds) {
    List<Assignment> logs =
        logIds.stream()
            .map(state.assignments::find)
            .filter(Objects::nonNull)
            .filter(log -> log.members().replicas().equals(List.of(server)))
            .toList();
    logs.forEach(log ->
        assignments.updateAssignment(
            log.withFounders(Map.of(server, Assignment.NO_INCARNATION)).withPrimary(server)));
    recordLosses(logs.stream().map(Assignment::id).toList());
  }

  private Set<Long> findStreamsDownstream(Set<Long> logKeys) {
    Set<Long> readerKeys = new TreeSet<>();
    ArrayDeque<Long> unvisitedKeys = new ArrayDeque<>(logKeys);
    SetMultimap<Long, Long> readersByLogKey = HashMultimap.create();
    for (FlowRecord flow : logKeys.isEmpty() ? List.<FlowRecord>of() : state.flows.getAll()) {
      for (FlowRecord.Segment segment : flow.segments()) {
        segment
            .version()
            .inputLogKeys()
            .forEach(key -> readersByLogKey.put(key, flow.id().nodeKey()));
      }
    }
    while (!unvisitedKeys.isEmpty()) {
      for (long key : readersByLogKey.get(unvisitedKeys.remove())) {
        if (readerKeys.add(key)) {
          unvisitedKeys.add(key);
        }
      }
    }
    readerKeys.removeIf(key -> !startsStream(key));
    return readerKeys;
  }

  private boolean startsStream(long nodeKey) {
    NodeRecord node = state.getNode(nodeKey);
    return node.isIngestor()
        || node.activeRevision() > 0
        || state.getPendingRevision(nodeKey) > 0
        || !state.flows.getIdsByIngestor(nodeKey).isEmpty();
  }

  private void recordLoss(long nodeKey) {
    Set<Long> ingestorKeys = new TreeSet<>();
    Set<Long> consumerKeys = new TreeSet<>();
    if (startsStream(nodeKey)) {
      ingestorKeys.add(nodeKey);
    }
    for (FlowRecord flow : state.flows.getAll()) {
      boolean readsLog =
          flow.segments().stream()
              .anyMatch(segment -> segment.version().inputLogKeys().contains(nodeKey));
      if (readsLog) {
        consumerKeys.add(flow.id().nodeKey());
      }
      if (readsLog || flow.id().nodeKey() == nodeKey) {
        ingestorKeys.add(flow.id().ingestorKey());
      }
    }
    List<LogRecovery.Consumer> consumers = new ArrayList<>();
    for (long key : consumerKeys) {
      state.getNode(key).getInstanceIds().forEach(this::incrementGeneration);
      consumers.add(
          new LogRecovery.Consumer(
              key, state.getInstances(key).stream().map(Assignment::generation).toList()));
    }
    LogRecovery previous = state.findRecovery(nodeKey);
    state.putRecovery(
        nodeKey,
        new LogRecovery(
            previous == null ? 1 : previous.lossCount() + 1,
            state.history.getRevision(),
            ingestorKeys.stream().flatMap(key -> listPartitionIds(key).stream()).toList(),
            ingestorKeys.stream().flatMap(key -> rebuildBarriers(key).stream()).toList(),
            consumers));
    delta.nodeKeys().add(nodeKey);
  }

  /** The flows behind a log outlive the node that has started their stream. */
  private List<Long> listPartitionIds(long ingestorKey) {
    NodeRecord ingestor = state.findNode(ingestorKey);
    if (ingestor != null) {
      return ingestor.getInstanceIds();
    }
    FlowRecord flow = state.flows.get(state.flows.getIdsByIngestor(ingestorKey).iterator().next());
    return LongStream.range(ingestorKey, ingestorKey + flow.partitionCount()).boxed().toList();
  }

  private void incrementGeneration(long id) {
    Assignment assignment = state.assignments.get(id);
    assignments.updateAssignment(assignment.withPrimary(assignment.primary()));
  }

  /**
   * No record is accepted between two restored barriers, so all get the ingestor's latest logic.
   */
  private List<Barrier> rebuildBarriers(long ingestorKey) {
    NodeRecord ingestor = state.findNode(ingestorKey);
    Map<Long, Map<Long, Barrier.FlowChange>> changesByRevision = new TreeMap<>();
    List<Barrier> stored = new ArrayList<>();
    if (ingestor != null) {
      changesByRevision.put(ingestor.activeRevision(), new TreeMap<>());
      stored.addAll(ingestor.forcedBarriers());
    }
    for (FlowId id : state.flows.getIdsByIngestor(ingestorKey)) {
      for (FlowRecord.Segment segment : state.flows.get(id).segments()) {
        for (long revision : List.of(segment.openRevision(), segment.closeRevision())) {
          changesByRevision
              .computeIfAbsent(revision, _ -> new TreeMap<>())
              .computeIfAbsent(id.nodeKey(), _ -> rebuildChange(id, revision));
        }
      }
    }
    changesByRevision.remove(0L);
    Map<Long, Barrier> barriers = new TreeMap<>();
    changesByRevision.forEach((revision, changes) ->
        barriers.put(
            revision,
            new Barrier(
                revision,
                ingestorKey,
                ingestor == null ? null : ingestor.createIngestorLogic(),
                List.copyOf(changes.values()))));
    PendingRecord pending = state.findPendingChange(state.getPendingRevision(ingestorKey));
    if (pending != null) {
      pending.listStreamBarriers().stream()
          .filter(barrier -> barrier.ingestorKey() == ingestorKey)
          .forEach(stored::add);
    }
    stored.forEach(barrier -> barriers.put(barrier.revision(), barrier));
    return List.copyOf(barriers.values());
  }

  /** Waiting for the slice is safe whatever the original change did. */
  private Barrier.FlowChange rebuildChange(FlowId id, long revision) {
    FlowRecord.Segment opened = state.flows.get(id).findSegment(revision);
    List<Long> ingestorKeysInScope =
        state.getNode(id.nodeKey()).definition().state() == null
            ? List.of()
            : state.flows.getIdsByNode(id.nodeKey()).stream()
                .filter(other ->
                    state.flows.get(other).segments().stream()
                        .anyMatch(segment ->
                            segment.openRevision() == revision
                                || segment.closeRevision() == revision))
                .map(FlowId::ingestorKey)
                .sorted()
                .toList();
    return new Barrier.FlowChange(
        id.nodeKey(),
        opened == null ? null : opened.version().signature(),
        opened == null ? List.of() : opened.version().inputLogKeys(),
        ingestorKeysInScope,
        true);
  }
}
