package dev.penstock.control.agent;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.penstock.core.HeapBudget;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.SliceItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished segments that have left this server's slice. Of a long backlog, the leader sends
 * only the next segments and the newest ones. So each segment passes through the slice once, and is
 * retained here, in case there is no leader when a lane reaches it.
 *
 * <p>A segment with predecessors is not retained, because only a leader can list those.
 */
final class OmittedSegments {
  private static final long MAX_SIZE_BYTES = HeapBudget.HEAP_BYTES / 32;
  private static final int SEGMENT_BYTES = 256;
  private static final int PROGRAM_BYTES = 256;
  private static final int FIELD_BYTES = 128;

  /**
   * @param previousRevision the opening revision of the previous segment with its destination
   * @param programs its node version, and those upstream as far as the log owners
   */
  private record Retained(
      SliceItem.Segment segment, long previousRevision, List<FlowNode> programs) {}

  /** By the keys of the flow's node and stream, and then by opening revision. */
  private final Table<Long, Long, NavigableMap<Long, Retained>> segmentsByFlow =
      HashBasedTable.create();

  /** The versions that arrive in one update share their logic and schemas. */
  private final IdentityHashMap<String, Integer> useCountsByLogic = new IdentityHashMap<>();

  private long sizeBytes;

  /**
   * Takes note of an update.
   *
   * @param formerItems the items that it replaces or removes, by key
   * @param items the slice after it
   */
  void handleUpdate(Map<String, SliceItem> formerItems, Map<String, SliceItem> items) {
    // A repair can have replaced any segment, and gives the node's tasks a new generation.
    Set<Long> restartedKeys = new HashSet<>();
    formerItems.forEach((key, former) -> {
      if (former instanceof SliceItem.Task task
          && items.get(key) instanceof SliceItem.Task next
          && next.generation() != task.generation()) {
        restartedKeys.add(FlowNode.getNodeKey(task.taskId()));
      }
    });
    for (long nodeKey : restartedKeys) {
      List.copyOf(segmentsByFlow.row(nodeKey).keySet())
          .forEach(streamKey -> removeSegments(nodeKey, streamKey, _ -> true));
    }
    formerItems.forEach((key, former) -> {
      if (former instanceof SliceItem.Flow flow && !restartedKeys.contains(flow.nodeKey())) {
        if (items.get(key) instanceof SliceItem.Flow next
            && next.forcedRevision() == flow.forcedRevision()
            && next.segments().stream().anyMatch(segment -> segment.omittedRevision() != 0)) {
          updateFlow(flow, next, item -> formerItems.getOrDefault(item, items.get(item)));
        } else {
          removeSegments(flow.nodeKey(), flow.ingestorKey(), _ -> true);
        }
      }
    });
  }

  /** Returns the flows of {@code items} with their retained segments, and the missing programs. */
  List<SliceItem> listExtensions(Map<String, SliceItem> items) {
    Map<String, SliceItem> extensions = new LinkedHashMap<>();
    for (SliceItem item : segmentsByFlow.isEmpty() ? List.<SliceItem>of() : items.values()) {
      if (item instanceof SliceItem.Flow flow
          && segmentsByFlow.contains(flow.nodeKey(), flow.ingestorKey())) {
        List<Retained> usable = listUsableSegments(flow, items);
        usable.stream()
            .flatMap(retained -> retained.programs.stream())
            .map(SliceItem.Program::new)
            .filter(program -> !items.containsKey(program.getKey()))
            .forEach(program -> extensions.put(program.getKey(), program));
        extensions.put(flow.getKey(), extendFlow(flow, usable));
      }
    }
    return List.copyOf(extensions.values());
  }

  private void updateFlow(
      SliceItem.Flow former, SliceItem.Flow next, Function<String, @Nullable SliceItem> findItem) {
    Set<Long> listedRevisions = new HashSet<>();
    Map<@Nullable String, Long> firstRevisions = new HashMap<>();
    for (SliceItem.Segment segment : next.segments()) {
      listedRevisions.add(segment.openRevision());
      firstRevisions.putIfAbsent(segment.destination(), segment.openRevision());
    }
    // Every lane has finished the segments before the first listed one.
    Predicate<SliceItem.Segment> isOmitted =
        segment ->
            !listedRevisions.contains(segment.openRevision())
                && segment.openRevision()
                    > firstRevisions.getOrDefault(segment.destination(), Long.MAX_VALUE);
    removeSegments(next.nodeKey(), next.ingestorKey(), isOmitted.negate());
    for (Retained listed : linkSegments(former)) {
      SliceItem.Segment segment = listed.segment;
      if (sizeBytes < MAX_SIZE_BYTES
          && isOmitted.test(segment)
          && segment.closed()
          && segment.active()
          && segment.predecessorKeys().isEmpty()) {
        Retained retained =
            new Retained(segment, listed.previousRevision, listPrograms(segment, findItem));
        countSize(retained, 1);
        segmentsByFlow
            .row(next.nodeKey())
            .computeIfAbsent(next.ingestorKey(), _ -> new TreeMap<>())
            .put(segment.openRevision(), retained);
      }
    }
  }

