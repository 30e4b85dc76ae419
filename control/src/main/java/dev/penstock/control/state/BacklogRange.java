package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Some closed segments of a flow, oldest first, and their {@linkplain ReprocessTargets current
 * one}.
 */
record BacklogRange(
    FlowRecord flow, List<FlowRecord.Segment> segments, FlowRecord.Segment current) {
  /** Returns a range for each current segment of {@code segments}. */
  static Stream<BacklogRange> streamRanges(
      ControlState state, FlowRecord flow, List<FlowRecord.Segment> segments) {
    if (segments.isEmpty()) {
      return Stream.empty();
    }
    return segments.stream()
        .collect(
            Collectors.groupingBy(
                new ReprocessTargets(state, flow)::getCurrent,
                LinkedHashMap::new,
                Collectors.toList()))
        .entrySet()
        .stream()
        .map(group -> new BacklogRange(flow, group.getValue(), group.getKey()));
  }

  /** Returns the segments of emitters and log owners that {@code command} applies to. */
  static List<BacklogRange> listReprocessed(
      ControlState state, AdminCommand.ReprocessBacklog command) {
    return state.findNodes(command.nodeId()).stream()
        .flatMap(node -> BacklogEditor.getFlows(state, node).stream())
        .flatMap(flow ->
            streamRanges(state, flow, BacklogEditor.selectSegments(flow, command.beforeRevision())))
        .filter(range -> !range.current().isClosed())
        .flatMap(
            range -> range.deliversRecords(state) ? Stream.of(range) : range.streamReaders(state))
        .filter(range -> range.deliversRecords(state) && !range.current().isClosed())
        .toList();
  }

  Stream<FlowRecord.Version> streamEarlierVersions() {
    return segments.stream().map(FlowRecord.Segment::version).distinct();
  }

  /** Returns the segments of the same revisions that evaluate this range's node or read its log. */
  Stream<BacklogRange> streamReaders(ControlState state) {
    FlowId id = flow.id();
    return Stream.of(id.ingestorKey(), id.nodeKey())
        .flatMap(streamKey -> state.flows.getIdsByIngestor(streamKey).stream())
        .filter(other -> !other.equals(id))
        .map(state.flows::get)
        .flatMap(reader ->
            streamRanges(
                state,
                reader,
                JunctionReprocessor.selectReaderSegments(state, reader, id.nodeKey(), segments)));
  }

  private boolean deliversRecords(ControlState state) {
    return UnreadNodes.deliversRecords(state.getNode(flow.id().nodeKey()));
  }
}
