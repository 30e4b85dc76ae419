package dev.penstock.testing.simulator;

import dev.penstock.testing.simulator.ExpectedResults.Arrival;
import dev.penstock.testing.simulator.RunHistory.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the windows downstream of a relay whose key is {@code value}, which all sources share.
 * Timing decides how their records interleave, so it checks that the parts of each window add up.
 */
final class FeederChecker {
  private record Window(int nodeIndex, long value, long startNanos) {}

  private static final class Remainder {
    long recordCount;
    long total;
  }

  private final Revisions revisions;
  private final Map<Window, Remainder> remainders = new LinkedHashMap<>();

  /** The outputs of each window that are not late records, by the revision of their empty state. */
  private final Map<List<Object>, List<Output>> parts = new HashMap<>();

  FeederChecker(Revisions revisions, List<Arrival> inputs) {
    this.revisions = revisions;
    for (Arrival input : inputs) {
      long value = input.entry().reading().value;
      Remainder remainder =
          remainders.computeIfAbsent(
              new Window(input.node().index(), value, WindowChecker.getStartNanos(input)),
              _ -> new Remainder());
      remainder.recordCount++;
      remainder.total += value * input.node().steps().getLast().getFactor();
    }
  }

  /** Checks the next first delivery of a {@code FEEDER_EMITTER}. */
  void checkOutput(Output output) {
    Map<String, Object> fields = output.fields();
    int index = output.getWindowIndex();
    Window window = new Window(index, (Long) fields.get("value"), (Long) fields.get("windowStart"));
    Remainder remainder = remainders.getOrDefault(window, new Remainder());
    remainder.recordCount -= (Long) fields.get("recordCount");
    remainder.total -= (Long) fields.get("total");
    if (remainder.recordCount < 0 || (remainder.recordCount == 0 && remainder.total != 0)) {
      throw new AssertionError("P5: the parts of a window exceed or miss its inputs: " + output);
    }
    if (!output.id().contains("/late")) {
      StepSpec step = revisions.getGraph(output.revision()).get(index).steps().getLast();
      List<Output> siblings =
          parts.computeIfAbsent(
              List.of(window, revisions.findTableStart(output.revision(), index, step)),
              _ -> new ArrayList<>());
      siblings.add(output);
      if (siblings.size() > 1 && siblings.stream().anyMatch(FeederChecker::isComplete)) {
        throw new AssertionError("P5: a complete window has another part: " + siblings);
      }
    }
  }

  /** Describes a window with an input that is in no output so far, or returns null. */
  String findMissingInput() {
    return remainders.entrySet().stream()
        .filter(entry -> entry.getValue().recordCount > 0)
        .findFirst()
        .map(entry ->
            "the outputs lack %d records of %s"
                .formatted(entry.getValue().recordCount, entry.getKey()))
        .orElse(null);
  }

  private static boolean isComplete(Output output) {
    return !(Boolean) output.fields().get("partial");
  }
}