  private void removeSegments(
      long nodeKey, long streamKey, Predicate<SliceItem.Segment> isRemoved) {
    NavigableMap<Long, Retained> segments = segmentsByFlow.get(nodeKey, streamKey);
    if (segments == null) {
      return;
    }
    List<Retained> removed =
        segments.values().stream().filter(retained -> isRemoved.test(retained.segment)).toList();
    for (Retained retained : removed) {
      segments.remove(retained.segment.openRevision());
      countSize(retained, -1);
    }
    if (segments.isEmpty()) {
      segmentsByFlow.remove(nodeKey, streamKey);
    }
  }

  private void countSize(Retained retained, int delta) {
    sizeBytes += delta * (SEGMENT_BYTES + (long) PROGRAM_BYTES * retained.programs.size());
    for (FlowNode node : retained.programs) {
      int useCount = useCountsByLogic.merge(node.logicJson(), delta, Integer::sum);
      useCountsByLogic.compute(node.logicJson(), (_, _) -> useCount == 0 ? null : useCount);
      if (useCount == Math.max(0, delta)) {
        int fieldCount = node.inputSchema().fields().size() + node.outputSchema().fields().size();
        sizeBytes += delta * (node.logicJson().length() + (long) FIELD_BYTES * fieldCount);
      }
    }
  }

  /** The flow shows the pause of a junction only if a listed segment evaluates that junction. */
  private List<Retained> listUsableSegments(SliceItem.Flow flow, Map<String, SliceItem> items) {
    Set<Long> listedKeys =
        flow.segments().stream()
            .flatMap(segment -> listPrograms(segment, items::get).stream())
            .map(FlowNode::nodeKey)
            .collect(Collectors.toSet());
    return Objects.requireNonNull(segmentsByFlow.get(flow.nodeKey(), flow.ingestorKey()))
        .values()
        .stream()
        .filter(retained ->
            retained.programs.stream()
                .allMatch(node ->
                    node.kind() != NodeKind.JUNCTION || listedKeys.contains(node.nodeKey())))
        .toList();
  }

  private static SliceItem.Flow extendFlow(SliceItem.Flow flow, Collection<Retained> additions) {
    NavigableMap<Long, Retained> merged = new TreeMap<>();
    additions.forEach(retained -> merged.put(retained.segment.openRevision(), retained));
    linkSegments(flow).forEach(listed -> merged.put(listed.segment.openRevision(), listed));
    boolean isPaused = flow.segments().stream().anyMatch(SliceItem.Segment::paused);
    Map<@Nullable String, Long> lastRevisions = new HashMap<>();
    List<SliceItem.Segment> segments = new ArrayList<>();
    for (Retained entry : merged.values()) {
      SliceItem.Segment segment = entry.segment;
      Long lastRevision = lastRevisions.put(segment.destination(), segment.openRevision());
      segments.add(
          new SliceItem.Segment(
              segment.openRevision(),
              segment.signature(),
              segment.destination(),
              segment.active(),
              segment.closeRevision(),
              segment.predecessorKeys(),
              isPaused,
              Objects.equals(lastRevision, entry.previousRevision) ? 0 : entry.previousRevision,
              segment.alignedRevision(),
              segment.committedNanos(),
              segment.closesWaitCycle(),
              segment.exemptIngestorKeys()));
    }
    return new SliceItem.Flow(
        flow.nodeKey(),
        flow.ingestorKey(),
        flow.partitionCount(),
        segments,
        flow.sharedDestinations(),
        flow.barrierRevision(),
        flow.forcedRevision(),
        flow.formerKeys());
  }

  /** Returns the flow's segments, each with its previous one and without programs. */
  private static List<Retained> linkSegments(SliceItem.Flow flow) {
    Map<@Nullable String, Long> lastRevisions = new HashMap<>();
    List<Retained> linked = new ArrayList<>();
    for (SliceItem.Segment segment : flow.segments()) {
      long lastRevision = lastRevisions.getOrDefault(segment.destination(), 0L);
      linked.add(
          new Retained(segment, Math.max(lastRevision, segment.omittedRevision()), List.of()));
      lastRevisions.put(segment.destination(), segment.openRevision());
    }
    return linked;
  }

  private static List<FlowNode> listPrograms(
      SliceItem.Segment segment, Function<String, @Nullable SliceItem> findItem) {
    Map<String, FlowNode> nodes = new LinkedHashMap<>();
    ArrayDeque<String> unvisited = new ArrayDeque<>(List.of(segment.signature()));
    while (!unvisited.isEmpty()) {
      String signature = unvisited.remove();
      if (findItem.apply("program/" + signature) instanceof SliceItem.Program(var node)
          && nodes.put(signature, node) == null
          && (nodes.size() == 1 || !node.ownsLog())) {
        node.inputs().forEach(input -> unvisited.add(input.signature()));
      }
    }
    return List.copyOf(nodes.values());
  }
}
