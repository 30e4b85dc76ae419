package dev.penstock.testing.simulator;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.penstock.core.data.RecordFailure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the clients of a {@link RekeyRun} have sent, and the checks of its outputs. */
final class RekeyChecker {
  static final int METER_COUNT = 12;

  /** An acknowledged reading. {@code feeder} can be null. */
  record Reading(String id, long revision, long meter, String feeder, long seconds) {
    long getMask() {
      return computeMask(meter, seconds);
    }
  }

  private record Window(String feeder, long index) {}

  /** The graph of each revision from 1. */
  final List<RekeyGraph> graphs = new ArrayList<>();

  final Map<String, Reading> readingsById = new LinkedHashMap<>();

  /** Each reading of a window has its own bit. */
  static long computeMask(long meter, long seconds) {
    return 1L << (meter * RekeyGraph.WINDOW_SECONDS + seconds % RekeyGraph.WINDOW_SECONDS);
  }

  /** Throws unless the outputs are complete and right. */
  void checkOutputs(List<RunHistory.Output> outputs, List<RecordFailure> letters) {
    Map<Integer, Map<String, RunHistory.Output>> outputsBySink = new HashMap<>();
    for (RunHistory.Output output : outputs) {
      RunHistory.Output first =
          outputsBySink
              .computeIfAbsent(output.destination(), _ -> new LinkedHashMap<>())
              .computeIfAbsent(output.id(), _ -> output);
      RunChecker.requireEqual("P4: fields of " + output.id(), first.fields(), output.fields());
    }
    checkRecords(outputsBySink.getOrDefault(RekeyGraph.RECORD_SINK, Map.of()).values());
    checkRecords(outputsBySink.getOrDefault(RekeyGraph.COUNT_SINK, Map.of()).values());
    checkCounts(outputsBySink.getOrDefault(RekeyGraph.COUNT_SINK, Map.of()).values());
    checkWindows(outputsBySink.getOrDefault(RekeyGraph.WINDOW_SINK, Map.of()).values());
    RunChecker.requireEqual(
        "P1: dead letters",
        readingsById.values().stream()
            .filter(reading -> reading.feeder == null)
            .map(Reading::id)
            .sorted()
            .toList(),
        letters.stream().map(RecordFailure::id).sorted().toList());
  }

  private Stream<Reading> streamKeyedReadings() {
    return readingsById.values().stream().filter(reading -> reading.feeder != null);
  }

  private void checkRecords(Collection<RunHistory.Output> outputs) {
    RunChecker.requireEqual(
        "P1: missing or unexpected ids",
        Set.of(),
        Sets.symmetricDifference(
            outputs.stream().map(RunHistory.Output::id).collect(Collectors.toSet()),
            streamKeyedReadings().map(Reading::id).collect(Collectors.toSet())));
    Map<List<Object>, Long> secondsByKeys = new HashMap<>();
    for (RunHistory.Output output : outputs) {
      Reading reading = readingsById.get(output.id());
      RekeyGraph graph = graphs.get((int) reading.revision - 1);
      RunChecker.requireEqual(
          "P5: revision and versions of " + output.id(),
          List.of(reading.revision, graph.inputVersion(), graph.outputVersion()),
          List.of(output.revision(), output.fields().get("before"), output.fields().get("after")));
      RunChecker.requireEqual(
          "P8: latest time at " + reading,
          reading.seconds,
          secondsByKeys.merge(List.of(reading.meter, reading.feeder), reading.seconds, Math::max));
    }
  }

  /** A feeder's counts are consecutive, and neither its meters' times nor the versions decrease. */
  private void checkCounts(Collection<RunHistory.Output> outputs) {
    List<RunHistory.Output> counted =
        outputs.stream()
            .sorted(Comparator.comparing(output -> (Long) output.fields().get("n")))
            .toList();
    checkRecords(counted);
    Map<Object, Long> countsByFeeder = new HashMap<>();
    Map<Object, Long> versionsByFeeder = new HashMap<>();
    for (RunHistory.Output output : counted) {
      Map<String, Object> fields = output.fields();
      Object feeder = fields.get("feeder");
      long version = (Long) fields.get("before") + (Long) fields.get("after");
      RunChecker.requireEqual(
          "P5: count and version of " + output.id(),
          List.of(
              countsByFeeder.merge(feeder, 1L, Long::sum),
              versionsByFeeder.merge(feeder, version, Math::max)),
          List.of(fields.get("n"), version));
    }
  }

  /** A window has one part for each version upstream, so a repartitioning splits none. */
  private void checkWindows(Collection<RunHistory.Output> outputs) {
    Map<Window, Map<Long, Long>> expected = new HashMap<>();
    streamKeyedReadings()
        .forEach(reading ->
            expected
                .computeIfAbsent(
                    new Window(reading.feeder, reading.seconds / RekeyGraph.WINDOW_SECONDS),
                    _ -> new HashMap<>())
                .merge(
                    graphs.get((int) reading.revision - 1).inputVersion(),
                    reading.getMask(),
                    Long::sum));
    Map<Window, Map<Long, Long>> actual = new HashMap<>();
    for (RunHistory.Output output : outputs) {
      Map<String, Object> fields = output.fields();
      long startSeconds =
          TimeUnit.NANOSECONDS.toSeconds((Long) fields.get("windowStart"))
              - graphs.getFirst().holder().shiftSeconds;
      Window window =
          new Window((String) fields.get("feeder"), startSeconds / RekeyGraph.WINDOW_SECONDS);
      Long previous =
          actual
              .computeIfAbsent(window, _ -> new HashMap<>())
              .put((Long) fields.get("before"), (Long) fields.get("mask"));
      if (previous != null || output.id().contains("/late")) {
        throw new AssertionError("P5: a window is split, or a reading is late: " + output);
      }
      if (fields.get("partial").equals(false)) {
        RunChecker.requireEqual("P5: part count of " + output, 1, expected.get(window).size());
      } else if (graphs.size() == 1
          && expected.containsKey(new Window(window.feeder, window.index + 1))) {
        throw new AssertionError("P5: a window that its feeder has passed is partial: " + output);
      }
    }
    RunChecker.requireEqual("P1: windows", "equal", Maps.difference(expected, actual).toString());
  }
}
