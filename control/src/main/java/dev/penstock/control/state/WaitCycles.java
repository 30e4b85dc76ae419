package dev.penstock.control.state;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.penstock.graph.IdSuffixes;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the waits that depend on their own stream. In the stream of a junction, a segment that
 * waits for predecessors also stops the held rows of older segments, for which those predecessors
 * can wait in turn. The newest segment of such a cycle must let the older rows pass, which
 * interrupts the order of a sort. Valid for as long as a {@link PredecessorFinder}.
 */
public final class WaitCycles {
  /**
   * The segments of {@code group} that have closed by {@code revision}.
   *
   * @param isMirrored whether it is for those that have opened by then, as {@link
   *     PredecessorFinder#listMirroredSegments} lists them
   */
  private record Wait(OrderGroup group, long revision, boolean isMirrored) {}

  private final FlowTable flows;
  private final PredecessorFinder finder;

  public WaitCycles(ControlState state) {
    flows = state.flows;
    finder = new PredecessorFinder(state);
  }

  /** Returns whether {@code segment} of an emitter's {@code flow} is the newest one of a cycle. */
  public boolean closesCycle(FlowRecord flow, FlowRecord.Segment segment) {
    List<Wait> waits =
        streamWaits(flow, segment).filter(wait -> wait.revision == segment.openRevision()).toList();
    return Streams.stream(
            Traverser.<Wait>forGraph(wait -> listBlockingWaits(wait, segment.openRevision()))
                .breadthFirst(waits))
        .anyMatch(wait -> wait.group.ingestorKey() == flow.id().ingestorKey());
  }

  /**
   * Returns the waits that can delay the end of {@code wait}, of segments up to {@code
   * maxRevision}.
   */
  private List<Wait> listBlockingWaits(Wait wait, long maxRevision) {
    // Emitters at different addresses of a sink can wait for each other's rows.
    String scope = IdSuffixes.getScope(Objects.requireNonNull(wait.group.findDestination()));
    Predicate<FlowRecord.Segment> hasSameSink =
        segment ->
            segment.version().destination() != null
                && IdSuffixes.getScope(segment.version().destination()).equals(scope);
    return flows.getIdsByIngestor(wait.group.ingestorKey()).stream()
        .map(flows::get)
        .flatMap(flow ->
            flow.segments().stream()
                .limit(
                    flow.countSegmentsBefore(
                        flow.readsJunctionStream()
                            ? maxRevision + 1
                            : wait.revision + (wait.isMirrored ? 1 : 0)))
                .filter(FlowRecord.Segment::hasPredecessors)
                .filter(hasSameSink)
                .flatMap(segment -> streamWaits(flow, segment)))
        .distinct()
        .toList();
  }

  /** Returns the waits of {@code segment} whose predecessors have not all retired. */
  private Stream<Wait> streamWaits(FlowRecord flow, FlowRecord.Segment segment) {
    String domain = Objects.requireNonNull(flows.findGroup(flow, segment)).domain();
    return segment.predecessors().stream()
        .map(id ->
            new Wait(
                new OrderGroup(domain, id.flowId().ingestorKey()),
                segment.getWaitRevision(id),
                segment.mirrors(id)))
        .filter(this::isPending);
  }

  private boolean isPending(Wait wait) {
    return finder.hasPredecessors(wait.group, wait.revision)
        || (wait.isMirrored
            && finder.listAliases(wait.group).stream()
                .anyMatch(alias -> !finder.listMirroredSegments(alias, wait.revision).isEmpty()));
  }
}
