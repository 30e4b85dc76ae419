package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.RunChecker.requireEqual;

import dev.penstock.testing.simulator.ExpectedResults.Arrival;
import dev.penstock.testing.simulator.Revisions.WindowEffect;
import dev.penstock.testing.simulator.RunHistory.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks that the outputs of each window and key are consecutive runs of its inputs, which end only
 * where they must. Timing decides some of those ends, so each checked output then enters the
 * expected results as a record.
 */
final class WindowChecker {
  private final Revisions revisions;
  private final ExpectedResults expected;

  /** For each window and key, its ordered sequences of inputs by their first revision. */
  private final Map<List<Object>, NavigableMap<Long, ArrayDeque<Arrival>>> inputs =
      new LinkedHashMap<>();

  private final Map<List<Object>, Output> lastOutputs = new LinkedHashMap<>();

  WindowChecker(Revisions revisions, ExpectedResults expected) {
    this.revisions = revisions;
    this.expected = expected;
    for (Arrival input : expected.windowInputs) {
      var sequences = getSequences(input.node().index(), input.entry().reading().key);
      Arrival previous = sequences.lastEntry().getValue().peekLast();
      // P8 does not order two nodes of one name that read different ingestors.
      if (previous != null
          && previous.entry().getIngestorIndex() != input.entry().getIngestorIndex()
          && !revisions.keepsNode(
              input.node().index(), previous.entry().revision(), input.entry().revision())) {
        long createdRevision = input.entry().revision();
        while (revisions.keepsNode(input.node().index(), createdRevision - 1, createdRevision)) {
          createdRevision--;
        }
        sequences.put(createdRevision, new ArrayDeque<>());
      }
      sequences.lastEntry().getValue().add(input);
    }
  }

  /** Returns the fields that a window has computed; none for a reading. */
  static List<Object> getAggregates(Output output) {
    return output.getWindowIndex() == 0
        ? List.of()
        : Stream.of("windowIndex", "windowStart", "recordCount", "total", "partial")
            .map(output.fields()::get)
            .toList();
  }

  /** Checks the next first delivery of a {@code WINDOW_EMITTER}. */
  void checkOutput(Output output) {
    Map<String, Object> fields = output.fields();
    ArrayDeque<Arrival> remaining =
        getSequences(output.getWindowIndex(), fields.get("key"))
            .floorEntry(output.revision())
            .getValue();
    long recordCount = (Long) fields.get("recordCount");
    require(recordCount <= remaining.size(), "P1: a window has too many inputs", output);
    Arrival first = remaining.getFirst();
    requireEqual(
        "P1, P5 or P8: first input of " + output,
        List.of(first.entry().reading().sequence, first.path(), getStartNanos(first)),
        List.of(fields.get("seq"), fields.get("path"), fields.get("windowStart")));
    long total = 0;
    Arrival last = first;
    List<String> possibleIds = new ArrayList<>(List.of(first.entry().reading().id));
    for (long i = 0; i < recordCount; i++) {
      last = remaining.remove();
      require(
          getStartNanos(first) == getStartNanos(last)
              && !hasSplit(first, first.entry().revision(), last.entry().revision()),
          "P5: a window mixes intervals or logic",
          output);
      total += last.entry().reading().value * getStep(last).getFactor();
      updatePossibleIds(possibleIds, last, output.revision());
    }
    requireEqual("P5: total of " + output, total, fields.get("total"));
    require(
        possibleIds.contains(RunChecker.removeSuffix(output.id())),
        "P4: the id of a window is none of " + possibleIds,
        output);
    if (getStep(last).isSort()) {
      requireEqual("P5: revision of " + output, last.entry().revision(), output.revision());
    } else {
      checkSplit(output, last);
    }
    expected.addWindowOutput(first, output.revision(), getAggregates(output));
  }

