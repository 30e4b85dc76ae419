package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The closed segments of one flow of a {@link FlowTable}. */
final class BacklogIndex {
  static final String NO_DESTINATION = "";

  /** Has the key {@link #NO_DESTINATION} unless the node is an emitter. */
  final Map<String, ClosedSegments> byDestination = new TreeMap<>();

  final Map<OrderGroup, Integer> countsByGroup = new TreeMap<>();
  final Map<Long, Integer> countsByInputLogKey = new TreeMap<>();
  final Map<Long, Integer> countsByNodeKey = new TreeMap<>();
  final Set<Long> formatEndRevisions = new TreeSet<>();

  /**
   * Adds the closed segment at {@code index} if {@code delta} is 1, and removes it if that is -1.
   */
  void updateSegment(FlowTable flows, FlowRecord flow, int index, int delta) {
    FlowRecord.Segment segment = flow.segments().get(index);
    FlowRecord.Version version = segment.version();
    version.inputLogKeys().forEach(key -> addCount(countsByInputLogKey, key, delta));
    version
        .programSignatures()
        .forEach(key -> addCount(countsByNodeKey, flows.getProgram(key).nodeKey(), delta));
    if (delta < 0) {
      formatEndRevisions.remove(segment.closeRevision());
    } else if (!keepsFormat(flows, flow, index)) {
      formatEndRevisions.add(segment.closeRevision());
    }
    OrderGroup group = flows.findGroup(flow, segment);
    if (group != null) {
      addCount(countsByGroup, group, delta);
    }
    String destination = Objects.requireNonNullElse(version.destination(), NO_DESTINATION);
    ClosedSegments closed = byDestination.computeIfAbsent(destination, _ -> new ClosedSegments());
    if (delta > 0) {
      // An overtaken segment has left once, even if a repair has since brought the next one back.
      boolean isPredecessor =
          group != null && (!segment.overtakenAt().isEmpty() || !flows.keepsKeys(flow, index));
      closed.addSegment(segment.openRevision(), isPredecessor, !flow.isContinued(index));
    } else {
      closed.removeSegment(segment.openRevision());
    }
    if (closed.getRevisions().isEmpty()) {
      byDestination.remove(destination);
    }
  }

  private static boolean keepsFormat(FlowTable flows, FlowRecord flow, int index) {
    if (!flow.isContinued(index)) {
      return false;
    }
    FlowRecord.Segment segment = flow.segments().get(index);
    FlowRecord.Segment next = flow.segments().get(index + 1);
    FlowNode node = flows.getProgram(segment.version().signature());
    return node.destination() == null
        || (segment.overtakenAt().equals(next.overtakenAt())
            && node.toTemplate().equals(flows.getProgram(next.version().signature()).toTemplate()));
  }

  static <K> void addCount(Map<K, Integer> counts, K key, int delta) {
    if (counts.merge(key, delta, Integer::sum) == 0) {
      counts.remove(key);
    }
  }
}
