package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import java.util.List;
import java.util.stream.Stream;

/** Some closed segments of a flow, oldest first. */
record BacklogRange(FlowRecord flow, List<FlowRecord.Segment> segments) {
  /** Returns the segments of emitters and log owners that {@code command} applies to. */
  static List<BacklogRange> listReprocessed(
      ControlState state, AdminCommand.ReprocessBacklog command) {
    return state.findNodes(command.nodeId()).stream()
        .flatMap(node -> BacklogEditor.getFlows(state, node).stream())
        .map(flow ->
            new BacklogRange(flow, BacklogEditor.selectSegments(flow, command.beforeRevision())))
        .filter(range -> !range.segments.isEmpty() && !range.getCurrent().isClosed())
        .flatMap(
            range -> range.deliversRecords(state) ? Stream.of(range) : range.streamReaders(state))
        .filter(range -> range.deliversRecords(state) && !range.getCurrent().isClosed())
        .toList();
  }

  FlowRecord.Segment getCurrent() {
    return flow.segments().getLast();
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
        .map(reader ->
            new BacklogRange(
                reader,
                JunctionReprocessor.selectReaderSegments(state, reader, id.nodeKey(), segments)))
        .filter(reader -> !reader.segments.isEmpty());
  }

  private boolean deliversRecords(ControlState state) {
    return UnreadNodes.deliversRecords(state.getNode(flow.id().nodeKey()));
  }
}
