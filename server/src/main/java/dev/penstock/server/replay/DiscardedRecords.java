package dev.penstock.server.replay;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.replay.PathHistory.Repair;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The records that junctions on a replay's paths have skipped. Immutable. */
final class DiscardedRecords {
  static final DiscardedRecords NONE = new DiscardedRecords();

  /** {@code replays} have given their part of {@code range} to the junction since. */
  private record Discard(long nodeKey, RepairEvent.DiscardedRange range, List<Repair> replays) {}

  private final ListMultimap<Long, Discard> discardsByPartition = ArrayListMultimap.create();

  private DiscardedRecords() {}

  /** {@code restores} tests whether a later repair has undone a discard for the state of a node. */
  DiscardedRecords(
      ReplayContext context, StateHistory states, BiPredicate<Repair, FlowNode> restores) {
    List<Repair> repairs = states.hasDiscards() ? states.getPathHistory().getRepairs() : List.of();
    for (int index = 0; index < repairs.size(); index++) {
      Repair discard = repairs.get(index);
      List<RepairEvent.DiscardedRange> ranges = discard.event().discardedRanges();
      FlowNode junction =
          Iterables.find(context.listNodes(), node -> node.nodeId().equals(discard.nodeId()), null);
      if (ranges == null || junction == null) {
        continue;
      }
      List<Repair> replays =
          repairs.subList(0, index).stream()
              .filter(later -> restores.test(later, junction))
              .toList();
      ranges.forEach(range ->
          discardsByPartition.put(
              range.partitionId(), new Discard(junction.nodeKey(), range, replays)));
    }
  }

  /**
   * Passes {@code consumer} the parts of {@code records}, which are from {@code entry}, with the
   * keys of the junctions that have skipped each.
   */
  void divideRecords(
      LogReader.Entry entry, Records records, BiConsumer<Records, Set<Long>> consumer) {
    Origin origin = entry.getOrigin();
    List<Discard> discards =
        discardsByPartition.get(origin.partitionId()).stream()
            .filter(discard ->
                (origin.revision() < discard.range.beforeRevision()
                        || entry.header().mark().position() <= discard.range.endPosition())
                    && discard.replays.stream().noneMatch(replay -> replay.containsRecord(origin)))
            .toList();
    int rowCount = records.getRowCount();
    if (discards.isEmpty() || rowCount == 0) {
      consumer.accept(records, Set.of());
      return;
    }
    // A junction can have stopped inside an entry.
    long firstNumber = records.getRecordNumber(0);
    TreeSet<Integer> endRows = new TreeSet<>(List.of(rowCount));
    discards.forEach(
        discard -> endRows.add(Math.clamp(discard.range.firstNumber() - firstNumber, 0, rowCount)));
    int startRow = 0;
    for (int endRow : endRows.tailSet(0, false)) {
      long startNumber = firstNumber + startRow;
      consumer.accept(
          records.selectRows(IntStream.range(startRow, endRow).toArray(), endRow - startRow),
          discards.stream()
              .filter(discard -> discard.range.firstNumber() <= startNumber)
              .map(Discard::nodeKey)
              .collect(Collectors.toSet()));
      startRow = endRow;
    }
  }
}
