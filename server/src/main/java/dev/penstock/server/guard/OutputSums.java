package dev.penstock.server.guard;

import dev.penstock.control.api.Guard;
import dev.penstock.graph.NodeKind;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The outputs without and with a change, summed over the ingestors in its scope. */
final class OutputSums {
  private static final int MIN_LOST_COUNT = 10;
  private static final int MAX_LISTED_COUNT = 10;

  /**
   * Before the end of its duration, a guard needs the drop to be this many standard deviations
   * above the limit.
   */
  private static final double DEVIATION_COUNT = 2;

  private final Map<String, Guard.OutputCounts> emitters = new TreeMap<>();
  private final Map<String, Guard.OutputCounts> windows = new TreeMap<>();

  OutputSums copySums() {
    OutputSums copy = new OutputSums();
    copy.emitters.putAll(emitters);
    copy.windows.putAll(windows);
    return copy;
  }

  void addCounts(NodeKind kind, String nodeId, long expectedCount, long actualCount) {
    (kind == NodeKind.EMITTER ? emitters : windows)
        .merge(
            nodeId,
            new Guard.OutputCounts(nodeId, expectedCount, actualCount),
            (sum, _) ->
                new Guard.OutputCounts(
                    nodeId, sum.expectedCount() + expectedCount, sum.actualCount() + actualCount));
  }

  void removeEmitters(List<String> nodeIds) {
    nodeIds.forEach(emitters::remove);
  }

  /** Returns the emitters with the largest drop. */
  List<Guard.OutputCounts> listEmitters() {
    return sortByDrop(emitters).limit(MAX_LISTED_COUNT).toList();
  }

  /** Describes each drop above {@code maxDrop}, by node id, the largest first. */
  Map<String, String> describeDrops(double maxDrop, boolean isLast) {
    Predicate<Guard.OutputCounts> isExcessive =
        counts -> {
          long lostCount = counts.expectedCount() - counts.actualCount();
          double margin =
              isLast
                  ? 0
                  : DEVIATION_COUNT * Math.sqrt(counts.expectedCount() * maxDrop * (1 - maxDrop));
          return lostCount >= MIN_LOST_COUNT
              && lostCount > maxDrop * counts.expectedCount() + margin;
        };
    Map<String, String> drops = new LinkedHashMap<>();
    sortByDrop(emitters)
        .filter(isExcessive)
        .forEachOrdered(
            counts -> drops.put(counts.nodeId(), describeDrop(counts, "its outputs", maxDrop)));
    sortByDrop(windows)
        .filter(isExcessive)
        .forEachOrdered(counts ->
            drops.put(
                counts.nodeId(), describeDrop(counts, "the records in its windows", maxDrop)));
    return drops;
  }

  private static Stream<Guard.OutputCounts> sortByDrop(Map<String, Guard.OutputCounts> counts) {
    return counts.values().stream()
        .sorted(Comparator.comparingDouble(Guard.OutputCounts::getDrop).reversed());
  }

  private static String describeDrop(Guard.OutputCounts counts, String subject, double maxDrop) {
    return "%s lost %d%% of %s, with %d instead of %d (maxOutputDrop=%s)"
        .formatted(
            counts.nodeId(),
            Math.round(100 * counts.getDrop()),
            subject,
            counts.actualCount(),
            counts.expectedCount(),
            maxDrop);
  }
}
