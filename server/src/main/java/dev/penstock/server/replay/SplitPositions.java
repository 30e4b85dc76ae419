package dev.penstock.server.replay;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds where the splits of a replay's windows fell among the records of the ingestors that lack
 * their barriers. Blocks; used once.
 */
final class SplitPositions {
  /** A junction reports its positions shortly after the change is active. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ReplayContext context;
  private final Map<Long, Map<Long, Long>> numbersByRevision = new TreeMap<>();

  SplitPositions(ReplayContext context) {
    this.context = context;
  }

  List<ReplayJob.Split> listSplits() {
    return numbersByRevision.entrySet().stream()
        .map(entry -> new ReplayJob.Split(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Adds the positions of {@code flow}. Returns false if they are unknown, or conflict. */
  boolean addPositions(StateHistory.Boundary split, FlowGraph flow) {
    BlockingRuntime runtime = BlockingRuntime.getCurrent();
    long ageNanos = Math.abs(runtime.getEpochNanos() - split.timeNanos());
    long deadlineNanos = runtime.getMonotonicNanos() + REPORT_TIMEOUT_NANOS - ageNanos;
    Map<Long, Long> numbers = readNumbers(split, flow);
    while (numbers.isEmpty() && runtime.getMonotonicNanos() - deadlineNanos < 0) {
      Futures.awaitDelay(POLL_INTERVAL);
      numbers = readNumbers(split, flow);
    }
    // Two windows can have split at different records, which one order cannot repeat.
    Map<Long, Long> known = numbersByRevision.getOrDefault(split.revision(), new TreeMap<>());
    if (numbers.isEmpty() || !Maps.difference(known, numbers).entriesDiffering().isEmpty()) {
      return false;
    }
    known.putAll(numbers);
    numbersByRevision.put(split.revision(), known);
    return true;
  }

  /** Returns nothing unless the junction has reported all partitions of the ingestor. */
  private Map<Long, Long> readNumbers(StateHistory.Boundary split, FlowGraph flow) {
    long junctionKey = Objects.requireNonNull(split.stream()).nodeKey();
    Map<Long, Long> reported = new HashMap<>();
    context.readHistory(split.revision(), 1).stream()
        .flatMap(change -> Stream.ofNullable(change.repairs()))
        .flatMap(List::stream)
        .flatMap(event -> Stream.ofNullable(event.split()))
        .filter(report -> FlowNode.getNodeKey(report.logId()) == junctionKey)
        .forEach(report -> reported.putAll(report.nextNumbers()));
    Map<Long, Long> numbers = new TreeMap<>();
    for (FlowGraph.Layout layout : flow.layouts()) {
      List<Long> ids = Lists.transform(layout.partitions(), partition -> partition.log().logId());
      if (reported.keySet().containsAll(ids)) {
        ids.forEach(id -> numbers.put(id, reported.get(id)));
      } else if (ids.stream().anyMatch(reported::containsKey)) {
        return Map.of();
      }
    }
    return numbers;
  }
}
