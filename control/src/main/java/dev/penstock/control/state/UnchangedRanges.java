package dev.penstock.control.state;

import dev.penstock.slice.EmitterRepair.UnchangedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tracks the segments of a consumer that a junction's reprocess has left on their earlier logic.
 */
final class UnchangedRanges {
  private UnchangedRanges() {}

  /**
   * Returns the flow's node after a reprocess that replaces only {@code replaced} among the
   * segments before {@code beforeRevision}. Its {@code reprocessedRevisions} must not include that
   * yet.
   */
  static NodeRecord recordReprocess(
      ControlState state, FlowRecord flow, List<FlowRecord.Segment> replaced, long beforeRevision) {
    NodeRecord node = state.getNode(flow.id().nodeKey());
    long ingestorKey = flow.id().ingestorKey();
    long reprocessedRevision = node.repair().reprocessedRevisions().getOrDefault(ingestorKey, 0L);
    Set<Long> replacedRevisions =
        replaced.stream().map(FlowRecord.Segment::openRevision).collect(Collectors.toSet());
    List<UnchangedRange> oldRanges = findRanges(node, ingestorKey);
    List<UnchangedRange> ranges = new ArrayList<>();
    for (FlowRecord.Segment segment : flow.segments()) {
      long revision = segment.openRevision();
      boolean isUnchanged =
          revision < reprocessedRevision
              ? oldRanges.stream()
                  .anyMatch(range ->
                      range.fromRevision() <= revision && revision < range.beforeRevision())
              : revision < beforeRevision;
      if (isUnchanged && !replacedRevisions.contains(revision)) {
        long fromRevision =
            !ranges.isEmpty() && ranges.getLast().beforeRevision() == revision
                ? ranges.removeLast().fromRevision()
                : revision;
        ranges.add(new UnchangedRange(ingestorKey, fromRevision, segment.closeRevision()));
      }
    }
    node.repair().unchangedRanges().stream()
        .filter(range -> range.ingestorKey() != ingestorKey)
        .forEach(ranges::add);
    return node.withRepair(node.repair().withUnchangedRanges(ranges));
  }

  static List<UnchangedRange> findRanges(NodeRecord node, long ingestorKey) {
    return node.repair().unchangedRanges().stream()
        .filter(range -> range.ingestorKey() == ingestorKey)
        .toList();
  }
}
