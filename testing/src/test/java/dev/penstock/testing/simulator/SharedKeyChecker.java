package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.RunChecker.requireEqual;

import dev.penstock.testing.simulator.RunHistory.Output;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The oracle of a {@link SharedKeyRun}. A key has at most one input in each second of event time,
 * and the field {@code mask} of an output counts its inputs in one hexadecimal digit per second.
 */
final class SharedKeyChecker {
  static final int WINDOW_SECONDS = 8;

  private static final Comparator<String> ID_ORDER =
      Comparator.comparingLong(RunChecker::getPartitionId)
          .thenComparingLong(id -> Long.parseLong(id.substring(id.indexOf('-') + 1)));

  /** An acknowledged record, whose ingest time is between the two times. */
  record Input(
      int ingestorIndex,
      String key,
      long seconds,
      String id,
      long revision,
      long sendNanos,
      long receiptNanos) {}

  /** A change, and the logic and the sink from then on. */
  record Change(
      long submitNanos,
      long activeNanos,
      Map<Integer, Integer> versionsByIngestor,
      long tariff,
      int destination) {}

  /**
   * A discard or reprocess of the backlog of one ingestor's junction.
   *
   * @param heldNanos the time from which the junction certainly held the inputs until the repair,
   *     or {@link Long#MAX_VALUE}
   */
  record Repair(int ingestorIndex, long beforeRevision, boolean isDiscard, long heldNanos) {}

  final NavigableMap<Long, Change> changesByRevision = new TreeMap<>();
  final List<Repair> repairs = new ArrayList<>();
  private final Map<Object, NavigableMap<Long, Input>> inputsByKey = new TreeMap<>();
  private final Map<String, Output> outputsById = new HashMap<>();

  /** The output of each input. */
  private final Map<Input, Output> results = new HashMap<>();

  private final int mergeSeconds;
  private final boolean hasShortIdleTimeout;

  /** {@code mergeSeconds} is the range of event times in one output of {@code p.merge}. */
  SharedKeyChecker(int mergeSeconds, boolean hasShortIdleTimeout) {
    this.hasShortIdleTimeout = hasShortIdleTimeout;
    this.mergeSeconds = mergeSeconds;
  }

  static long getMask(long seconds) {
    return 1L << (4 * (seconds % WINDOW_SECONDS));
  }

  void addInput(Input input) {
    inputsByKey.computeIfAbsent(input.key, _ -> new TreeMap<>()).put(input.seconds, input);
  }

  void checkOutput(Output output) {
    Map<String, Object> fields = output.fields();
    Change change = changesByRevision.get(output.revision());
    requireEqual(
        "P3 or P5: destination and tariff of " + output,
        List.<Object>of(change.destination, change.tariff),
        List.of(output.destination(), fields.get("tariff")));
    Output first = outputsById.putIfAbsent(output.id(), output);
    if (first != null) {
      requireEqual("P4: fields of id=" + output.id(), first.fields(), fields);
      return;
    }
    long seconds = (Long) fields.get("seconds");
    long startSeconds = seconds - seconds % WINDOW_SECONDS;
    long remainingMask = (Long) fields.get("mask");
    NavigableSet<String> mergedIds = new TreeSet<>(ID_ORDER);
    for (Input input :
        inputsByKey
            .get(fields.get("key"))
            .subMap(startSeconds, startSeconds + WINDOW_SECONDS)
            .values()) {
      if ((remainingMask & getMask(input.seconds)) != 0) {
        remainingMask -= getMask(input.seconds);
        recordResult(input, output);
        if (input.seconds == seconds) {
          checkVersion(input, output);
        }
        if (input.seconds / mergeSeconds == seconds / mergeSeconds) {
          mergedIds.add(input.id);
        }
        if (!fields.containsKey("partial")) {
          requireEqual("P5: revision of " + output, input.revision, output.revision());
        }
        if (findRepairs(input)
            .anyMatch(repair -> repair.isDiscard && repair.heldNanos < input.sendNanos)) {
          throw new AssertionError("Discard: %s has the discarded %s".formatted(output, input));
        }
        // P2 allows a lower number for the same logic.
        if (change.tariff < changesByRevision.get(input.revision).tariff) {
          throw new AssertionError("P2: %s has older logic than %s".formatted(output, input));
        }
      } else if (fields.get("partial") instanceof Boolean isPartial
          && !isPartial
          && !mayBeDiscarded(input)) {
        throw new AssertionError("P5: the complete window %s lacks %s".formatted(output, input));
      }
    }
    requireEqual("P1: mask of the extra inputs of " + output, 0L, remainingMask);
    checkId(output, mergedIds);
    if (output.id().contains("/late")) {
      throw new AssertionError("P5: a punctual record is late: " + output);
    }
  }