  /**
   * With several ingestors, the first input from the lowest partition names a window. Unless
   * another ingestor stays until the emission, timing decides whether the junction has several.
   */
  private void updatePossibleIds(List<String> possibleIds, Arrival input, long outputRevision) {
    String id = input.entry().reading().id;
    Predicate<String> isHigher =
        other -> RunChecker.getPartitionId(other) > RunChecker.getPartitionId(id);
    if (possibleIds.stream().anyMatch(isHigher)) {
      if (keepsOtherIngestor(input, outputRevision)) {
        possibleIds.removeIf(isHigher);
      }
      possibleIds.add(id);
    }
  }

  private boolean keepsOtherIngestor(Arrival input, long outputRevision) {
    long inputRevision = input.entry().revision();
    long lastRevision = Math.max(inputRevision, outputRevision);
    return revisions.getGraph(inputRevision).values().stream()
        .filter(node -> node.isIngestor() && node.index() != input.entry().getIngestorIndex())
        .filter(node -> revisions.keepsNode(node.index(), inputRevision, lastRevision))
        .anyMatch(node ->
            LongStream.rangeClosed(inputRevision, lastRevision)
                .mapToObj(revisions::getGraph)
                .allMatch(graph ->
                    graph.containsKey(input.node().index())
                        && Revisions.isUpstream(
                            graph, node.index(), graph.get(input.node().index()))));
  }

  /** Describes an input that is in no output so far, or returns null. */
  String findMissingInput() {
    return inputs.values().stream()
        .flatMap(sequences -> sequences.values().stream())
        .flatMap(ArrayDeque::stream)
        .findFirst()
        .map(input -> "no window holds " + RunChecker.describe(input))
        .orElse(null);
  }

  /** A window has the revision of its emission, and a further part only for a reason. */
  private void checkSplit(Output output, Arrival last) {
    long inputRevision = last.entry().revision();
    require(
        !hasSplit(
            last,
            Math.min(inputRevision, output.revision()),
            Math.max(inputRevision, output.revision())),
        "P5: a split separates the revisions of a window and of its input",
        output);
    Output previous =
        lastOutputs.put(List.of(output.getWindowIndex(), output.fields().get("key")), output);
    if (previous != null
        && previous.fields().get("windowStart").equals(output.fields().get("windowStart"))) {
      require(
          (Boolean) previous.fields().get("partial") && (Boolean) output.fields().get("partial"),
          "P5: a split window is not partial",
          output);
      require(
          LongStream.rangeClosed(
                      Math.min(previous.revision(), output.revision()) + 1,
                      Math.max(previous.revision(), output.revision()))
                  .anyMatch(revision -> revisions.maySplit(revision, output.getWindowIndex()))
              || getStep(last).hasShortIdleTimeout(),
          "P10: a window is split without a change in its scope",
          output);
    }
  }

  /** Returns whether a change after {@code fromRevision} must split the window of {@code input}. */
  private boolean hasSplit(Arrival input, long fromRevision, long toRevision) {
    return LongStream.rangeClosed(fromRevision + 1, toRevision)
        .mapToObj(revision ->
            revisions.getWindowEffect(
                revision, input.entry().getIngestorIndex(), input.node().index()))
        .anyMatch(WindowEffect.SPLIT::equals);
  }

  private NavigableMap<Long, ArrayDeque<Arrival>> getSequences(int windowIndex, Object key) {
    return inputs.computeIfAbsent(
        List.of(windowIndex, key), _ -> new TreeMap<>(Map.of(0L, new ArrayDeque<>())));
  }

  private static StepSpec getStep(Arrival input) {
    return input.node().steps().getLast();
  }

  private static long getStartNanos(Arrival input) {
    long seconds = input.entry().reading().sequence;
    return TimeUnit.SECONDS.toNanos(
        getStep(input).isSort() ? seconds : seconds - seconds % StepSpec.WINDOW_SECONDS);
  }

  private static void require(boolean condition, String violation, Output output) {
    if (!condition) {
      throw new AssertionError(violation + ": " + output);
    }
  }
}
