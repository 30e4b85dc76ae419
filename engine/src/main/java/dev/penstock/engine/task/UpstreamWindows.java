package dev.penstock.engine.task;

import dev.penstock.engine.program.Program;
import dev.penstock.engine.program.Programs;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Finds the partitions that reach a junction only through the log of one window or sort. */
final class UpstreamWindows {
  private final Programs programs;
  private final Map<String, Set<Long>> partitionIdsBySignature = new HashMap<>();

  UpstreamWindows(Programs programs) {
    this.programs = programs;
  }

  /** Returns the partitions of {@code flows} that share such a log with {@code program}. */
  Set<Long> getOrderedPartitionIds(Program program, Collection<SliceItem.Flow> flows) {
    return partitionIdsBySignature.computeIfAbsent(
        program.getNode().signature(),
        _ ->
            program.readsOneWindowLog()
                ? findPartitionIds(program.getInputLogKeys(), flows)
                : Set.of());
  }

  /** Call it when the flows change. */
  void clearCache() {
    partitionIdsBySignature.clear();
  }

  private Set<Long> findPartitionIds(List<Long> logKeys, Collection<SliceItem.Flow> flows) {
    return flows.stream()
        .filter(flow ->
            flow.segments().stream()
                .allMatch(segment ->
                    logKeys.equals(List.copyOf(programs.getInputLogKeys(segment.signature())))))
        .flatMap(flow ->
            LongStream.range(flow.ingestorKey(), flow.ingestorKey() + flow.partitionCount())
                .boxed())
        .collect(Collectors.toUnmodifiableSet());
  }
}
