package dev.penstock.control.state;

import dev.penstock.slice.Barrier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * A committed change whose activation is not committed yet.
 *
 * @param barriers those of the ingestors
 * @param participantKeys the ingestors in scope that existed before the change
 * @param lockedNodeIds the nodes and ingestors in scope, for which later changes wait
 * @param idleKeys the ingestors that must append no record before their barriers
 */
public record PendingRecord(
    long revision,
    List<Barrier> barriers,
    List<Long> participantKeys,
    List<String> lockedNodeIds,
    List<Long> idleKeys) {
  public PendingRecord(
      long revision,
      List<Barrier> barriers,
      List<Long> participantKeys,
      List<String> lockedNodeIds) {
    this(revision, barriers, participantKeys, lockedNodeIds, List.of());
  }

  PendingRecord withIdleKeys(List<Long> keys) {
    return new PendingRecord(revision, barriers, participantKeys, lockedNodeIds, keys);
  }

  /** Returns the number of flow changes in {@code barriers}, with each copy of a junction's. */
  public long countFlows() {
    return barriers.stream()
        .flatMap(PendingRecord::streamWithNested)
        .mapToLong(barrier -> barrier.flows().size())
        .sum();
  }

  /** Returns one barrier for each stream in scope, of ingestors and of junctions. */
  public Collection<Barrier> listStreamBarriers() {
    Map<Long, Barrier> barriersByKey = new LinkedHashMap<>();
    barriers.stream()
        .flatMap(PendingRecord::streamWithNested)
        .forEach(barrier -> barriersByKey.putIfAbsent(barrier.ingestorKey(), barrier));
    return barriersByKey.values();
  }

  /** Returns this change with the signatures that {@code replace} gives the ingestors' flows. */
  PendingRecord replaceSignatures(BiFunction<FlowId, String, String> replace) {
    List<Barrier> replaced = new ArrayList<>();
    for (Barrier barrier : barriers) {
      replaced.add(
          barrier.withFlows(
              barrier.flows().stream()
                  .map(flow ->
                      flow.signature() == null
                          ? flow
                          : flow.withSignature(
                              replace.apply(
                                  new FlowId(flow.nodeKey(), barrier.ingestorKey()),
                                  flow.signature())))
                  .toList()));
    }
    return new PendingRecord(revision, replaced, participantKeys, lockedNodeIds, idleKeys);
  }

  private static Stream<Barrier> streamWithNested(Barrier barrier) {
    return Stream.concat(
        Stream.of(barrier),
        barrier.streams().stream()
            .map(stream -> stream.createBarrier(barrier.revision(), List.of())));
  }
}
