package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.protocol.Result;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a reprocess that would give a result which neither the earlier nor the current revision
 * gives.
 */
public final class RevisionMixCheck {
  private final ControlState state;

  private RevisionMixCheck(ControlState state) {
    this.state = state;
  }

  /** Returns why {@code command} needs {@code allowMixedRevisions}, or null. */
  public static Result.@Nullable Failure findFailure(
      ControlState state, AdminCommand.ReprocessBacklog command) {
    if (command.allowMixedRevisions()) {
      return null;
    }
    RevisionMixCheck check = new RevisionMixCheck(state);
    Map<Long, List<BacklogRange>> rangesByNodeKey =
        BacklogRange.listReprocessed(state, command).stream()
            .collect(Collectors.groupingBy(range -> range.flow().id().nodeKey()));
    return rangesByNodeKey.values().stream()
        .flatMap(ranges ->
            Stream.concat(
                check.findMovedRecords(ranges, command.firstRevision()).stream(),
                ranges.stream()
                    .flatMap(range ->
                        check
                            .findEditedConsumer(range)
                            .or(() -> check.findMixedWindow(range))
                            .or(() -> check.findLostValues(range))
                            .stream())))
        .findFirst()
        .map(cause ->
            new Result.Failure(
                ControlException.Code.CONFLICT,
                "Reprocessing the backlog of %s would mix two revisions: %s. To accept the mix, set allowMixedRevisions=true (--allow-mixed-revisions)"
                    .formatted(command.nodeId(), cause)))
        .orElse(null);
  }

  /** {@code ranges} belong to one node, and have no record from before {@code firstRevision}. */
  private Optional<String> findMovedRecords(List<BacklogRange> ranges, long firstRevision) {
    LongSummaryStatistics revisions =
        ranges.stream()
            .map(BacklogRange::segments)
            .flatMapToLong(segments ->
                LongStream.of(
                    segments.getFirst().openRevision(), segments.getLast().closeRevision()))
            .summaryStatistics();
    return new MovedRecordCheck(
            state,
            getNode(ranges.getFirst()).definition(),
            ranges.stream().map(BacklogRange::flow).toList())
        .findRisk(Math.max(revisions.getMin(), firstRevision), revisions.getMax());
  }

  private Optional<String> findLostValues(BacklogRange range) {
    long ingestorKey = range.flow().id().ingestorKey();
    Schema current = state.getNode(ingestorKey).definition().outputSchema();
    return range
        .streamEarlierVersions()
        .flatMap(version -> version.programSignatures().stream())
        .map(state.flows::getProgram)
        .filter(node -> node.nodeKey() == ingestorKey)
        .flatMap(ingestor -> Stream.ofNullable(ingestor.outputSchema().findPossibleRename(current)))
        .findFirst();
  }

  /** The nodes behind a log read a record with the logic of its own revision. */
  private Optional<String> findEditedConsumer(BacklogRange range) {
    return listDownstreamRanges(range).stream()
        .filter(reader ->
            reader.streamEarlierVersions().anyMatch(version -> isEdited(version, reader.current())))
        .findFirst()
        .map(reader ->
            "%s would apply its earlier steps, inputs or sink to the current output of %s, unless you undo that edit first"
                .formatted(
                    getNode(reader).definition().nodeId(), getNode(range).definition().nodeId()));
  }

  /**
   * A change splits open windows only after the backlog, so they can have records of both logics.
   */
  private Optional<String> findMixedWindow(BacklogRange range) {
    List<String> logic = listJunctionLogic(range.current().version());
    if (range.streamEarlierVersions().map(this::listJunctionLogic).allMatch(logic::equals)) {
      return Optional.empty();
    }
    return Stream.concat(Stream.of(range), listDownstreamRanges(range).stream())
        .flatMap(BacklogRange::streamEarlierVersions)
        .map(version -> state.flows.getProgram(version.signature()))
        .filter(node -> node.hasStep("window"))
        .findFirst()
        .map(node ->
            "an open window of "
                + node.nodeId()
                + " would combine the results of the earlier and the current steps before it");
  }

  /** Returns the steps of the junctions, and the routes that are read. */
  private List<String> listJunctionLogic(FlowRecord.Version version) {
    return version.programSignatures().stream()
        .map(state.flows::getProgram)
        .flatMap(node ->
            Stream.concat(
                Stream.of(node.logicJson()).filter(_ -> node.kind() == NodeKind.JUNCTION),
                node.inputs().stream().flatMap(input -> Stream.ofNullable(input.route()))))
        .toList();
  }

  /** Returns the segments that read the range's log, directly or through other logs. */
  private List<BacklogRange> listDownstreamRanges(BacklogRange range) {
    List<BacklogRange> ranges = new ArrayList<>(List.of(range));
    Set<FlowId> visitedIds = new HashSet<>();
    for (int index = 0; index < ranges.size(); index++) {
      BacklogRange owner = ranges.get(index);
      if (getNode(owner).definition().ownsLog() && visitedIds.add(owner.flow().id())) {
        owner.streamReaders(state).forEach(ranges::add);
      }
    }
    return ranges.subList(1, ranges.size());
  }

  private boolean isEdited(FlowRecord.Version version, FlowRecord.Segment current) {
    FlowNode earlier = state.flows.getProgram(version.signature());
    if (current.isClosed()) {
      return earlier.kind() != NodeKind.RELAY;
    }
    FlowNode later = state.flows.getProgram(current.version().signature());
    return !listEdges(earlier).equals(listEdges(later))
        || !Objects.equals(earlier.destination(), later.destination())
        || (earlier.kind() != NodeKind.RELAY && !earlier.logicJson().equals(later.logicJson()));
  }

  private List<String> listEdges(FlowNode node) {
    return node.inputs().stream()
        .map(input -> state.flows.getProgram(input.signature()).nodeKey() + ":" + input.route())
        .toList();
  }

  private NodeRecord getNode(BacklogRange range) {
    return state.getNode(range.flow().id().nodeKey());
  }
}
