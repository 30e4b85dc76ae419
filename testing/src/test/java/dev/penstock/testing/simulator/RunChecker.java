package dev.penstock.testing.simulator;

import dev.penstock.graph.PlanSummary;
import dev.penstock.testing.simulator.ExpectedResults.Arrival;
import dev.penstock.testing.simulator.NodeSpec.Template;
import dev.penstock.testing.simulator.RunHistory.Output;
import dev.penstock.testing.simulator.RunHistory.Reading;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** Checks a run against the safety guarantees, and throws on the first violation. */
final class RunChecker {
  private final RunHistory history;
  private final Revisions revisions;
  private final ExpectedResults expected;

  /** For each revision, when a sink first received an output of a flow in its scope. */
  private final Map<Long, Long> visibleNanos = new HashMap<>();

  // Both need the outputs of the windows, so checkOutputs creates them.
  private ReprocessChecker reprocessed;
  private DeliveryChecker deliveries;

  private RunChecker(RunHistory history) {
    requireEqual(
        "P6: revisions that operators were told of",
        history.changes.lastKey().intValue(),
        history.changes.size());
    this.history = history;
    revisions = new Revisions(history);
    expected = new ExpectedResults(revisions);
    history.readings.forEach(expected::addReading);
  }

  /** Checks a run whose backlogs are empty. */
  static void checkHistory(RunHistory history) {
    RunChecker checker = new RunChecker(history);
    String missing = checker.checkOutputs(Set.of());
    if (missing != null) {
      throw new AssertionError("P1: " + missing);
    }
    history.fences.checkOverlaps();
    checker.checkRevisions();
    checker.checkDeadLetters();
    history.pauses.forEach(checker::checkPause);
    history.changes.forEach(checker::checkStateDiscards);
  }

  /** Describes an output that a healthy sink has yet to receive, or returns null. */
  static String findMissingOutput(RunHistory history, Set<Integer> deadDestinations) {
    return new RunChecker(history).checkOutputs(deadDestinations);
  }

  static String describe(Arrival arrival) {
    Reading reading = arrival.entry().reading();
    return "[nodeId=%s, destination=%d, id=%s, revision=%d, key=%s, seq=%d, value=%d, path=%s%s]"
        .formatted(
            arrival.node().getNodeId(),
            arrival.node().destination(),
            reading.id,
            arrival.entry().revision(),
            reading.key,
            reading.sequence,
            reading.value,
            arrival.path(),
            arrival.entry().windowIndex() == 0 ? "" : ", window=" + arrival.entry().aggregates());
  }

  static String removeSuffix(String id) {
    return id.contains("/") ? id.substring(0, id.indexOf('/')) : id;
  }

  static long getPartitionId(String id) {
    return Long.parseLong(id.substring(0, id.indexOf('-')), Character.MAX_RADIX);
  }

