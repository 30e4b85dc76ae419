package dev.penstock.control.state;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Remembers the segments that have left a destination, because they retired or were redirected. */
final class SinkUseTable {
  /** An ended use still matters to a segment that was open at the time, however long ago. */
  private static final int RETAINED_ENDED_USE_COUNT = 10_000;

  private final UpdateRecorder recorder;
  private final FlowTable flows;
  private final Map<String, Map<FlowId, SinkUse>> usesByDestination = new TreeMap<>();
  private final NavigableSet<SinkUse> endedUses =
      new TreeSet<>(
          Comparator.comparingLong(SinkUse::closeRevision)
              .thenComparing(SinkUse::flowId)
              .thenComparing(SinkUse::destination));

  SinkUseTable(UpdateRecorder recorder, FlowTable flows) {
    this.recorder = recorder;
    this.flows = flows;
  }

  Map<FlowId, SinkUse> getUses(String destination) {
    return Collections.unmodifiableMap(usesByDestination.getOrDefault(destination, Map.of()));
  }

  Set<String> getDestinations() {
    return Collections.unmodifiableSet(usesByDestination.keySet());
  }

  List<SinkUse> copyUses() {
    return usesByDestination.values().stream().flatMap(uses -> uses.values().stream()).toList();
  }

  void putUse(SinkUse use) {
    recorder.recordUpdate(() -> new TableUpdate.PutSinkUse(use));
    SinkUse previous =
        usesByDestination
            .computeIfAbsent(use.destination(), _ -> new TreeMap<>())
            .put(use.flowId(), use);
    if (previous != null) {
      endedUses.remove(previous);
    }
    if (use.isEnded()) {
      endedUses.add(use);
    }
  }

  /** Remembers a segment that has just retired. Its node versions must still be stored. */
  void addRetiredSegment(FlowRecord flow, FlowRecord.Segment segment) {
    String destination = segment.version().destination();
    if (destination != null) {
      addFormerUse(
          SinkUse.addSegment(getUses(destination).get(flow.id()), flows, flow, segment), 0);
    }
  }

  /**
   * Returns the uses that include the stored segments to which {@code repaired} gives another
   * destination.
   */
  Collection<SinkUse> summarizeDepartures(FlowRecord repaired) {
    FlowRecord flow = flows.get(repaired.id());
    Map<String, SinkUse> uses = new TreeMap<>();
    for (int index = 0; index < flow.segments().size(); index++) {
      FlowRecord.Segment segment = flow.segments().get(index);
      String destination = segment.version().destination();
      if (destination != null
          && !destination.equals(repaired.segments().get(index).version().destination())) {
        uses.compute(
            destination,
            (_, use) ->
                SinkUse.addSegment(
                    use != null ? use : getUses(destination).get(flow.id()), flows, flow, segment));
      }
    }
    return uses.values();
  }

  /**
   * Stores a use whose segments the stored flow no longer has for its destination.
   *
   * @param repairId 0 if the last one has retired
   */
  void addFormerUse(SinkUse use, long repairId) {
    FlowRecord stored = flows.find(use.flowId());
    putUse(
        use.withOutcome(
            repairId,
            stored == null || !flows.getDestinations(stored).contains(use.destination())));
  }

  /** Drops the oldest uses, if they ended before every closed segment did. */
  void pruneUses() {
    while (endedUses.size() > RETAINED_ENDED_USE_COUNT
        && endedUses.first().closeRevision() < flows.getFirstCloseRevision()) {
      removeUse(endedUses.first());
    }
  }

  void removeUse(SinkUse use) {
    recorder.recordUpdate(() -> new TableUpdate.RemoveSinkUse(use));
    endedUses.remove(use);
    Map<FlowId, SinkUse> uses = Objects.requireNonNull(usesByDestination.get(use.destination()));
    uses.remove(use.flowId());
    if (uses.isEmpty()) {
      usesByDestination.remove(use.destination());
    }
  }
}
