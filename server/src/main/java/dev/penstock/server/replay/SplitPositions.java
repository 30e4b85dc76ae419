package dev.penstock.server.replay;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.slice.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds where the splits of a replay's windows fell among the records of the ingestors that lack
 * their barriers. Blocks; used once.
 */
final class SplitPositions {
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
    Map<Long, Long> numbers =
        selectNumbers(
            BarrierReports.awaitReports(
                context, split, reports -> !selectNumbers(reports, flow).isEmpty()),
            flow);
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
  private static Map<Long, Long> selectNumbers(List<Report.WindowsSplit> reports, FlowGraph flow) {
    Map<Long, Long> reported = new HashMap<>();
    reports.forEach(report -> reported.putAll(report.nextNumbers()));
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