  static void requireEqual(String subject, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError(subject + ": expected=" + expected + ", actual=" + actual);
    }
  }

  /** Checks what has been delivered, and describes a missing output or returns null. */
  private String checkOutputs(Set<Integer> deadDestinations) {
    String missingInput = checkWindows().findMissingInput();
    if (missingInput != null) {
      return missingInput;
    }
    reprocessed = new ReprocessChecker(history.reprocesses, revisions, expected);
    deliveries =
        new DeliveryChecker(
            revisions,
            expected.outputs.stream()
                .filter(arrival -> !reprocessed.coversArrival(arrival))
                .toList());
    for (Output output : findFirstDeliveries(history.outputs, reprocessed::isCorrection)) {
      if (reprocessed.coversOutput(output)) {
        reprocessed.checkOutput(output, deliveries);
        continue;
      }
      Arrival arrival = deliveries.checkDelivery(output);
      if (revisions.hasNewLogic(arrival)) {
        visibleNanos.putIfAbsent(output.revision(), output.timeNanos());
      }
    }
    return deliveries.findMissingOutput(deadDestinations);
  }

  /** Omits the duplicates, and keeps the corrections. */
  private static List<Output> findFirstDeliveries(
      List<Output> outputs, BiPredicate<Output, Output> isCorrection) {
    Map<List<Object>, Output> firstDeliveries = new HashMap<>();
    Set<List<Object>> corrections = new HashSet<>();
    List<Output> results = new ArrayList<>();
    for (Output output : outputs) {
      Output first =
          firstDeliveries.putIfAbsent(List.of(output.destination(), output.id()), output);
      if (first == null) {
        results.add(output);
      } else if (isCorrection.test(first, output)) {
        if (corrections.add(List.of(output.destination(), output.id(), getContent(output)))) {
          results.add(output);
        }
      } else if (!getContent(first).equals(getContent(output))) {
        throw new AssertionError("P4: two outputs share an id: " + first + " and " + output);
      }
    }
    return results;
  }

  private static List<Object> getContent(Output output) {
    return List.of(
        NodeSpec.getIndex(output.nodeId()), output.revision(), output.format(), output.fields());
  }

  private WindowChecker checkWindows() {
    WindowChecker windows = new WindowChecker(revisions, expected);
    Set<Integer> destinations =
        history.changes.values().stream()
            .flatMap(change -> change.spec().edits().values().stream())
            .filter(node -> node != null && node.template() == Template.WINDOW_EMITTER)
            .map(NodeSpec::destination)
            .collect(Collectors.toSet());
    findFirstDeliveries(
            history.outputs.stream()
                .filter(output -> destinations.contains(output.destination()))
                .toList(),
            (_, _) -> false)
        .forEach(windows::checkOutput);
    return windows;
  }

  /** A reading that is first sent after a change is active or visible gets that change. */
  private void checkRevisions() {
    Map<String, Reading> lastByKey = new HashMap<>();
    for (Reading reading : history.readings) {
      Reading last = lastByKey.put(reading.key, reading);
      if (last != null && last.revision > reading.revision) {
        throw new AssertionError("P2: the revision decreases at " + reading.id);
      }
    }
    history.changes.forEach((revision, change) -> {
      Set<String> ingestors =
          change.view().plan().gates().stream()
              .flatMap(gate -> gate.ingestors().stream())
              .collect(Collectors.toSet());
      long startNanos =
          Math.min(change.activeNanos(), visibleNanos.getOrDefault(revision, Long.MAX_VALUE));
      for (Reading reading : history.readings) {
        if (reading.firstSendNanos > startNanos
            && reading.revision < revision
            && ingestors.contains(NodeSpec.getNodeId(reading.ingestorIndex))) {
          throw new AssertionError(
              "P6: %s has revision=%d, but was sent after revision=%d was visible"
                  .formatted(reading.id, reading.revision, revision));
        }
      }
    });
  }

  /** A junction's failure and a rejected output each have one letter. */
  private void checkDeadLetters() {
    DeadLetterChecker letters = new DeadLetterChecker(history);
    expected.failures.values().forEach(failures -> failures.forEach(letters::requireLetter));
    expected.outputs.stream()
        .filter(arrival ->
            arrival.isRejected()
                && !reprocessed.coversArrival(arrival)
                && !deliveries.isDiscarded(arrival))
        .forEach(arrival ->
            requireEqual(
                "P1: dead letter of " + describe(arrival), true, letters.hasLetter(arrival)));
    history.outputs.stream().filter(Output::isRejected).forEach(letters::allowLetter);
    reprocessed.listFailures().forEach(letters::allowLetter);
    letters.requireNoOtherLetters();
    String missing = reprocessed.findMissingOutput(deliveries, letters::hasLetter);
    if (missing != null) {
      throw new AssertionError("P1: " + missing);
    }
  }

  /**
   * A task that is cut off cannot know of a pause. One that delivers the records of a later change
   * in its scope does.
   */
  private void checkPause(RunHistory.Pause pause) {
    int index = pause.node().index();
    for (Output output : history.outputs) {
      if (output.timeNanos() < pause.endNanos() && NodeSpec.getIndex(output.nodeId()) == index) {
        RunHistory.Change change = history.changes.get(output.revision());
        if (change.submitNanos() > pause.startNanos()
            && change.view().plan().gates().stream()
                .anyMatch(gate -> gate.node().equals(output.nodeId()))
            && revisions.keepsNode(index, pause.revision(), output.revision())) {
          throw new AssertionError("Pause: " + output + " was delivered during " + pause);
        }
      }
    }
  }

  /** Returns the types of the stateful steps whose names are in {@code node} only. */
  private static List<StepSpec.StepType> findLostTypes(NodeSpec node, NodeSpec other) {
    List<String> otherNames = other.steps().stream().map(StepSpec::getName).toList();
    return node.steps().stream()
        .filter(step -> step.hasTable() && !otherNames.contains(step.getName()))
        .map(StepSpec::type)
        .toList();
  }

  /** The plan marks exactly the junctions that lose state, and a rename needs permission. */
  private void checkStateDiscards(long revision, RunHistory.Change change) {
    Set<Integer> markedIndexes =
        change.view().plan().diff().stream()
            .filter(PlanSummary.NodeDiff::resetState)
            .map(diff -> NodeSpec.getIndex(diff.node()))
            .collect(Collectors.toSet());
    for (NodeSpec node : revisions.getGraph(revision - 1).values()) {
      boolean losesState =
          node.steps().stream()
              .filter(step -> step.hasTable() || step.type() == StepSpec.StepType.WINDOW)
              .anyMatch(step -> !revisions.keepsTable(revision, node.index(), step));
      requireEqual(
          "State: resetState of %s in the plan of revision=%d"
              .formatted(node.getNodeId(), revision),
          losesState,
          markedIndexes.contains(node.index()));
      NodeSpec next = revisions.getGraph(revision).get(node.index());
      if (next != null
          && !change.spec().allowsStateReset()
          && !change.spec().resetsNode(node.index())
          && !Collections.disjoint(findLostTypes(node, next), findLostTypes(next, node))) {
        throw new AssertionError(
            "State: revision=%d renames state of %s without resetState"
                .formatted(revision, node.getNodeId()));
      }
    }
  }
}
