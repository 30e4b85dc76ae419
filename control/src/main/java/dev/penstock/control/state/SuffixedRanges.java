package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import dev.penstock.slice.EmitterRepair.SuffixedRange;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a replay repeat the id suffix that an emitter's backlog had after a redirect or reprocess.
 */
public final class SuffixedRanges {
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
      if (destination != null
          && PlainIdClaim.hasOwnSuffix(state.flows.getProgram(version.signature()))) {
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
    return node.withRepair(
        node.repair()
            .withSuffixedRanges(
                ranges.stream().skip(Math.max(0, ranges.size() - MAX_RANGE_COUNT)).toList()));
  }

  /**
   * Returns {@code node}, with its id as a suffix if {@code ranges} have the partition's records of
   * {@code revision}.
   */
  public static FlowNode restoreSuffix(
      List<SuffixedRange> ranges, FlowNode node, long partitionId, long revision) {
    boolean isSuffixed =
        ranges.stream()
            .anyMatch(range ->
                range.ingestorKey() == FlowNode.getNodeKey(partitionId)
                    && range.destination().equals(node.destination())
                    && range.fromRevision() <= revision
                    && revision < range.beforeRevision());
    if (!isSuffixed || PlainIdClaim.hasOwnSuffix(node)) {
      return node;
    }
    return node.deriveVersion(
        node.signature(),
        node.inputs().stream()
            .map(input ->
                new FlowNode.Input(
                    input.signature(), input.route(), input.idSuffix() + "/" + node.nodeId()))
            .toList(),
        node.destination());
  }
}