  /**
   * Checks that each input has an output. A counter behind a sort follows event time, unless a
   * change has drained the sort.
   */
  void checkResults() {
    for (NavigableMap<Long, Input> inputs : inputsByKey.values()) {
      Map<Long, Input> inputsByReleaseNumber = new TreeMap<>();
      for (Input input : inputs.values()) {
        Output output = results.get(input);
        if (output == null && !mayBeDiscarded(input)) {
          throw new AssertionError("P1: no output has " + input);
        }
        if (output != null
            && output.fields().get("releaseNumber") instanceof Long releaseNumber
            && inputsByReleaseNumber.put(releaseNumber, input) != null) {
          throw new AssertionError("P5: a releaseNumber repeats in " + output);
        }
      }
      checkReleases(inputsByReleaseNumber);
    }
  }

  private void checkReleases(Map<Long, Input> inputsByReleaseNumber) {
    List<Input> released = new ArrayList<>();
    inputsByReleaseNumber.forEach((releaseNumber, input) -> {
      requireEqual("P5: releaseNumber of " + input, released.size() + 1L, releaseNumber);
      List<Input> overtakers =
          released.stream().filter(other -> other.seconds > input.seconds).toList();
      if (!overtakers.isEmpty()
          && overtakers.stream().noneMatch(other -> hasChangeBetween(other, input))) {
        throw new AssertionError("P8: %s was released after %s".formatted(input, overtakers));
      }
      released.add(input);
    });
  }

  /**
   * The first input from the lowest partition names an output of {@code p.merge}, whose inputs have
   * {@code mergedIds}. A later window takes the id of the first such output or part of one. Only an
   * idle timeout or a change after its first input can split such an output.
   */
  private void checkId(Output output, NavigableSet<String> mergedIds) {
    String id = RunChecker.removeSuffix(output.id());
    Input first =
        inputsByKey.get(output.fields().get("key")).get((Long) output.fields().get("seconds"));
    boolean mayStartWithPart =
        mergeSeconds < WINDOW_SECONDS
            && (Boolean.TRUE.equals(output.fields().get("partial")) || hasSplitInput(output))
            && (hasShortIdleTimeout || changesByRevision.lastKey() > first.revision);
    if (!mayStartWithPart || !id.equals(first.id)) {
      requireEqual("P4: id of " + output, mergedIds.first(), id);
    }
  }

  /** Returns whether a window has more records than intervals of {@code p.merge}. */
  private boolean hasSplitInput(Output output) {
    long mask = (Long) output.fields().get("mask");
    long intervalCount =
        LongStream.range(0, WINDOW_SECONDS)
            .filter(seconds -> (mask & getMask(seconds)) != 0)
            .map(seconds -> seconds / mergeSeconds)
            .distinct()
            .count();
    return output.fields().get("recordCount") instanceof Long recordCount
        && recordCount > intervalCount;
  }

  /** An input has the logic of its revision, or of a reprocess that may have included it. */
  private void checkVersion(Input input, Output output) {
    List<Long> versions = new ArrayList<>(List.of(getVersion(input, input.revision)));
    for (Repair repair : findRepairs(input).filter(other -> !other.isDiscard).toList()) {
      if (repair.heldNanos < input.sendNanos) {
        versions.clear();
      }
      versions.add(getVersion(input, repair.beforeRevision));
    }
    if (!versions.contains((Long) output.fields().get("version"))) {
      throw new AssertionError(
          "P5: expected a version in %s for %s in %s".formatted(versions, input, output));
    }
  }

  private boolean mayBeDiscarded(Input input) {
    return findRepairs(input).anyMatch(Repair::isDiscard);
  }

  private Stream<Repair> findRepairs(Input input) {
    return repairs.stream()
        .filter(repair ->
            repair.ingestorIndex == input.ingestorIndex && repair.beforeRevision > input.revision);
  }

  private long getVersion(Input input, long revision) {
    return changesByRevision.get(revision).versionsByIngestor.get(input.ingestorIndex);
  }

  private boolean hasChangeBetween(Input first, Input second) {
    return first.sendNanos < second.sendNanos
        && changesByRevision.values().stream()
            .anyMatch(change ->
                change.activeNanos >= first.sendNanos && change.submitNanos <= second.receiptNanos);
  }

  private void recordResult(Input input, Output result) {
    Output other = results.put(input, result);
    if (other != null) {
      throw new AssertionError("P4: %s is in both %s and %s".formatted(input, other, result));
    }
  }
}
