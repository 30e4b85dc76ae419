package dev.penstock.control.state;

import dev.penstock.graph.GraphNode;
import dev.penstock.slice.EmitterRepair.SuffixedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replay repeat the id suffix that a change, a redirect or a reprocess gave to an emitter's
 * records.
 */
final class SuffixedRanges {
  private static final int MAX_RANGE_COUNT = 1024;

  private SuffixedRanges() {}

  /**
   * Returns the flow's node with those of the {@code repaired} segments that now have the suffix.
   */
  static NodeRecord addSegments(ControlState state, FlowId id, List<FlowRecord.Segment> repaired) {
    NodeRecord node = state.getNode(id.nodeKey());
    List<SuffixedRange> ranges = new ArrayList<>(node.repair().suffixedRanges());
    for (FlowRecord.Segment segment : repaired) {
      FlowRecord.Version version = state.flows.get(id).getSegment(segment.openRevision()).version();
      String destination = version.destination();
      if (destination != null && state.flows.getProgram(version.signature()).hasOwnSuffix()) {
        boolean extendsLast =
            !ranges.isEmpty()
                && ranges.getLast().ingestorKey() == id.ingestorKey()
                && ranges.getLast().destination().equals(destination)
                && ranges.getLast().beforeRevision() == segment.openRevision();
        long fromRevision =
            extendsLast ? ranges.removeLast().fromRevision() : segment.openRevision();
        ranges.add(
            new SuffixedRange(
                id.ingestorKey(), destination, fromRevision, segment.closeRevision()));
      }
    }
    return storeRanges(node, ranges);
  }

  /**
   * Returns, by key, the emitters for which {@code edit} starts or ends the suffix at a
   * destination. {@code state} must have the revision and nodes of {@code edit}, but not its flows.
   */
  static Map<Long, NodeRecord> findEditedNodes(ControlState state, GraphEdit edit) {
    Map<Long, NodeRecord> nodesByKey = new TreeMap<>();
    long revision = state.history.getRevision();
    for (GraphEdit.FlowEdit flowEdit : edit.flows()) {
      FlowId id = flowEdit.id();
      NodeRecord node = nodesByKey.getOrDefault(id.nodeKey(), state.getNode(id.nodeKey()));
      GraphNode.Sink sink = node.definition().sink();
      if (sink == null || node.removed()) {
        continue;
      }
      FlowRecord.Segment old = findSuffixedSegment(state, id);
      String oldDestination = old == null ? null : old.version().destination();
      String destination =
          flowEdit.version() != null && sink.suffixedIngestorKeys().contains(id.ingestorKey())
              ? sink.destination()
              : null;
      if (Objects.equals(oldDestination, destination)) {
        continue;
      }
      List<SuffixedRange> ranges = new ArrayList<>(node.repair().suffixedRanges());
      if (old != null && oldDestination != null) {
        Optional<SuffixedRange> open =
            ranges.stream()
                .filter(range ->
                    range.ingestorKey() == id.ingestorKey()
                        && range.beforeRevision() == Long.MAX_VALUE)
                .findFirst();
        open.ifPresent(ranges::remove);
        long fromRevision = open.map(SuffixedRange::fromRevision).orElse(old.openRevision());
        ranges.add(new SuffixedRange(id.ingestorKey(), oldDestination, fromRevision, revision));
      }
      if (destination != null) {
        ranges.add(new SuffixedRange(id.ingestorKey(), destination, revision, Long.MAX_VALUE));
      }
      nodesByKey.put(id.nodeKey(), storeRanges(node, ranges));
    }
    return nodesByKey;
  }

  /** Returns the flow's open segment if it has the emitter's suffix, or null. */
  private static FlowRecord.@Nullable Segment findSuffixedSegment(ControlState state, FlowId id) {
    FlowRecord flow = state.flows.find(id);
    FlowRecord.Segment last = flow == null ? null : flow.segments().getLast();
    return last != null
            && !last.isClosed()
            && state.flows.getProgram(last.version().signature()).hasOwnSuffix()
        ? last
        : null;
  }

  private static NodeRecord storeRanges(NodeRecord node, List<SuffixedRange> ranges) {
    return node.withRepair(
        node.repair()
            .withSuffixedRanges(
                ranges.stream().skip(Math.max(0, ranges.size() - MAX_RANGE_COUNT)).toList()));
  }
}
