package dev.penstock.server.repair;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.InputCursors;
import dev.penstock.slice.CursorKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the record from which state lacks the backlog that a discard of a paused junction drops.
 * Blocks.
 */
public final class DiscardStarts {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** One node's input from one partition. */
  private record Lane(long nodeKey, long partitionId) {
    Lane(CursorKey cursor) {
      this(cursor.nodeKey(), cursor.partitionId());
    }
  }

  private final ClusterServices services;
  private final NodeFlows flows;
  private final RepairedTasks tasks;
  private final Map<Long, Long> numbersByPartition = new TreeMap<>();

  private DiscardStarts(ClusterServices services, NodeFlows flows) {
    this.services = services;
    this.flows = flows;
    tasks = new RepairedTasks(services, flows);
  }

  /** Returns {@link AdminCommand.DiscardBacklog#startNumbers}. */
  public static Map<Long, Long> readStartNumbers(ClusterServices services, NodeFlows flows) {
    if (flows.node().kind() != NodeKind.JUNCTION
        || !flows.paused()
        || flows.getNodeKeys().size() != 1
        || flows.readsJunctionStream()) {
      return Map.of();
    }
    DiscardStarts starts = new DiscardStarts(services, flows);
    return RepairedTasks.pollUntil(starts::tryReadNumbers, TIMEOUT)
        ? starts.numbersByPartition
        : Map.of();
  }

  /**
   * Returns whether each lane has stopped where its cursor stands. Otherwise a restart can lose the
   * records between the two.
   */
  private boolean tryReadNumbers() {
    Map<Lane, Long> readNumbers = new HashMap<>();
    tasks
        .readHeldLanes()
        .forEach(lane -> readNumbers.merge(new Lane(lane.cursor()), lane.readNumber(), Math::max));
    InputCursors cursors = new InputCursors(services.inspector(), flows);
    Map<Lane, Long> cursorNumbers = new HashMap<>();
    for (InputCursors.Cursor cursor :
        cursors.listCursors(Sets.union(flows.getNodeKeys(), tasks.getLogOwnerKeys()))) {
      cursorNumbers.merge(
          new Lane(cursor.getKey()), cursor.backlog().nextRecordNumber(), Math::min);
    }
    if (!cursors.isComplete() || !readNumbers.entrySet().containsAll(cursorNumbers.entrySet())) {
      return false;
    }
    // A consumer of a stateless junction can be ahead of it, and otherwise catches up with it.
    long junctionKey = Iterables.getOnlyElement(flows.getNodeKeys());
    SetMultimap<Long, Long> candidates = HashMultimap.create();
    cursorNumbers.forEach((lane, number) -> {
      Long junctionNumber = cursorNumbers.get(new Lane(junctionKey, lane.partitionId));
      if (junctionNumber != null && tasks.getLogOwnerKeys().contains(lane.nodeKey)) {
        candidates.put(lane.partitionId, Math.max(number, junctionNumber));
      }
    });
    candidates
        .asMap()
        .forEach((partitionId, numbers) -> {
          if (numbers.size() == 1) {
            numbersByPartition.put(partitionId, Iterables.getOnlyElement(numbers));
          }
        });
    return true;
  }
}
