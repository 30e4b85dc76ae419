package dev.penstock.control.state;

import dev.penstock.control.protocol.Hashes;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A summary of the segments in which one flow may have delivered records to one destination.
 *
 * @param startRevision the last revision at which the flow came to the destination
 * @param selectionRevision the last revision at which it came there or changed its selection there
 * @param lastOpenRevision the opening revision of the newest segment
 * @param closeRevision the closing revision of that segment; 0 if it is open
 * @param selectionHash identifies the {@linkplain FlowTable#getSelection selection} of that segment
 * @param repairId identifies the command or change that took that segment away; 0 if none did
 * @param isEnded whether the flow had no other segment for the destination when this was recorded
 * @param inputsRevision the last revision at which it came there or changed {@code inputsHash}
 * @param inputsHash the {@link SharedSinkTable#hashInputs} of the newest segment
 * @param upstreamIngestorIds for a junction's stream, those of all the segments
 */
public record SinkUse(
    FlowId flowId,
    String nodeId,
    String ingestorId,
    String destination,
    long startRevision,
    long selectionRevision,
    long lastOpenRevision,
    long closeRevision,
    long selectionHash,
    long repairId,
    boolean isEnded,
    long inputsRevision,
    long inputsHash,
    List<String> upstreamIngestorIds) {

  /** Returns the summary of {@code previous} and {@code segment}. */
  static SinkUse addSegment(
      @Nullable SinkUse previous, FlowTable flows, FlowRecord flow, FlowRecord.Segment segment) {
    long revision = segment.openRevision();
    if (previous != null && revision < previous.lastOpenRevision) {
      return previous.withOutcome(0, false);
    }
    long selectionHash =
        Hashes.computeFingerprint(
            new TreeSet<>(flows.getSelection(segment)).toString().getBytes(StandardCharsets.UTF_8));
    long inputsHash = SharedSinkTable.hashInputs(flows, segment);
    long inputsRevision = revision;
    long startRevision = revision;
    long selectionRevision = revision;
    if (previous != null
        && (previous.closeRevision == revision || previous.lastOpenRevision == revision)) {
      startRevision = previous.startRevision;
      if (previous.inputsHash == inputsHash) {
        inputsRevision = previous.inputsRevision;
      }
      if (previous.selectionHash == selectionHash) {
        selectionRevision = previous.selectionRevision;
      }
    }
    List<String> upstreamIds = segment.version().upstreamIngestorIds();
    if (previous != null && !previous.upstreamIngestorIds.equals(upstreamIds)) {
      upstreamIds =
          Stream.concat(previous.upstreamIngestorIds.stream(), upstreamIds.stream())
              .distinct()
              .toList();
    }
    return new SinkUse(
        flow.id(),
        flows.getProgram(segment.version().signature()).nodeId(),
        flow.ingestorId(),
        Objects.requireNonNull(segment.version().destination()),
        startRevision,
        selectionRevision,
        revision,
        segment.closeRevision(),
        selectionHash,
        0,
        false,
        inputsRevision,
        inputsHash,
        upstreamIds);
  }

  /**
   * Returns whether the flow can have had records of an ingestor with one of {@code ingestorIds}.
   */
  boolean carriesRecordsOf(ControlState state, Collection<String> ingestorIds) {
    Set<String> ids =
        new HashSet<>(GraphEdit.listUpstreamIngestors(state.graph, flowId.ingestorKey()));
    ids.add(ingestorId);
    if (!upstreamIngestorIds.isEmpty()) {
      ids.addAll(state.history.followRenames(Set.copyOf(upstreamIngestorIds), startRevision));
    }
    return !Collections.disjoint(ids, ingestorIds);
  }

  SinkUse withOutcome(long newRepairId, boolean hasEnded) {
    return new SinkUse(
        flowId,
        nodeId,
        ingestorId,
        destination,
        startRevision,
        selectionRevision,
        lastOpenRevision,
        closeRevision,
        selectionHash,
        newRepairId,
        hasEnded,
        inputsRevision,
        inputsHash,
        upstreamIngestorIds);
  }

  /**
   * Returns the flows that have delivered to the selected destinations or may do so now, by
   * ingestor key.
   */
  static Map<Long, List<SinkUse>> collectUses(ControlState state, Predicate<String> isSelected) {
    Set<String> destinations = new TreeSet<>(state.sinkUses.getDestinations());
    state.getNodes().forEach(node -> destinations.addAll(node.sinkJsonByDestination().keySet()));
    return destinations.stream()
        .filter(isSelected)
        .flatMap(destination -> listUses(state, destination).stream())
        .collect(
            Collectors.groupingBy(
                use -> use.flowId.ingestorKey(), TreeMap::new, Collectors.toList()));
  }

  private static Collection<SinkUse> listUses(ControlState state, String destination) {
    Map<FlowId, SinkUse> uses = new TreeMap<>(state.sinkUses.getUses(destination));
    for (NodeRecord node : state.getNodes()) {
      if (node.sinkJsonByDestination().containsKey(destination)) {
        for (FlowRecord flow : BacklogEditor.getFlows(state, node)) {
          flow.segments().stream()
              .filter(segment -> destination.equals(segment.version().destination()))
              .forEach(segment ->
                  uses.compute(flow.id(), (_, use) -> addSegment(use, state.flows, flow, segment)));
        }
      }
    }
    return uses.values();
  }

  /**
   * Returns whether this flow and {@code selection} have different routes of one junction. The
   * inputs of a flow that no longer has the destination are unknown.
   */
  boolean readsOtherRoutes(FlowTable flows, Set<String> selection) {
    FlowRecord.Segment last = findLastSegment(flows);
    return last != null
        && selectionRevision == startRevision
        && flows.getSelection(last).stream()
            .allMatch(first -> selection.stream().allMatch(second -> areExclusive(first, second)));
  }

  /** Returns whether two elements of selections are different routes of one node version. */
  private static boolean areExclusive(String first, String second) {
    String allOutputs = first.substring(0, first.lastIndexOf(':') + 1);
    return second.startsWith(allOutputs)
        && new HashSet<>(List.of(first, second, allOutputs)).size() == 3;
  }

  FlowRecord.@Nullable Segment findLastSegment(FlowTable flows) {
    FlowRecord flow = flows.find(flowId);
    return flow == null ? null : flow.findSegment(lastOpenRevision);
  }
}
