package dev.penstock.control.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the destinations at which later records may have overtaken a backlog. The later
 * segments cannot tell, because they can be redirected or retire first. An instance collects
 * segments, and then marks the backlogs of all emitters that precede them.
 */
final class Overtakes {
  private final FlowTable table;

  /** By ingestor id and destination, the last opening revision of the collected segments. */
  private final Map<String, Map<String, Long>> openRevisions = new TreeMap<>();

  Overtakes(FlowTable table) {
    this.table = table;
  }

  /** Collects a segment that is about to be redirected, or has delivered at its destination. */
  void addSegment(FlowRecord flow, FlowRecord.Segment segment) {
    String destination = segment.version().destination();
    if (destination != null) {
      openRevisions
          .computeIfAbsent(flow.ingestorId(), _ -> new HashMap<>())
          .merge(destination, segment.openRevision(), Math::max);
    }
  }

  /** Collects the first segment of {@code flow}, unless a later one has its destination too. */
  void addRetiringSegment(FlowRecord flow) {
    FlowRecord.Segment first = flow.segments().getFirst();
    String destination = first.version().destination();
    if (flow.segments().stream()
        .skip(1)
        .noneMatch(later -> Objects.equals(later.version().destination(), destination))) {
      addSegment(flow, first);
    }
  }

  /** Collects the ingestor's segments with one of {@code destinations} that a revision precedes. */
  void addSegmentsBefore(long revision, String ingestorId, Set<String> destinations) {
    for (FlowRecord flow : listFlows(ingestorId)) {
      for (FlowRecord.Segment segment : flow.segments()) {
        String destination = segment.version().destination();
        if (segment.openRevision() < revision
            && destination != null
            && destinations.contains(destination)) {
          addSegment(flow, segment);
        }
      }
    }
  }

  /** Extends {@code overtakenAt} in the backlogs that the collected segments follow. */
  void markBacklogs() {
    openRevisions.forEach((ingestorId, revisions) -> {
      long lastRevision = Collections.max(revisions.values());
      for (FlowRecord flow : listFlows(ingestorId)) {
        FlowRecord.Segment first = flow.segments().getFirst();
        if (first.isClosed() && first.closeRevision() <= lastRevision) {
          table.put(addOvertakes(flow, revisions));
        }
      }
    });
  }

  private List<FlowRecord> listFlows(String ingestorId) {
    return table.getIdsByIngestorId(ingestorId).stream().map(table::get).toList();
  }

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
      updated.add(addOvertakes(flow, revisions));
    }
    return updated;
  }

  private static FlowRecord addOvertakes(FlowRecord flow, Map<String, Long> lastOpenRevisions) {
    return flow.withSegments(
        flow.segments().stream().map(segment -> addOvertakes(segment, lastOpenRevisions)).toList());
  }

  private static FlowRecord.Segment addOvertakes(
      FlowRecord.Segment segment, Map<String, Long> lastOpenRevisions) {
    if (!segment.isClosed() || segment.version().destination() == null) {
      return segment;
    }
    Set<String> destinations = new TreeSet<>(segment.overtakenAt());
    lastOpenRevisions.forEach((destination, revision) -> {
      if (revision >= segment.closeRevision()
          && !destination.equals(segment.version().destination())) {
        destinations.add(destination);
      }
    });
    return segment.withOvertakenAt(List.copyOf(destinations));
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
