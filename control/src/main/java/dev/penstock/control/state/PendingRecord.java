package dev.penstock.control.state;

import dev.penstock.slice.Barrier;
import java.util.List;

/**
 * A committed change whose activation is not committed yet.
 *
 * @param participantKeys the ingestors in scope that existed before the change
 * @param lockedNodeIds the nodes and ingestors in scope, for which later changes wait
 */
public record PendingRecord(
    long revision, List<Barrier> barriers, List<Long> participantKeys, List<String> lockedNodeIds) {
  public long countFlows() {
    return barriers.stream().mapToLong(barrier -> barrier.flows().size()).sum();
  }
}
