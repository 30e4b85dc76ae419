package dev.penstock.control.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the former destinations at which an emitter's later records may have overtaken a
 * backlog. The later segments cannot tell, because they can be redirected or retire first.
 */
final class Overtakes {
  private Overtakes() {}

  /**
   * Returns {@code flows}, which are those of one emitter id, with each closed segment's {@code
   * overtakenAt} extended by the destinations of the segments that follow it. Any flow can follow
   * one that has ended, because its ingestor may have been replaced.
   *
   * @param currentDestination is omitted, because its cursors still show what it has received
   */
  static List<FlowRecord> addOvertakes(
      List<FlowRecord> flows, @Nullable String currentDestination) {
    Map<String, Long> revisionsOfAllFlows = findLastOpenRevisions(flows, currentDestination);
    List<FlowRecord> updated = new ArrayList<>();
    for (FlowRecord flow : flows) {
      Map<String, Long> revisions =
          flow.segments().getLast().isClosed()
              ? revisionsOfAllFlows
              : findLastOpenRevisions(List.of(flow), currentDestination);
      updated.add(
          flow.withSegments(
              flow.segments().stream().map(segment -> addOvertakes(segment, revisions)).toList()));
    }
    return updated;
  }

  /**
   * Records what a repair that has replaced {@code old} would hide: the destinations from which it
   * has taken segments, and those that it gives to later segments than a backlog's.
   */
  static void recordRepair(ControlState state, FlowRecord old) {
    FlowRecord flow = state.flows.get(old.id());
    List<FlowRecord.Segment> segments = new ArrayList<>(flow.segments());
    String currentDestination =
        segments.getLast().isClosed() ? null : segments.getLast().version().destination();
    Set<String> formerDestinations = new TreeSet<>();
    Set<String> laterDestinations = new TreeSet<>();
    for (int index = segments.size() - 1; index >= 0; index--) {
      FlowRecord.Segment segment = segments.get(index);
      String before = old.segments().get(index).version().destination();
      String after = segment.version().destination();
      if (before == null || after == null) {
        return;
      }
      Set<String> destinations = new TreeSet<>(formerDestinations);
      // Segments that shared a lane were delivered in order.
      destinations.remove(before);
      destinations.addAll(laterDestinations);
      destinations.addAll(segment.overtakenAt());
      destinations.remove(after);
      if (destinations.size() > segment.overtakenAt().size()) {
        segments.set(index, segment.withOvertakenAt(List.copyOf(destinations)));
      }
      if (!before.equals(after)) {
        formerDestinations.add(before);
      }
      if (!after.equals(currentDestination)) {
        laterDestinations.add(after);
      }
    }
    state.flows.put(flow.withSegments(segments));
  }

  private static FlowRecord.Segment addOvertakes(
      FlowRecord.Segment segment, Map<String, Long> lastOpenRevisions) {
    Set<String> destinations = new TreeSet<>(segment.overtakenAt());
    lastOpenRevisions.forEach((destination, revision) -> {
      if (segment.isClosed()
          && revision >= segment.closeRevision()
          && !destination.equals(segment.version().destination())) {
        destinations.add(destination);
      }
    });
    return destinations.size() == segment.overtakenAt().size()
        ? segment
        : segment.withOvertakenAt(List.copyOf(destinations));
  }

  /** Returns, for each other destination, the opening revision of its last segment. */
  private static Map<String, Long> findLastOpenRevisions(
      List<FlowRecord> flows, @Nullable String currentDestination) {
    Map<String, Long> revisions = new HashMap<>();
    for (FlowRecord flow : flows) {
      for (FlowRecord.Segment segment : flow.segments()) {
        String destination = segment.version().destination();
        if (destination != null && !destination.equals(currentDestination)) {
          revisions.merge(destination, segment.openRevision(), Math::max);
        }
      }
    }
    return revisions;
  }
}
